# A write beside foreachBatch evaluated its RDD twice

- **Found by:** A model tester.
- **Symptom:** A rerun failed on input that was gone, and a function that consumed its input committed no rows.
- **Cause:** The [hash of collected rows](bug-spark-foreachbatch-collected-rows-dropped.md) ran the functions of the RDD.
- **Fix:** The driver hashes the serialized elements of the parallelized collection. PySpark serializes them in batches, so its hash also depends on the number of partitions.
- **Test:** `ForeachBatchTest.identifiesParallelizedCollectionWithoutEvaluatingIt`.
