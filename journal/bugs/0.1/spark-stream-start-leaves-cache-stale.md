# A stream left its cached sink stale

**Found by** a model tester.

**Symptom.** After `CACHE TABLE`, queries missed the rows that the application's own stream had written.

**Cause.** The sink relied on Spark, which invalidates only the relation that `toTable` resolved when the query started.

**Fix.** The sink refreshes the cached table by name after each micro-batch.

**Test.** `StreamingTest.refreshesCachedSink`.
