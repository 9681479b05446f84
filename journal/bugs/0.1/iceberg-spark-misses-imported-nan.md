# iceberg-spark-misses-imported-nan

- **Found by:** A model tester.
- **Symptom:** Iceberg's Spark reader missed the NaN rows of an imported pyarrow file for `score > 100`.
- **Cause:** The plan has the file, but the reader's row group filter trusts the footer's bounds, which ignore NaN.
- **Fix:** [Import refuses such a file, and the catalog selects server planning](../../decisions/misread-files.md). No manifest can prevent it. [The comparison](../../../experiments/reader-defects/compare_plain_tables.py) gives the same result on Iceberg's own table without any bounds in its manifests. The reader takes the filter from the query, and the bounds from a file that Tablelog must not change.
  **Planning on the server is fixed.** The residual of an imported file applies the `identity` transform to floating-point and timestamp columns. It is equivalent, and the reader skips no row group by it. Spark 4.1.2 with Iceberg 1.12 then returned the right rows for 19 filters, of which 11 were wrong before.
- **Cost:** A server plan's reader skips no row group of an imported file by those columns. Files are still pruned.
- **Test:** `IcebergReaderTest.importsMisreadFileInPlaceOnlyOnRequest`, `selectsServerPlanningWhileTableHasUncheckedMisreadFile` and `plansEquivalentResidualForImportedFile`.
