# flink-pending-batch-blocks-job

- **Found by:** A model-made review of 0b923a3e.
- **Symptom:** A checkpoint of upserts to over 10,000 partitions failed the job at every restart. So does one whose table's key changed while it was pending.
- **Cause:** The limit of a change batch was checked after the sources had advanced.
- **Fix:** If the sequencer refuses a batch, the committer applies it in shards, which have no limit on partitions, like the sink's appends. **The changed key stays open:** the changes lack values of another key, and a delete has no meaning under it. They commit once the original key is declared again, as the failure says. No fix of that case was attempted.
- **Cost:** None.
- **Test:** `UpsertLimitsTest.commitsToMorePartitionsThanABatchMayHave`, and `UpsertSinkTest.keepsPendingBatchesUntilTheirKeyIsDeclaredAgain` for the remainder. `UpsertSinkTest.recoversWithPendingBatchesOfAFormerKey` is its expected failure.
