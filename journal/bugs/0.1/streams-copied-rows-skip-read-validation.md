# A copy of a micro-batch does not validate its reads under Spark Connect

- **Found by:** A model tester.
- **Symptom:** A `foreachBatch` function wrote `df.localCheckpoint()`, or a DataFrame of collected rows, and overwrote a concurrent update of rows that the stream had read.
- **Cause:** With Spark Connect, `df.sparkSession` is the outer session, and each request runs on its own thread. The copy has neither the plan nor the RDD of the micro-batch.
- **Fix:** A micro-batch and its checkpoints now [carry their reads](../0.2.0/spark-checkpoint-overwrite-loses-append.md). This was first thought impossible, because the write has the thread, session and plan of a batch job, and `localCheckpoint` truncates the lineage. Collected rows have no link to a query, and need `read-version`.
- **Test:** `ForeachBatchTest.validatesTheReadsBehindALocalCheckpointInTheOuterSession`.
