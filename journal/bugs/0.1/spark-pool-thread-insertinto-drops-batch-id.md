# `insertInto` dropped its options on a thread without an active session

- **Found by:** A model tester.
- **Symptom:** On a PySpark pool thread, with an unqualified name, a rerun doubled its rows, and an overwrite with `replaceWhere` replaced the whole table. `saveAsTable` wrote to Spark's own catalog.
- **Cause:** Spark reads `spark.sql.defaultCatalog` from the thread's active session. Without one it builds the statement of its session catalog, which has no options, and the analyzer then resolves that to the Tablelog table.
- **Fix:** The session's parser qualifies the name for these two methods. Setting the thread's active session was rejected, because it would outlast the call. After `ADD JAR`, changes and caching are [refused](../../decisions/spark-session-rules.md).
- **Cost:** Every session's parser has a wrapper.
- **Test:** `InsertIntoTest`.
