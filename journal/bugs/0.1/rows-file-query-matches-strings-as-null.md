# `IS NULL` matches strings in a query of a Parquet file

It is the remainder of [rows-is-null-deletes-imported-strings](rows-is-null-deletes-imported-strings.md). Tables, input files and the key files of conditions are not affected.

- **Found by:** A model tester.
- **Symptom:** `SELECT count(id) FROM 'x.parquet' WHERE note IS NULL` returns 20 for a pyarrow file with 10 nulls.
- **Cause:** A query passes its file readers to DuckDB 2.0.0 unchanged, which misapplies the bounds in page headers.
- **Failed attempts:** `(FROM 'x.parquet' OFFSET 0)` loses virtual columns such as `file_row_number`. Disabling the optimizer `filter_pushdown` misses the filter that `ORDER BY note NULLS FIRST LIMIT 3` creates at run time, so that query returned three nulls from a file with one. It also took a comma join of 100,000 rows beside an `IN` subquery from 59 ms to over a minute.
- **Fix:** `ParquetScan` replaces each reader by a subquery that passes variable-width columns through a lambda, as the views of tables do. The subquery has the virtual columns that the query names, and each star excludes them.
- **Second fix:** A model-made comparison of 60 queries with DuckDB 1.5.1 found three errors. DuckDB also reads `x.parquet.gz` and `x.parquet.zst` as Parquet, and these were not rewritten. A column alias `filename` gained a virtual column. The parameter `filename = 'f'` failed the query.
- **Cost:** A scalar subquery without an alias is named after its rewritten text. A filter on a string skips no file or row group. A virtual column beside a construct that uses all columns, such as `NATURAL JOIN`, is refused.
- **Tests:** `ForeignFileTest.matchesOnlyNullsInQueriedFileWithHeaderStatistics` and `sortsOnlyNullsFirstInQueriedFile`
