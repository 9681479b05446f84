# Concurrent refreshes left a cached table stale

**Found by** the model-made differential test.

**Symptom.** A query of a cached table missed the application's own acknowledged insert.

**Cause.** Spark's refresh removes the cache entry, loads the head and adds the entry again. A second refresh in between finds no entry.

**Fix.** The refreshes of one table take a lock. A planner strategy adds it to those of Spark's own commands. A second refresh after Spark's was rejected,
because a query between the two could still be stale.

**Cost.** Writers of one cached table wait for each other's refresh. After `ADD JAR`, changes and caching are [refused](../../decisions/spark-session-rules.md).

**Test.** `CachedTableTest.showsInsertThatCommitsDuringAnotherRefresh`.
