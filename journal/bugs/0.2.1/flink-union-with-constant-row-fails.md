# flink-union-with-constant-row-fails

- **Found by:** Model-made tests of 2990c1e4, which caused it.
- **Symptom:** Above parallelism 1, a SQL upsert of groups in a `UNION ALL` with a constant row failed at the first update of a group.
- **Cause:** Flink rebalances the constant row before its materializer, so the sink took all changes for unordered.
- **Fix:** A rebalance of `VALUES` without a keyed operator does not count, because those rows have no order. A branch from another source with a different parallelism still fails the job, as that source may have an order; `assume-ordered-changes` accepts it.
- **Test:** `ChangeOrderTest.upsertsAUnionOfGroupsAndAConstantRow` and `failsIfFlinkSqlRebalancesATotalOfConstantRows`.
