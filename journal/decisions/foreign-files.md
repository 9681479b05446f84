# Foreign files that were misread

Import read only footers, and its manual listed four cases of wrong rows as limits. Tests on files of Spark 4.1 and pyarrow 25
(`ForeignFileTest`; the footers of older writers are edited in) reproduced them: 29 of the first 34 cases failed.

## Checking values

| Option | Problem |
|---|---|
| Refuse every doubtful column | INT96 is Spark's default, so most lakes could not be imported. |
| Correct the values when reading | Iceberg readers open the files themselves, and Spark's rebasing depends on the writer's time zone. |
| Check with each job's engine | DuckDB would download whole files, and Spark drops the nanoseconds before a check can see them. |
| Chosen: stream the doubtful column chunks through parquet-java's decoder, in both jobs | It adds `parquet-column` and aircompressor. Brotli and LZO cannot be checked, and are refused. |

I first skipped INT96 from Spark 3.1 and later, which has neither nanoseconds nor the legacy calendar. Then `int96_from_spark.parquet` of
apache/parquet-testing came back with the year 226,414 BC for 290,000: Spark lets the day overflow, and DuckDB reads it as unsigned. Every INT96
column is now read. That is the main cost of this change, and it is not measured.

## Found on the way

| Input | Wrong result | Fix |
|---|---|---|
| Strings from parquet-mr before 1.10 (Spark 2.3), whose deprecated bounds are in signed byte order | With `é` in a row group, DuckDB found no `'a'`, and took every row to be greater than `'zz'`. A delete could remove wrong rows. | Such a column passes through a lambda. A list index, a subquery and `coalesce` did not hide the bounds from the optimizer. |
| The legacy calendar in `append` | Shifted days | The import's check |
| A truncated `.zst` file | 66,924 of 200,000 rows were committed | Java decompresses the file |
| A `.gz` file of several members with a damaged later header, or a `.zst` file of 0 bytes | The rest of the rows, or all, were dropped without an error | Refused |
| `01/02/24` with `%d/%m/%Y` | The year 24 | Refused |
| The row `2,"Smith, Ann"` under the header `a, b` | The values `2,"Smith` and `Ann"` | Refused |

## What cannot be detected

A file of Delta or pyiceberg has no mark in its footer. If no ancestor directory has the table's metadata, nothing shows that it has deleted rows.
The marks of Paimon, Hive, DuckLake and Databricks are from memory of their layouts, and are tested on imitations only.
