# iceberg-spark-misses-imported-nan

- **Found by:** A model tester.
- **Symptom:** **Open.** Iceberg's Spark reader missed the NaN rows of an imported pyarrow file for `score > 100`.
- **Cause:** The plan has the file, but the reader's row group filter trusts the footer's bounds, which ignore NaN.
- **Fix:** None is possible for Spark's default planning from manifests. [The comparison](../experiments/reader-defects/compare_plain_tables.py) gives the same result on Iceberg's own table without any bounds in its manifests. The reader takes the filter from the query, and the bounds from a file that Tablelog must not change. Refusing such imports would break every other reader's valid use.
  **Planning on the server is fixed.** The residual of an imported file applies the `identity` transform to floating-point and timestamp columns. It is equivalent, and the reader skips no row group by it. Spark 4.1.2 with Iceberg 1.12 then returned the right rows for 19 filters, of which 11 were wrong before.
- **Cost:** A server plan's reader skips no row group of an imported file by those columns. Files are still pruned.
- **Test:** `IcebergReaderTest.skipsNoImportedRowGroupWithNan`, whose plan from manifests is expected to fail, and `plansEquivalentResidualForImportedFile`.
