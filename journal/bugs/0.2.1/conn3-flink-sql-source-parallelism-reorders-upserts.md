# conn3-flink-sql-source-parallelism-reorders-upserts

- **Found by:** Model-made tests of 29ddd95b.
- **Symptom:** A SQL job upserted an ordered, insert-only source whose `scan.parallelism` differed from the job's, and most keys kept an older value.
- **Cause:** The sink left the order to Flink's planner, which keeps it only for updates.
- **Fix:** In streaming mode, SQL sinks have the checks for a rebalance too, and the option `assume-ordered-changes`. `JobInput` looks through the node that hides a source's parallelism.
- **Cost:** The writers of such jobs hold a checkpoint's keys in their heap.
- **Test:** `ChangeOrderTest.failsIfFlinkSqlRebalancesTheChangesOfAKey` and `upsertsTheResultsOfAKeyedFunctionInSqlAfterADeclaration`.
