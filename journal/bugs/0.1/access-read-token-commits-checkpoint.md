# A `read` token could commit a checkpoint

Found by a model tester.

- **Symptom.** `tablelog checkpoint` wrote two log objects.
- **Cause.** It ran on the client's own engine, which checks no right.
- **Fix.** The right is [checked first](iceberg-denied-cleanup-stores-retention.md).
- **Test.** `SecurityTest.deniesCleanupAndCheckpointsBeforeTheyChangeTheStore`
