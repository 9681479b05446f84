# conn4-flink-whole-job-rescale-rebalances-total

- **Found by:** Model-made tests of cb78466b.
- **Symptom:** After the adaptive scheduler had rescaled a whole SQL job from 1 to 3, its `UNION ALL` stored older totals.
- **Cause:** The total keeps one subtask and its successor does not, so their edge became a rebalance. The sink had chosen its check from the submitted parallelism.
- **Fix:** The sink also chooses a check for the job with all scalable vertices at a higher parallelism. A writer uses it if there are more writers than were planned.
- **Cost:** Such a union also fails if only the writers were rescaled. A sink for each branch works at any parallelism.
- **Test:** `ChangeOrderTest.failsIfRescalingRebalancesATotal` and `upsertsGroupsAndTheirTotalWithASinkEachAfterRescaling`.
