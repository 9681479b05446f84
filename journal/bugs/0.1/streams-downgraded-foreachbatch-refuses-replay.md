# A second upgrade refuses the replay of a `foreachBatch` write

**Closed:** downgrades are unsupported.

- **Found by:** A model developer, who followed a lead.
- **Symptom:** A query ran on this release and then on `667468c`, which stopped between a write and Spark's commit log. Back on this release, the replay is refused until the write sets `source-id`. No row is lost or doubled.
- **Cause:** The old release commits without a source id and leaves `tablelog-foreach-batch` in place, so its commit counts as that of [another job](checkpoints-refused-micro-batch-dropped-at-restart.md).
- **Fix:** None was built. If this release planned the micro-batch, the checkpoint and the batch record are the same whether the old release or a batch job then committed that batch id. Accepting the first case would drop the micro-batch in the second.
- **Test:** `ForeachBatchTest.requiresASourceIdToReplayACommitOfAnUnsupportedDowngrade`.
