# flink-pending-batch-blocks-job

- **Found by:** A model-made review of 0b923a3e.
- **Symptom:** A checkpoint of upserts to over 10,000 partitions failed the job at every restart. So does one whose table's key changed while it was pending.
- **Cause:** The limit of a change batch was checked after the sources had advanced.
- **Fix:** If the sequencer refuses a batch, the committer applies it in shards, which have no limit on partitions, like the sink's appends.
  After a change of the key, `FormerKey` applies the shards under the batch's own key, which equals a commit before the change. Two cases have no such commit, and fail with the remedy of declaring that key again.
  If the batch leaves a column of the new key null, the change would have been refused after it. If another writer has written since, as `(1, north)` and `(1, south)` under a wider key, an upsert of the former key 1 would delete a confirmed row.
- **Cost:** The committer reads a batch's first chunk before the others, which adds one request's latency to a batch of several.
- **Test:** `UpsertLimitsTest.commitsToMorePartitionsThanABatchMayHave` and `UpsertSinkTest.recoversWithPendingBatchesOfAFormerKey`; `keepsPendingBatchesUntilTheirKeyIsDeclaredAgain` and `keepsPendingBatchesThatLackAColumnOfTheNewKey` for the refusals.
