# A denied cleanup deleted files

Found by model-made directed tests of 9b1592aa.

- **Symptom.** With a `write` or `read` token, a pass deleted an orphan and then failed.
- **Cause.** Only the commit of its progress needed `admin`.
- **Fix.** The right is checked [before the pass](iceberg-denied-cleanup-stores-retention.md).
- **Test.** `SecurityTest.deniesCleanupAndCheckpointsBeforeTheyChangeTheStore`
