# flink-used-writer-id-drops-checkpoints

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** A job started under the writer id of a loader that had committed batches 1 and 2, and finished with 200 of its 400 rows.
- **Cause:** `StateRecovery` looked up only the next batch number, and the committer trusted a duplicate whose original had no source id.
- **Fix:** Recovery also compares the writer's last batch. The committer accepts a duplicate only with its own source id, and another operation under
  its number ends the job too. Two DataStream sinks with one writer id are refused at submission.
- **Cost:** One more lookup at each start, and one for each duplicate. The start needs servers of 9b1592aa or later.
- **Test:** `WriterIdTest`.
