# A write beside foreachBatch evaluated its RDD twice

- **Found by:** A model tester.
- **Symptom:** A rerun failed on input that was gone, and a function that consumed its input committed no rows.
- **Cause:** The [hash of collected rows](spark-foreachbatch-collected-rows-dropped.md) ran the functions of the RDD.
- **Fix:** No rows are hashed any more. Hashing the elements of the parallelized collection [missed PySpark's ranges](spark-collection-hash-differs-from-rows.md).
- **Test:** `ForeachBatchTest.refusesNewCheckpointIfAnRddGeneratesTheRows` counts the evaluations.
