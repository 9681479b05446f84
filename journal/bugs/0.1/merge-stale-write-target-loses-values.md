# Writes resolved a stale target under `max-staleness`

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** After another process had dropped and added a column, `save` and `INSERT ... SELECT FROM` the target stored their values in the dropped column.
- **Cause:** Spark loads the target of `save`, of `TRUNCATE` and of a view as for a read, and may reuse the relation of a read for a SQL target.
- **Fix:** Each of these reads the head, and so does `REPLACE TABLE` before its query is resolved. The catalog recognizes `save` on the thread's stack, which costs each load a stack walk. The commit's definition check refuses a replaced column in any case.
- **Test:** `ConcurrentAlterTest`.
