# foreachBatch dropped a statement whose subquery read collected rows

- **Found by:** A model tester.
- **Symptom:** After a new checkpoint, `DELETE ... WHERE id IN (SELECT ...)` on another thread counted as a duplicate.
- **Cause:** The [hash of collected rows](spark-foreachbatch-collected-rows-dropped.md) skipped subqueries.
- **Fix:** The hash, and the search for a micro-batch's DataFrame, visit them.
- **Test:** A refusal has replaced the hash and its test. See `ForeachBatchTest.refusesNewCheckpointIfCollectedValuesAreInACondition`.
