# repair cannot describe a file that has its source's statistics

Model-made tests of 0b923a3e found it.

**Symptom.** After the loss of the baseline and all checkpoints, `repair` reports such a migrated file as missing.

**Cause.** The logged hash covers statistics, and possibly a partition, that only the source's metadata had.

**Fix.** Open for files from 0.2.0 and `--inspect-sample`, files outside the root, and partitions that neither the file nor its path shows. Matching by size and row count would guess, and a logged hash of path and partition could be enumerated after an erasure.

**Test.** `MigratedRepairTest.rebuildsALostBaselineFromFilesWithTheSourcesStatistics` is expected to fail.
