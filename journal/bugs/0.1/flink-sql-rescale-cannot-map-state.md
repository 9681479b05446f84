# flink-sql-rescale-cannot-map-state

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** A SQL job with a final `LIMIT` could not restore its savepoint after it was rescaled from or to parallelism 1.
- **Cause:** The sink's first operator is chained to the query's last only at equal parallelism, and Flink's generated id of that operator depends on the chaining.
- **Fix:** After an operator that cannot be parallel, the sink records its chaining in the name of an empty state. A submission reads the savepoint's metadata, and chains
  in the same way. Always or never chaining would each change the ids in some existing savepoints. An id from `setUidHash` could claim another branch's state in a
  statement set, and the writers' stored parallelism is no evidence under an autoscaler.
- **Cost:** The client reads the metadata of such a job's savepoint. If it cannot, or an earlier release wrote it, that rescaling is still refused.
- **Test:** `SqlTest.rescalesAQueryWhoseLastOperatorIsNotParallel`.
