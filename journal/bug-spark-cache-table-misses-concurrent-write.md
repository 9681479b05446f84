# `CACHE TABLE` missed a concurrent write of its application

- **Found by:** A model-made review.
- **Symptom:** A query lacked an acknowledged insert that had committed during `CACHE TABLE`.
- **Cause:** The insert's refresh found no cache entry yet.
- **Fix:** `CACHE TABLE` adds its entry under the lock of the refreshes. Spark has no hook for `Dataset.cache` and `Catalog.cacheTable`, which keep the race.
- **Test:** `CachedTableTest.showsInsertThatCommitsDuringAnotherRefresh`.
