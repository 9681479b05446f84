# `compact` exited with 2 after it had committed

- **Found by:** A model developer, while looking for other cases of [cleanup-purge-rebinds-filter](cleanup-purge-rebinds-filter.md).
- **Symptom:** If a column of `--where` or `--sort-by` was dropped after a commit, the exit code stated that nothing was committed.
- **Cause:** The code depended only on the exception's class, although a compaction is a series of commits.
- **Fix:** After a commit, such a failure has exit code 1, and its message mentions the earlier commits.
- **Cost:** None.
- **Test:** `ContinuousCompactionTest.exitsWith1IfItsColumnIsDroppedAfterACommit`.
