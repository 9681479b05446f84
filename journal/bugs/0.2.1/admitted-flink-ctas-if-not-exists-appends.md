# admitted-flink-ctas-if-not-exists-appends

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** A rerun of `CREATE TABLE IF NOT EXISTS ... AS SELECT` in Tablelog's catalog doubled every row.
- **Cause:** Flink ignores the existing table, and plans an ordinary `INSERT`.
- **Fix:** Flink looks the target up from `CreateTableASOperation`, which the catalog sees in the call stack, and marks for the sink. If the table has commits, a job that commits once writes nothing, and one with checkpoints must have state. Otherwise the commit validates that the table is still empty, so a failed statement can be rerun, and only one of two concurrent ones commits.
- **Cost:** The query still runs. The fix depends on the name of a class of Flink, so the tests run on both supported versions.
- **Test:** `SqlCatalogTest.fillsATableOnlyOnceWithIfNotExists` and `TargetReadTest.fillsATableOnceIfTwoJobsCreateItWithIfNotExists`.
