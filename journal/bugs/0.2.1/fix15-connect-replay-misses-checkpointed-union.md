# A replay misses a union that Spark Connect checkpoints (open)

**Found by** model-made tests of b13562ee.

**Symptom.** With Spark Connect, both writes of a `foreachBatch` function join the checkpoint of a union of the driver's rows. After a failure between them and a change of those rows, the replay loses a row. So does that of 0.2.0.

**Cause.** By reading: the inputs of a checkpoint with several are recorded with the function's query. A Spark Connect query without the micro-batch's DataFrame is not attributed to the function, so only its tables are recorded.

**Fix.** None has been tried, because the last extension of this comparison refused valid programs. The README lists it as [`fix10-replay-misses-copied-driver-rows`](../open/fix10-replay-misses-copied-driver-rows.md).

**Cost.** None. A join with the union itself is compared.

**Test.** `FunctionReplayTest.refusesOtherRowsFromTheDriverInAUnionThatSparkConnectCheckpoints`, an expected failure.
