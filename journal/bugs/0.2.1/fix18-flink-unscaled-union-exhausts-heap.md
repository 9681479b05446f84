# The writers of a union with one subtask exhausted their heap

- **Found by:** Model-made tests of 8c5bccaf, which caused it.
- **Symptom:** A SQL job at parallelism 1 that upserted 12,000,000 rows `UNION ALL` a constant row failed with an `OutOfMemoryError`.
- **Cause:** The writers held every key of a checkpoint to [detect a rescaling](fix12-flink-scale-down-rebalances-total.md), although that check cannot fail while one subtask sends all changes.
- **Fix:** In such a job, the sink's first operator marks its changes with a reserved origin id if it runs with one subtask. The writers hold no key of those changes.
- **Cost:** None. Once a rescaling gives the union several subtasks, the job rebalances rows, and its writers hold their keys, even with `assume-ordered-changes`.
- **Test:** `TaskManagerResourcesTest.upsertsAUnionFromOneSubtaskWithoutRetainingItsKeys`.
