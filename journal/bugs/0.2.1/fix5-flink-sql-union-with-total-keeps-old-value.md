# fix5-flink-sql-union-with-total-keeps-old-value

- **Found by:** Model-made tests of 68c2ffc3.
- **Symptom:** A `UNION ALL` of a grouped count and its total often stored an older total.
- **Cause:** Flink rebalances the total before its materializer, which the sink took for an aggregation.
- **Fix:** The materializer no longer hides a rebalance, so the job fails.
- **Cost:** Above parallelism 1, such a query needs the total as its first branch, or a sink for each branch. The fix also refused valid jobs: see `flink-default-parallelism-taken-for-rebalance`.
- **Test:** `ChangeOrderTest.failsIfFlinkSqlRebalancesATotalBeforeItsMaterializer`. The remedies have `upsertsAUnionWhoseFirstBranchIsATotal`, `upsertsAStatementSetWhoseFirstStatementIsATotal` and `upsertsGroupsAndTheirTotalWithAnInsertEach`.
