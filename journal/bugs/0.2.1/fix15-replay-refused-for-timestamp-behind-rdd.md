# A replay was refused for a timestamp behind an RDD

**Found by** model-made tests of b13562ee.

**Symptom.** Constant rows got `current_timestamp()`, and passed through `rdd.map(...).toDF()`, which dropped that column. The replay of two writes that joined them was refused. No release has this regression.

**Cause.** The search for the driver's rows followed a query's RDD to its parallelized collection, into which Spark had folded the timestamp.

**Fix.** That part of b13562ee is undone: the search ends at the RDD of a query.

**Cost.** Changed rows behind such an RDD are [undetected again](../open/fix10-replay-misses-copied-driver-rows.md), as in 0.2.0. The test of their refusal became an expected failure.

**Test.** `FunctionReplayTest.resumesWithTheCurrentTimestampBehindTheRddOfAQuery`.
