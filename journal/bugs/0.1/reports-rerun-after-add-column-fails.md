# The rerun of a committed statement failed after a schema change

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** After `ADD COLUMN`, a committed `INSERT` or `MERGE` failed in Spark's analyzer instead of returning its version.
- **Cause:** The batch was looked up only after the statement had been resolved against the current schema.
- **Fix:** `SkipCommittedStatements` looks it up first, and `CALL merge` builds its command after the lookup. A statement with a new batch id costs one more lookup, and a row change also one more read of the head. While a `foreachBatch` function runs, deciding that early skipped the state update of a micro-batch that another thread wrote, so the replaced statement keeps its input and compares source ids when it executes. After `ADD JAR`, the catalog is now [read-only](../../decisions/spark-session-rules.md). It first added the rule by reflection, but the statement that loaded the catalog still failed, because its analysis had listed its rules before any code of the connector ran. Two remedies for it were rejected without being built. A target with the schema of the original commit would refuse reruns that fit the current one. A target that accepts any schema would leave the stars of a `MERGE` unresolved.
- **Test:** `RerunTest.recognizesRerunThatNoLongerFitsTheSchema` and `ForeachBatchTest.recognizesRerunsThatDoNotFitTheSchema`. `AddJarTest` has the refusals.
