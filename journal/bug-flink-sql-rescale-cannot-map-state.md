# flink-sql-rescale-cannot-map-state

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** **Open.** A SQL job with a final `LIMIT` cannot restore its savepoint after it is rescaled from or to parallelism 1.
- **Cause:** The sink's first operator is chained to the query's last only at equal parallelism, and Flink's generated id of that operator depends on
  the chaining.
- **Fix:** None was built. Always or never chaining would each change the ids in some existing savepoints. An alternative id through `setUidHash`
  would have to reproduce the hash of the whole graph.
- **Cost:** None.
- **Test:** `SqlTest.keepsOperatorIdsWhenRescaled`, which is expected to fail.
