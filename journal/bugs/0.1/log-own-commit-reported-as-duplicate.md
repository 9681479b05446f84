# The call that made a commit was told that it was a duplicate

- **Found by** a model-made review of the manual.
- **Symptom.** After a lost response, `duplicate()` was true, and jobs reported that nothing had changed.
- **Cause.** The committer answers a resent copy like a rerun.
- **Fix.** Each call puts a random `request_id` into its entry, and finds it in the original. Every release logs the field, and no digest covers it. An earlier fix compared leases and uploads, which missed `commitFiles`, `importFiles` and empty appends.
- **Cost.** 9 bytes for each entry.
- **Test.** `CommitOutcomeTest.reportsADuplicateOfExistingFilesOnlyToARerun` and the two `reportsNoDuplicate` tests.
