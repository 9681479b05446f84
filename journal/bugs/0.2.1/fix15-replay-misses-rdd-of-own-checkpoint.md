# A replay misses the RDD of the function's checkpoint (open)

**Found by** model-made tests of b13562ee.

**Symptom.** Both writes of a `foreachBatch` function join `createDataFrame(...).localCheckpoint().rdd.map(...).toDF()`. After a failure between them and a change of those rows, the replay loses a row. So does that of 0.2.0.

**Cause.** The search for the driver's rows ends at the RDD of a query, before the checkpoint whose origin is known.

**Fix.** None has been tried, because the last extension of this comparison refused valid programs. The README lists it as [`fix10-replay-misses-copied-driver-rows`](../open/fix10-replay-misses-copied-driver-rows.md).

**Cost.** None. A join with the checkpoint itself is compared.

**Test.** `FunctionReplayTest.refusesOtherRowsFromTheDriverInTheRddOfAQuery`, an expected failure.
