# A resumed driver deleted committed state

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** A driver was killed while it overwrote the state file of a micro-batch that its successor had completed. The query could not restart.

**Cause.** Spark's manager made the overwrite, with a DELETE and a COPY.

**Fix.** An overwrite reads the file, checks that its micro-batch has no commit entry, and replaces it with `If-Match`. A file above 8 MiB is collected on the
local disk, and its multipart upload is completed under the same condition.

**Cost.** Two more requests for each overwritten file, instead of a rename.

**Test.** `StoreCheckpointFileManagerTest.replacesAFileWithoutARename`, `replacesALargeFileWithoutARename` and `S3CheckpointTest.keepsTheStateOfACommittedMicroBatch`.
