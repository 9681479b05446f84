# A sink missed the lost micro-batches of its former writer id

**Found by** model-made tests of 0b923a3e.

**Symptom.** After a forced promotion, the sink named only the micro-batches of its new writer id, and the documented rewind left rows out.

**Cause.** The checkpoint's first epoch of that id counted as proof of all earlier ones.

**Fix.** On a promoted table, a writer without a batch continues after the query's last batch or fence under any writer id. That needs no new field, so it covers checkpoints of 0.2.0. The error now names the promotion and the rewind.

**Cost.** Two reads at the start of each run, and a listing of the writers in that one case. A run without new input still succeeds, because it writes nothing.

**Test.** `PromotedStreamTest.namesTheLostMicroBatchesOfAFormerWriterId`.
