# A replay misses copies of the driver's rows (partly open)

**Found by** model-made tests of 2e22e890.

**Symptom.** Both writes of a `foreachBatch` function joined rows from the driver through `localCheckpoint`, `rdd.map(...).toDF()` or `read.json(rdd)`. After a failure between them and a change of those rows, the replay lost a row.

**Cause.** The search for the driver's rows ended at the attempt's own checkpoints, and at the RDD of a query.

**Fix.** The checkpoint of a DataFrame with one input keeps the hashes of that input. That runs no job.

**Failed attempt.** Following the RDD of a query to its parallelized collection [refused valid programs](../0.2.1/fix15-replay-refused-for-timestamp-behind-rdd.md), and was undone.

**Still open.** `rdd.map(...).toDF()` and `read.json(rdd)` hide the rows. An RDD that the function itself checkpoints loses its lineage without any call to the connector. The lineage of a join depends on its physical plan, and so can differ for equal rows. An earlier checkpoint behind a copy is not followed either. Hashing all these would cost every such function further jobs, and was not tried.

**Cost.** The driver hashes such rows once.

**Test.** `FunctionReplayTest.refusesOnlyOtherRowsFromTheDriverInACheckpointOfTheFunction`. The callers of `expectUndetectedUserChange` are expected failures.
