# The timeouts of one writer's queued batches added up

**Found by** model-made tests of 0b923a3e.

**Symptom.** While no sequencer answered, the tenth asynchronous batch failed after ten request timeouts.

**Cause.** A batch's deadline started when its predecessor had an outcome.

**Fix.** `BatchDeadline` starts at the call, and again when an earlier batch of the writer is decided, so a long but moving queue does not fail. The queue of a process's own sequencer has [its own rule](lead-own-sequencer-adds-up-timeouts.md).

**Test.** `ChangeBatchCallTest.timesOutTogetherWithTheBatchAheadOfIt` and `restartsItsTimeoutWhenTheBatchAheadOfItCommits`.
