# The rerun of a committed statement failed after a schema change

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** After `ADD COLUMN`, a committed `INSERT` or `MERGE` failed in Spark's analyzer instead of returning its version.
- **Cause:** The batch was looked up only after the statement had been resolved against the current schema.
- **Fix:** `SkipCommittedStatements` looks it up first, and `CALL merge` builds its command after the lookup. A statement with a new batch id costs one more lookup, and a row change also one more read of the head. The rerun still fails, without effect, after `ADD JAR` and while the application runs a `foreachBatch` function. Applying the rule there skipped the state update of a micro-batch that another thread wrote, which `ForeachBatchTest` showed.
- **Test:** `RerunTest.recognizesRerunThatNoLongerFitsTheSchema`.
