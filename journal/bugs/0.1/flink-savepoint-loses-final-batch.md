# flink-savepoint-loses-final-batch

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** On Flink 1.20.2 and 2.1.0, a job without checkpoints finished with only the rows before a savepoint.
- **Cause:** The final batch was labelled with the savepoint's id plus 1, and those releases commit only up to the last completed checkpoint plus 1.
- **Fix:** An unaligned barrier neither cuts a batch nor advances the label; see `flink-savepoint-without-checkpoints-doubles-rows`.
- **Cost:** None.
- **Test:** `SavepointTest.finishesAfterASavepointWithoutCheckpointsAndRefusesToRestoreIt`. The build runs it on releases that commit every label, so
  there it fails without the fix only through the shared cause; `-Dflink.other.version=1.20.2` selects an affected release.
