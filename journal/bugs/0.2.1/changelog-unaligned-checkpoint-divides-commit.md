# changelog-unaligned-checkpoint-divides-commit

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** With unaligned checkpoints, an aggregation published parts of one source commit. It is the suspected `flink-unaligned-checkpoint-reorders-changelog`.
- **Cause:** Only the sink's own exchange was aligned, so a barrier overtook rows on the query's.
- **Fix:** An upsert sink, or one that reads a table's changelog, disables unaligned checkpoints on every explicit exchange before it. An implicit rebalance has no partitioner yet; see [flink-rebalanced-changelog](flink-rebalanced-changelog.md).
- **Cost:** Checkpoints of those jobs wait for backpressure.
- **Test:** `ChangeOrderTest.alignsCheckpointsOnEveryExchangeBeforeAnUpsert`.
