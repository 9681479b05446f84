# conn4-flink-table-default-parallelism-hides-rebalance

- **Found by:** Model-made tests of cb78466b.
- **Symptom:** With `parallelism.default=3` and `table.exec.resource.default-parallelism=1`, a `UNION ALL` stored older totals. A regression of 0762de16.
- **Cause:** The sink took its writer's parallelism for the job's, but Flink applies `parallelism.default` after the planner has created the writer.
- **Fix:** A SQL sink reads the job's parallelism when Flink adds its first operator to the stream graph.
- **Test:** `ChangeOrderTest.failsIfTheDefaultParallelismRebalancesATotal`.
