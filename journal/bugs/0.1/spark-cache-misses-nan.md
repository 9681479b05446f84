# A filter on a cached table missed NaN

**Found by** the model-made differential test.

**Symptom.** `v > 1` matched a NaN before `CACHE TABLE`, and not after it.

**Cause.** Spark skips a cached batch by bounds that ignore NaN.

**Fix.** A planner strategy passes no condition on a floating-point column to the scan of cached rows that derive from a Tablelog table.

**Cost.** Such conditions skip no cached batch. After `ADD JAR`, changes and caching are [refused](../../decisions/spark-session-rules.md).

**Test.** `CachedTableTest.findsNaNInCachedRows`.
