# A server plan refused `_row_id`, `_pos` and `_file`

Found by a model tester.

- **Symptom.** "The snapshot has no column '_row_id'".
- **Cause.** Spark lists metadata columns in `select`, whose names were checked against the table alone.
- **Fix.** Iceberg's metadata columns are accepted. The reader computes their values.
- **Test.** `IcebergCatalogTest.plansAScanThatSelectsMetadataColumns`
