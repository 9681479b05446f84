# A paused driver overwrote its successor's state

**Partly open.** Spark rebuilds the state when it replays a micro-batch whose output is committed, and two live drivers can both write it before either
completes. For a nondeterministic query, state and output can then come from different attempts.

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** A nondeterministic `dropDuplicates` emitted a key twice, because its state came from the driver that lost.

**Cause.** Only the offset log was fenced.

**Fix.** The state of a completed micro-batch [cannot be replaced](bug-checkpoints-resumed-driver-deletes-state-file.md). Keeping the first state file was
rejected, because a driver can die between that file and its commit.

**Test.** `S3CheckpointTest.keepsTheStateOfACommittedMicroBatch`.
