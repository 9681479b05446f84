# A cached table missed a write of its application

- **Found by:** A model-made review.
- **Symptom:** A query lacked an acknowledged insert that had committed during `CACHE TABLE`, `cache()` or `cacheTable()`. Without any concurrency, `cache()` on a DataFrame that had been collected before an `ADD COLUMN` hid that column from later queries.
- **Cause:** The write's refresh found no cache entry yet, and the entry then had the older version.
- **Fix:** `CACHE TABLE` adds its entry under the lock of the refreshes. Spark has no hook for the two methods, so readers check instead: refreshes are numbered, and a loaded table has the number at the start of its load. The catalog and `RefreshStaleCaches` repeat a refresh that the entry missed.
- **Cost:** A query that was resolved before a write of its application waits for that write's refresh. The driver keeps one number for each table name that it has written.
- **Test:** `CachedTableTest.showsInsertThatCommitsDuringAnotherRefresh` and the four tests after it.
