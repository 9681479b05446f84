# Iceberg's Spark reader returned the null partition for `<>`

Found by a model tester. 9b1592aa has the bug too.

- **Symptom.** `store = 1 OR region <> 'eu'` included the rows whose region is null, in both planning modes.
- **Cause.** Iceberg's "not equal" holds for null, and its connector tells Spark not to evaluate a filter that selects whole partitions in every spec. [The comparison](../../../experiments/reader-defects/compare_plain_tables.py) gives the same wrong count on Iceberg's own table.
- **Fix.** While a listed snapshot may have a null partition, the metadata has a second, unpartitioned spec that no file uses. Spark then evaluates the filter.
- **Cost.** On such a table, Spark answers no filtered aggregate from manifests alone. Manifests and snapshots of an export have one more flag, whose absence is the safe value.
- **Test.** `IcebergReaderTest.makesSparkEvaluatePartitionFilterOnlyWithNullPartition`. `testing/interop/test_reader_defects.py` runs Spark itself.
