# A condition on an inner struct deleted other rows

- **Found by:** A model tester. 9b1592aa has the bug too.
- **Symptom:** `s.a IS NULL OR s.a.home IS NULL` deleted every row if `s` also had a list. Queries omitted rows, or failed with an internal error.
- **Cause:** DuckDB 2.0.0 pushes the extraction of `s.a` into the Parquet scan, which then filters as if by the statistics of another member. Plain DuckDB shows it on the file, and not on a table with the same rows.
- **Fix:** Every struct column of a data file or an input file passes through an optimizer barrier, directly above the scan. Disabling statistics propagation did not help.
- **Cost:** A scan reads all members of a struct that it uses, and prunes no row groups by them. A query's own `read_parquet` keeps DuckDB's defect.
- **Test:** `QueryTest.filtersByInnerStructAndPathBelowIt`. The tester's 850 random queries are right.
