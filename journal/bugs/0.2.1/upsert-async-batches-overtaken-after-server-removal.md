# A batch overtook its waiting predecessors after `servers --remove`

**Found by** model-made tests of 0b923a3e.

**Symptom.** A writer's asynchronous batches waited for a stopped server. After its removal, the next call committed first, and the waiting ones were refused for good.

**Cause.** A call skipped the writer's queue whenever the client had no servers. For the same reason, a call could overtake local batches when the first server appeared.

**Fix.** Every call joins the queue. Without servers, it starts as soon as its predecessor is in the process's sequencer, so one writer's batches still share groups.

**Test.** `ChangeBatchCallTest.waitsForABatchAtTheServersAfterTheirRemoval` and `waitsForAllLocalBatchesAfterTheFirstServerAppears`.
