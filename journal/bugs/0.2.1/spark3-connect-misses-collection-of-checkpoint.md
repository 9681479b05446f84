# Spark Connect's collection of a checkpoint was not recorded

- **Found by:** Model-made tests of 29ddd95b.
- **Symptom:** An overwrite from the collected rows of a `localCheckpoint` erased a concurrent update.
- **Cause:** Spark Connect plans a query before its SQL execution begins, and the scan of an RDD has no hook in that execution.
- **Fix:** A query with such a scan is recorded when it is planned.
- **Cost:** None.
- **Test:** `EarlierReadTest.validatesACheckpointThatSparkConnectCollects`.
