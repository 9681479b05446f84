# A rescaling without more writers rebalanced a total

- **Found by:** Model-made tests of 10b07e0c.
- **Symptom:** After the adaptive scheduler had rescaled a SQL job from 4 to 3, a `UNION ALL` whose first branch is a total stored older totals.
- **Cause:** The union went from 1 subtask to 3, but the sink recognized a rescaling only by a higher number of writers.
- **Fix:** If one subtask feeds the materializer as planned, the sink's first operator counts the input channels of its running task, and refuses different changes of a key if there are several. If chaining is disabled, it also does so if it has more subtasks than were planned. Without a materializer, the writers of such a job compare the origins of a key's changes [if several subtasks send them](fix18-flink-unscaled-union-exhausts-heap.md). Taking any other number of writers for a rescaling would miss a job that goes from 3 to 3, and refuse one that only lacks slots.
- **Cost:** Without a materializer, the writers of a rescaled job hold a checkpoint's keys in their heap. With chaining disabled, a job also fails if only its materializer is rescaled.
- **Test:** `ChangeOrderTest.failsIfRescalingRebalancesATotal`, `failsIfRescalingRebalancesATotalWithoutAMaterializer`, `failsIfRescalingRebalancesATotalWithoutChaining`, `upsertsATotalWhoseUnionKeepsOneSubtaskAfterRescaling` and `upsertsATotalIfOnlyItsMaterializerIsRescaled`.
