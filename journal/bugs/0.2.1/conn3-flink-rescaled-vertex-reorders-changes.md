# conn3-flink-rescaled-vertex-reorders-changes

- **Found by:** Model-made tests of 29ddd95b.
- **Symptom:** After the adaptive scheduler rescaled one vertex, a copy of a changelog silently lost a third of its rows.
- **Cause:** Flink turns an unchained forward edge into a rebalance, and the sink chose its check from the submitted graph.
- **Fix:** A streaming DataStream job that may have such an edge always gets the check of origins. A later `keyBy` hides the reordering, as in `flink-second-key-by-hides-reordering`. SQL jobs do not get it, because it would fail a `UNION ALL` whose branches share keys.
- **Cost:** The writers of such jobs hold a checkpoint's keys in their heap, and fail if parallel sources change one key differently. `setAssumeOrderedChanges` omits the check.
- **Test:** `ChangeOrderTest.failsIfRescalingTurnsAForwardEdgeIntoARebalance`.
