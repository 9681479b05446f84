# spark-collection-hash-differs-from-rows

- **Found by:** A model tester. No release had it.
- **Symptom:** In PySpark, other rows from `parallelize(range(...))` counted as a duplicate, and an equal list in another order was refused.
- **Cause:** The connector hashed the elements of the root RDD. They are empty for a range, and pickled batches for a list.
- **Fix:** [No rows are hashed](spark-foreachbatch-collected-rows-dropped.md). Hashing the evaluated rows had [run user functions twice](spark-rerun-beside-foreachbatch-runs-query.md).
- **Cost:** A new checkpoint is refused even if its rows are equal, as on the function's own thread.
- **Test:** `ForeachBatchTest.refusesNewCheckpointIfAnRddGeneratesTheRows`.
