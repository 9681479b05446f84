# A multi-insert took another job's commit for its own

- **Found by:** A model tester.
- **Symptom:** An overwrite from a cached table deleted a later append, if an empty branch preceded it.
- **Cause:** An empty write reports the head as its version, and later branches skip the versions of earlier ones.
- **Fix:** Only a branch that has committed records a version.
- **Test:** `MultiInsertTest.takesNoOtherCommitForThatOfAnEmptyBranch`.
