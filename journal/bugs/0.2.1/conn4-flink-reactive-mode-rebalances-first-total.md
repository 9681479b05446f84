# conn4-flink-reactive-mode-rebalances-first-total

- **Found by:** Model-made tests of cb78466b.
- **Symptom:** In reactive mode, a `UNION ALL` whose first branch is a total stored older totals.
- **Cause:** Reactive mode ignores the union's parallelism of 1.
- **Fix:** The [check for a rescaled job](conn4-flink-whole-job-rescale-rebalances-total.md) applies from two writers on. Reactive mode thereby also accepts unions without a total.
- **Test:** `ChangeOrderTest.failsIfRescalingRebalancesATotal`, `failsForATotalInTheFirstBranchInReactiveModeWithoutRescaling` and `upsertsAUnionWithoutATotalInReactiveMode`. An earlier case expected a failure in reactive mode with one subtask in each vertex. No exchange can reorder that job, so `upsertsAUnionWithATotalInReactiveModeWithOneSubtask` now requires its exact result.
