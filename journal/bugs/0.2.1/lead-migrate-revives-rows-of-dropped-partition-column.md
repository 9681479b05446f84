# A migration revived deleted rows after a partition column was dropped

Model-made tests of 0b923a3e suggested it.

**Symptom.** After an Iceberg source had dropped a former partition column and rewritten its manifests, the migrated table had the rows of its position deletes again. So has Iceberg 1.12's own reader.

**Cause.** Deletes were matched by partition, and Iceberg writes null for a dropped column in each manifest that it rewrites.

**Fix.** Under such a specification, every delete file applies to the paths that it names. A catch-up in which one changes compares all files, as `adopt` always does, which also corrects an earlier run.

**Test.** `ConversionTest.keepsPositionDeletesWhosePartitionColumnIsDropped`.
