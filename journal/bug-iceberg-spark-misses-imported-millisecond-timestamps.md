# iceberg-spark-misses-imported-millisecond-timestamps

- **Found by:** A model tester.
- **Symptom:** **Open.** Iceberg's Spark reader returned no row of an imported file with timestamps in milliseconds for `>`, `>=` or `=`.
- **Cause:** The plan has the file, but the reader's row group filter compares the literal in microseconds with the footer's bounds in milliseconds.
- **Fix:** None is possible for Spark's default planning from manifests. [The comparison](../experiments/reader-defects/compare_plain_tables.py) gives the same result on Iceberg's own table without any bounds in its manifests. The reader takes the filter from the query, and the bounds from a file that Tablelog must not change. Refusing such imports would break every other reader's valid use. A server plan, which is optional, could give each imported file an equivalent filter that cannot prune; that was not built.
- **Cost:** None.
- **Test:** `IcebergReaderTest.skipsNoImportedRowGroupWithMilliseconds`, which is expected to fail.
