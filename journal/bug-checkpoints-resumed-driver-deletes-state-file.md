# A resumed driver deleted committed state

**Partly open** for state files above 8 MiB, which have no conditional upload.

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** A driver was killed while it overwrote the state file of a micro-batch that its successor had completed. The query could not restart.

**Cause.** Spark's manager made the overwrite, with a DELETE and a COPY.

**Fix.** An overwrite reads the file, checks that its micro-batch has no commit entry, and replaces it with `If-Match`. A file above 8 MiB gets the check, but
Spark's manager still writes it, so a pause during its rename leaves that window open.

**Cost.** Two more requests for each overwritten file, instead of a rename.

**Test.** `StoreCheckpointFileManagerTest.replacesAFileWithoutARename` and `S3CheckpointTest.keepsTheStateOfACommittedMicroBatch`.
