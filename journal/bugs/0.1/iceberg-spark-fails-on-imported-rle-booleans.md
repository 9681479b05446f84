# iceberg-spark-fails-on-imported-rle-booleans

- **Found by:** A model tester.
- **Symptom:** Iceberg's Spark reader failed on an imported boolean column in pages of version 2.
- **Cause:** Its vectorized reader lacks the run-length encoding of booleans.
- **Fix:** The export disables vectorization on a table with an import and a boolean column.
- **Cost:** Spark reads such a table row by row.
- **Test:** `IcebergLayoutTest.disablesVectorizationForImportedBooleans`.
