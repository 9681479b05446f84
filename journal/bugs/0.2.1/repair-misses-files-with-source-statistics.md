# repair could not describe a file that has its source's statistics

Model-made tests of 0b923a3e found it.

**Symptom.** After the loss of the baseline and all checkpoints, `repair` reported such a migrated file as missing.

**Cause.** The logged hash covers statistics, and possibly a partition, that only the source's metadata had.

**Fix.** For the files that remain, `repair` reads that metadata again, and the hash confirms each description. If the metadata is gone too, as after a purge, no object has the description:
matching by size and row count would guess, and a logged hash of path and partition could be enumerated after an erasure.

**Cost.** Such a repair reads the source's file list once.

**Test.** `MigratedRepairTest.rebuildsALostBaselineFromFilesWithTheSourcesStatistics`
