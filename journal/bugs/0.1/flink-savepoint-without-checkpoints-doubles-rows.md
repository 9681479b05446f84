# flink-savepoint-without-checkpoints-doubles-rows

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** A job without periodic checkpoints resumed from its savepoint, and wrote 1,100 rows for 1,000 ids.
- **Cause:** Without an interval, Flink does not align barriers, so files in the savepoint held rows that the source then replayed.
- **Fix:** The aggregator cuts no batch at such a barrier, and stores a state that every release refuses to restore. The first attempt still trusted a stop with a savepoint; see `flink-stop-without-checkpoints-doubles-rows`. Declining the savepoint was rejected from Flink's source: any declined snapshot fails the running
  job.
- **Cost:** Such a savepoint cannot be restored, even from a job that is simple enough for it to be exact. One that 9b1592aa took cannot be
  recognized; see `flink-old-unaligned-savepoint-doubles-rows`.
- **Test:** `SavepointTest.finishesAfterASavepointWithoutCheckpointsAndRefusesToRestoreIt`.
