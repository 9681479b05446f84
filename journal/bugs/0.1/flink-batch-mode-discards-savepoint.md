# flink-batch-mode-discards-savepoint

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** A job that resumed from its savepoint in batch mode wrote its committed rows again.
- **Cause:** Flink ignores a savepoint in batch mode, and `SubmissionChecks` skipped all checks for that mode.
- **Fix:** Submission refuses a savepoint in batch mode, also if `AUTOMATIC` selects that mode.
- **Cost:** None.
- **Test:** `SavepointTest.refusesASavepointInBatchMode`.
