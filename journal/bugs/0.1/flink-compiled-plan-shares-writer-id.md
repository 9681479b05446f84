# flink-compiled-plan-shares-writer-id

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** Two INSERTs of a compiled plan shared one writer id, and the job failed after a partial write.
- **Cause:** The suffix was allocated only together with a uid, and by SQL table name.
- **Fix:** `SqlWriterIds` makes ids unique by table while Flink builds the job's graph. The existing count could not be reused, because it restarts
  whenever a sink is created, which a stored plan does during its translation.
- **Cost:** None. Ids that were unique are unchanged.
- **Test:** `SqlTest.givesEachInsertOfAStoredPlanItsOwnStableWriterId` and `givesTwoSqlTablesOfOneTableTheirOwnWriterIds`.
