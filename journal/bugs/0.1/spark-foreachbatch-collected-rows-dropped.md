# foreachBatch dropped collected rows as a duplicate

- **Found by:** A model-made review.
- **Symptom:** A function collected its rows, and wrote them in the outer session on another thread, with the epoch plus 100 as the batch number. After the
  checkpoint was deleted, new rows were dropped.
- **Cause:** Nothing ties such a write to its micro-batch, so it had no source id.
- **Fix:** Such a write is a duplicate only if each running micro-batch was planned before the original commit, or its function returns while the write waits,
  which shows that the write is not part of it. Otherwise it fails and names `source-id`.
  The first fix hashed the lists that the write read. It missed values in conditions and files, and [PySpark's ranges](spark-collection-hash-differs-from-rows.md), and is deleted.
  Refusing at once was rejected, because it would fail the reruns of batch jobs, and the replay of one query beside another.
- **Cost:** The rerun of a batch job without `source-id` waits for running functions, and fails beside one that runs for another 30 s. The refusal of a new checkpoint takes as long.
  A write that outlives its function counts as that of a batch job.
- **Test:** `ForeachBatchTest.refusesNewCheckpointIfCollectedValuesAreInACondition`, and `acceptsRerunOfABatchJobOnceTheRunningFunctionHasReturned`.
