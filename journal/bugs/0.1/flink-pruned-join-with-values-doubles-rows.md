# flink-pruned-join-with-values-doubles-rows

- **Found by:** A model tester.
- **Symptom:** The rerun of `SELECT constants UNION ALL SELECT ... FROM files JOIN (VALUES ...)` wrote its constant row again, once Flink no longer pruned the second branch.
- **Cause:** Flink plans both `VALUES` as one source with a projection for each row. The sink hashed all these projections together, so the second branch changed the hash of the first.
- **Fix:** Each projection is hashed alone.
- **Cost:** Where Flink plans `VALUES` in that way, as for rows with casts, each row counts as a source. It takes up to three lookups or listings at a start without state, or an empty commit if the job has other sources.
  One equal row can make a job that reads only `VALUES` count as one with a job that has other sources too, so the later one needs a `writer-id`.
- **Test:** `SqlTest.refusesARerunWhosePrunedBranchHasOtherValues`.
