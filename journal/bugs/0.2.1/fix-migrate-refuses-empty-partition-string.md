# A migration refused a Delta table with '' as a partition value

A model-made test of c2494b1d found it. It is a regression of that commit.

**Symptom.** `migrate` and `adopt` reported "a value outside the file's partition" after a plain insert of `''` by Spark.

**Cause.** Delta assigns `''` to the null partition, but also stores it in the file. The check compared the two exactly.

**Fix.** A null partition of a Delta source may store `''` or `__HIVE_DEFAULT_PARTITION__`, and repair also tries null for such a file. Other differences are still refused.

**Test.** `UntrustedSourceTest.readsStoredValuesThatDeltaConvertsToNull` and `MigratedRepairTest.rebuildsANullPartitionWhoseFileStoresAnEmptyString`.
