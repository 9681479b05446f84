# `foreachBatch` skipped the micro-batches that a promotion lost

**Found by** model-made tests of 0b923a3e.

**Symptom.** After `promote --force`, a stream continued on the replica, and never wrote its last two micro-batches.

**Cause.** Only the sink compared its writer's last batch with the checkpoint.

**Fix.** `FunctionWriters` records each writer id and table id in the checkpoint, once. A writer's first write of a run is refused if it has written to the promoted table's source, has no commit since the promotion, and leaves a gap in its numbers. A checkpoint of 0.2.0 has no record, so its writers count as having written. A function may skip numbers, which looks the same, so `acceptInexactReplay` declares that. Recording every write would avoid that declaration, and was rejected for its PUT in each micro-batch.

**Cost.** Three reads for each writer and run, and one PUT for each new writer. With a checkpoint of 0.2.0, a writer that has no batch at all in the replica is detected only in the first micro-batch after the upgrade.

**Test.** `PromotedStreamTest.refusesAFunctionWhoseMicroBatchesWereLost`, with and without the record, and two tests of valid gaps.
