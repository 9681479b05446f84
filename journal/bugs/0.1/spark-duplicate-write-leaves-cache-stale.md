# A duplicate write left the cache stale

- **Found by:** A model tester.
- **Symptom:** A cached table lacked a batch that another process had committed, after this application had rerun it.
- **Cause:** The action that replaces a committed write lacked Spark's refresh.
- **Fix:** It refreshes the target.
- **Test:** `CachedTableTest.showsTheOriginalCommitOfADuplicate`.
