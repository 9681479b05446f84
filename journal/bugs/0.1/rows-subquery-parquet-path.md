# The path of a Parquet key file changed its values

Model-made directed tests of 9b1592aa found it.

**Symptom.** A delete by `day=2025-01-02/keys.parquet` used the day of the directory. `keys[1].parquet` read `keys1.parquet`.

**Cause.** `SubqueryFiles` passed the name to `read_parquet` with DuckDB's defaults.

**Fix.** It uses `ParquetLayout.selectStoredColumns`, which disables Hive partitioning and escapes wildcards. DuckDB cannot address a path with both a backslash and a wildcard character, and read another file for it, so such a path is refused.

**Test.** `UserSqlTest.ignoresPathOfParquetKeyFile`.
