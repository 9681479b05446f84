# streams-foreachbatch-replace-dropped

- **Found by:** A model tester.
- **Symptom:** After a lost checkpoint, `createOrReplace` on another thread of a `foreachBatch` function was dropped as a duplicate. So was one on the function's thread whose batch id a batch job had used.
- **Cause:** Creations looked up their batch in the catalog, without the checks of `ForeachBatchRetries`.
- **Fix:** The duplicate of a creation passes the same checks, whether the planner or the commit finds it.
- **Cost:** As for [other writes](spark-foreachbatch-collected-rows-dropped.md).
- **Test:** `ForeachBatchTest.refusesNewCheckpointIfCollectedRowsReplaceATable` and `refusesReplacementWithTheBatchIdOfAnEarlierJob`.
