# The rerun of `CREATE TABLE AS SELECT` failed

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** Under its own batch id, the rerun failed with `TABLE_OR_VIEW_ALREADY_EXISTS`.
- **Cause:** Spark checks that the table is absent before it builds the write that looked the batch up.
- **Fix:** `SkipCommittedWrites` looks the batch up when it plans the statement.
- **Test:** `RerunTest.recognizesRerunOfCreateTableAsSelect`.
