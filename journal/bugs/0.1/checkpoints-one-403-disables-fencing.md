# One denied request turned driver fencing off

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** After one 403 at its start, a driver ran without a fence. It resumed after a pause, and corrupted its successor's state.

**Cause.** Any permanent error before the first conditional PUT selected Spark's file manager, for every query of the process on that bucket.

**Fix.** Only an error that refuses the condition of that PUT does so. Any other fails the call. Repeating the request before the fallback was rejected, because
two errors would have the same effect.

**Cost.** A checkpoint that only Hadoop's client can access needs `spark.sql.streaming.checkpointFileManagerClass`, which the error names.

**Test.** `StoreCheckpointFileManagerTest.keepsFencingAfterADeniedFirstRequest`.
