# flink-default-parallelism-taken-for-rebalance

- **Found by:** Model-made tests of 2990c1e4.
- **Symptom:** The upsert sink failed jobs whose order holds: a SQL `UNION ALL` with a total at parallelism 1, a union of groups and plain rows, and a `keyBy` of the changelog of a SQL aggregation.
- **Cause:** Flink's planner gives the operators after a hash exchange the parallelism -1, which means the job's. The sink compared -1 with the numbers of other operators, and saw a rebalance.
- **Fix:** The sink resolves -1 to the parallelism that its writer has inherited. Asking the environment fails, because Flink resets its parallelism to -1 while it expands a sink. For a DataStream sink in reactive mode, or with its own parallelism, -1 stays unresolved: see `flink-ordered-union-is-refused`. A later rescaling of one vertex of an accepted SQL job goes unnoticed, as in `conn3-flink-rescaled-vertex-reorders-changes`.
- **Test:** `ChangeOrderTest.upsertsAUnionWithATotalAtParallelismOne`, `upsertsAUnionOfGroupsAndRowsOfTheSameParallelism` and `upsertsTheKeyedChangelogOfASqlAggregation`.
