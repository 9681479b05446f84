# A copy of a micro-batch does not validate its reads under Spark Connect

**Open.**

- **Found by:** A model tester.
- **Symptom:** A `foreachBatch` function wrote `df.localCheckpoint()`, or a DataFrame of collected rows, and overwrote a concurrent update of rows that the stream had read.
- **Cause:** With Spark Connect, `df.sparkSession` is the outer session, and each request runs on its own thread. The copy has neither the plan nor the RDD of the micro-batch.
- **Fix:** None is possible without failing other jobs. The write has the same thread, session and plan as that of a batch job in that session, which must not conflict with a stream's reads. `localCheckpoint` truncates the lineage, which would be the last link. `persist` keeps it.
- **Test:** `ForeachBatchTest.validatesTheReadsBehindALocalCheckpointInTheOuterSession` is expected to fail.
