# `IS NULL` matches strings in a query of a Parquet file

It is the remainder of [rows-is-null-deletes-imported-strings](bug-rows-is-null-deletes-imported-strings.md). Tables, input files and the key files of conditions are not affected.

- **Found by:** A model tester.
- **Symptom:** `SELECT count(id) FROM 'x.parquet' WHERE note IS NULL` returns 20 for a pyarrow file with 10 nulls.
- **Cause:** A query passes its file readers to DuckDB 2.0.0 unchanged, which misapplies the bounds in page headers.
- **Failed attempt:** The rewrite of the reader as `(FROM 'x.parquet' OFFSET 0)` was run by hand. It returns 10, but makes valid queries fail, such as one of `file_row_number`. It was therefore not built into the engine.
- **Fix:** Such a query runs with the optimizer `filter_pushdown` disabled.
- **Cost:** It skips no row groups. The setting is global, so it also applies to the statements that the engine plans meanwhile. A second instance would have doubled the memory limit.
- **Test:** `ForeignFileTest.matchesOnlyNullsInQueriedFileWithHeaderStatistics`
