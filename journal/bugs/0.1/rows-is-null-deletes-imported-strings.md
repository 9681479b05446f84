# `IS NULL` matched imported strings

- **Found by:** A model tester.
- **Symptom:** In an imported pyarrow file without dictionaries, `note IS NULL` also matched `'active'`. Queries returned those rows, an update overwrote them, and a delete removed them.
- **Cause:** DuckDB 2.0.0 returns nulls for a string or binary page under such a filter if the page's header has equal bounds. Its plain `read_parquet` does so too.
- **Fix:** No filter reaches the scan of a string or binary column, unless Tablelog or DuckDB wrote the file. A footer does not show whether page headers have statistics. The same rule applies to input files.
- **Cost:** DuckDB decodes those columns in full before it filters them, until a compaction rewrites the file. Tablelog still prunes files, and the row groups that it downloads.
- **Test:** `ForeignFileTest.matchesOnlyNullsInPageWithHeaderStatistics`
