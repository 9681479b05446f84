# The call that made a commit was told that it was a duplicate

**Found by** a model-made review of the manual.

**Symptom.** After a lost response, `duplicate()` was true, and jobs reported that nothing had changed.

**Cause.** The committer answers a resent copy like a rerun.

**Fix.** The client recognizes its own generated batch id, transaction lease or upload in the original entry. `commitFiles`, `importFiles` and an append without
files of its own have none of these, so theirs can still be reported as duplicates.

**Cost.** None.

**Test.** `CommitOutcomeTest.reportsNoDuplicateToTheCallWhoseFirstCopyLanded`.
