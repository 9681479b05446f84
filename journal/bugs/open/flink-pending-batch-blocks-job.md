# flink-pending-batch-blocks-job

- **Found by:** A model-made review of 0b923a3e.
- **Symptom:** A checkpoint of upserts to over 10,000 partitions failed the job at every restart. So does one whose table's key changed while it was pending.
- **Cause:** The limit of a change batch was checked after the sources had advanced.
- **Fix:** If the sequencer refuses a batch, the committer applies it in shards, which have no limit on partitions, like the sink's appends.
  After a change of the key, `FormerKey` applies the shards under the batch's own key, which equals a commit before the change. Two cases have no such commit, and fail with the remedy of declaring that key again.
  If the batch leaves a column of the new key null, the change would have been refused after it. If another writer has written since, as `(1, north)` and `(1, south)` under a wider key, an upsert of the former key 1 would delete a confirmed row.
- **Open:** In those two cases the job needs an operator. No key can hold a null. The other writer's commits were computed without the batch, so committing it first means computing them again, and committing it last deletes their rows.
  The former remedy, to declare the key again, deleted those rows too. The error now names the version to restore and the changelog to apply afterwards, which gives the serial result.
- **Cost:** The committer reads a batch's first chunk before the others, which adds one request's latency to a batch of several.
- **Test:** `UpsertLimitsTest.commitsToMorePartitionsThanABatchMayHave` and `UpsertSinkTest.recoversWithPendingBatchesOfAFormerKey`; `keepsPendingBatchesUntilTheirKeyIsDeclaredAgain` and `keepsPendingBatchesThatLackAColumnOfTheNewKey` for the refusals, and `keepsTheRowsOfBothWritersThroughTheRemedyForAFormerKey` for the remedy. The last two have the expected failure.
