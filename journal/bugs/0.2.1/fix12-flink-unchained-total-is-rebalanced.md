# A rescaling rebalanced a total that heads no chain

- **Found by:** Model-made tests of 10b07e0c.
- **Symptom:** With `pipeline.operator-chaining.chain-operators-with-different-max-parallelism=false`, a rescaled SQL job stored older totals.
- **Cause:** The sink assumed that the total's successors share its chain, and so its one subtask.
- **Fix:** The sink reads that option, and [checks the running job](fix12-flink-scale-down-rebalances-total.md).
- **Cost:** With that option, a total fails after a rescaling of the whole job.
- **Test:** `ChangeOrderTest.failsIfRescalingRebalancesAnUnchainedTotal`.
