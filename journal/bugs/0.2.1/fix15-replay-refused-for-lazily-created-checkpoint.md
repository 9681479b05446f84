# A replay was refused for a lazily created checkpoint

**Found by** model-made tests of b13562ee.

**Symptom.** A `foreachBatch` function checkpointed constant rows at its first call, and reused them. A new driver's replay of a later micro-batch was refused. No release has this regression.

**Cause.** One attempt hashed the rows of the checkpoint, and the attempt that created it hashed the input of its query. Both hashes had one input name, so they were compared.

**Fix.** The driver's rows, a checkpoint's rows and a checkpoint's origin have separate input names. An earlier checkpoint has its origin's hashes too, if a function created it, so changed rows still refuse the replay.

**Cost.** The checkpoint of a join or union has no recorded origin, so its changes are [undetected](../open/fix10-replay-misses-copied-driver-rows.md) if only one attempt creates it. Inputs of one form are still identified by their column names alone. By reading, a restart in the same driver is therefore still refused if the failed attempt created the checkpoint, and its writes also use an earlier checkpoint with the same column names.

**Test.** `FunctionReplayTest.resumesWithACheckpointThatOnlyOneAttemptCreates` and `refusesOtherRowsFromTheDriverInACheckpointThatOnlyTheReplayCreates`.
