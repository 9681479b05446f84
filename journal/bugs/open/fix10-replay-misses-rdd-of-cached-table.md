# A replay misses the RDD of a cached table (open)

**Found by** model-made tests of 2e22e890.

**Symptom.** A PySpark `foreachBatch` function divides its rows by `users.rdd.map(...).collect()`, where `users` was cached before the stream. After a failure between its writes and a change of that table, the replay loses a row.

**Cause.** By reading: PySpark's `rdd` calls `toRdd` without an SQL execution, so `PinNormalizedQueries` finds no query, and the optimizer's plan has only the cached rows.

**Fix.** None has been tried. PySpark also keeps the RDD, so later micro-batches run its job without any rule of the connector.

**Cost.** None. `users.collect()` is exact.

**Test.** `FunctionReplayTest.replaysTheRddOfADataFrameThatWasCachedBeforeTheStream`, an expected failure.
