# A timed-out upsert overwrote a later, large one

**Found by** model-made tests of 0b923a3e.

**Symptom.** A Spark upsert without a batch id timed out in a paused sequencer. The session's next upsert, of 500,001 rows, was acknowledged. The sequencer then resumed and committed the older batch.

**Cause.** `ShardedCommit` bypassed the writer's queue and the fencing of undecided batches, which is the only protection of generated batch ids.

**Fix.** Every path now goes through `ChangeBatchCall`, which owns the writer's order, the fencing and the deadline. It costs one lease closure after a timeout. A batch without an id can have no retry, so its lease is closed as soon as it times out, which protects later statements too. The error waits up to 5 s for that closure.

**Test.** `BatchRulesTest.keepsATimedOutBatchFromOverwritingALaterShardedOne` and `withdrawsATimedOutBatchWithoutAnId`.
