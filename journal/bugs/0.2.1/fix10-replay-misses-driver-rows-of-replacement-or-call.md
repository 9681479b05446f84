# A replay missed the driver's rows of a replacement or a procedure

**Found by** model-made tests of 2e22e890.

**Symptom.** A `foreachBatch` function divided its rows by a `createDataFrame` lookup, and failed after its first write, a `CALL system.merge` or a replacement of the table. With another lookup, the replay lost a row.

**Cause.** Only a write that the analyzer skips counted as skipped. These find their commit when they run.

**Fix.** Every write that finds its commit adds the inputs of its running statement or procedure to those of the skipped writes.

**Cost.** Such a replay is refused, as after an append.

**Test.** `FunctionReplayTest.refusesOnlyOtherRowsFromTheDriverAfterAnyWrite`; `resumesWritesThatShareNoRowsFromTheDriver` has the valid programs.
