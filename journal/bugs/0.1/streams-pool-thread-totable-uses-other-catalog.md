# `toTable` ignored the default catalog on a thread without an active session

- **Found by:** A model tester.
- **Symptom:** On a PySpark pool thread, a stream wrote to the table of that name in Spark's own catalog, or did not find its table.
- **Cause:** The [fix for the batch writer](spark-pool-thread-insertinto-drops-batch-id.md) omitted `toTable`.
- **Fix:** The parser qualifies that name too. After `ADD JAR`, changes and caching are [refused](../../decisions/spark-session-rules.md).
- **Test:** `InsertIntoTest.streamsToTheDefaultCatalogWithoutAnActiveSession`.
