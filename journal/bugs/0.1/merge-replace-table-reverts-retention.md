# `REPLACE TABLE` reverted concurrently set properties

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** A `retention` that was set while the statement's query ran was lost. `SELECT *` from the replaced table also lost a concurrently added column.
- **Cause:** The new definition copied the old one when the statement was staged, and the commit had no condition on it.
- **Fix:** The commit requires the copied properties, and the schema that the query read. Otherwise it fails with `CommitConflictException`, so the statement must run again.
- **Test:** `ConcurrentAlterTest`.
