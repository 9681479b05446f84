# flink-rebalanced-changelog

- **Found by:** A model-made review of 0b923a3e.
- **Symptom:** After a rebalance, an older change of a key could win in a table without a sequence column.
- **Cause:** The changes of a key took different paths to the sink.
- **Fix:** A DataStream job that rebalances a table's changelog, or sorts it in batch mode, is refused. Other streams may have unique keys, so refusing every rebalance was rejected. There, `KeyOrigins` fails the job before its checkpoint if different changes of a key arrive through several subtasks.
  Changes that are merged after a rebalance, as by `keyBy`, or sorted in batch mode, arrive through one subtask. Any two different changes of a key in one checkpoint then fail the job. The results of `reduce`, windows and SQL's keyed operators are exempt. A job's own keyed function may compute results or pass changes on, so `setAssumeOrderedChanges` settles it.
- **Cost:** After a rebalance or a sort, writers hold a checkpoint's keys in their heap, with 16 more bytes each. A job that aggregates in its own keyed function after a change of parallelism needs the declaration.
- **Test:** `ChangeOrderTest.refusesToRebalanceTheChangelogOfATable`, `failsIfARebalanceSeparatesDifferentChangesOfAKey`, `failsIfChangesOfAKeyAreMergedAfterARebalance`, `failsIfBatchModeSortsTheChangesOfAKey`, and `upsertsTheResultsOfAKeyedOperatorAfterARebalance` for valid jobs.
