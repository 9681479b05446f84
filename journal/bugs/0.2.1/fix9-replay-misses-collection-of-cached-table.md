# A replay missed the collection of a cached table

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** A `foreachBatch` function divided its rows by the collected rows of a DataFrame that was cached before the stream. After a failure between its writes and a change of that table, the replay lost one row and doubled another.

**Cause.** `cache()` normalizes the plan outside the function, so `PinFunctionReads` never saw it. `explain()` has the same effect.

**Fix.** An attempt remembers the plans that it has normalized. `PinNormalizedQueries` records the versions of any other plan when Spark optimizes it, and in a replay optimizes it again at the original versions. A planner strategy cannot do that, because adaptive execution returns to the logical plan. After `explain()` the plan is final, so its scans count as reused, and a replay with a remaining write is refused if their rows differ.

**Cost.** Such a function stores one small file for each write. A replay bypasses the cache if the table has changed.

**Test.** `FunctionReplayTest.replaysTheCollectionOfADataFrameThatWasCachedBeforeTheStream` and the two tests after it.
