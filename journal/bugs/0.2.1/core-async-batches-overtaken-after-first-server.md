# A batch overtook its predecessors when the first server appeared

**Found by** model-made tests of 0b923a3e.

**Symptom.** A job without servers discovered one, and sent its next batch there. Its earlier batches, still in its own sequencer, were refused for good.

**Cause.** Calls without servers were not in the writer's queue.

**Fix.** The same as for [the removal of the last server](upsert-async-batches-overtaken-after-server-removal.md).

**Test.** `ChangeBatchCallTest.waitsForAllLocalBatchesAfterTheFirstServerAppears`.
