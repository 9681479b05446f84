# flink-rebalanced-changelog

- **Found by:** A model-made review of 0b923a3e.
- **Symptom:** After a rebalance, an older change of a key could win in a table without a sequence column.
- **Cause:** The changes of a key took different paths to the sink.
- **Fix:** A DataStream job that rebalances a table's changelog, or sorts it in batch mode, is refused. Other streams may have unique keys, so refusing every rebalance was rejected. There, `KeyOrigins` fails the job before its checkpoint if different changes of a key arrive through several subtasks. **Open:** another source's changes that are rebalanced and then shuffled by key arrive through one subtask, and look like the ordered output of a keyed operator.
- **Cost:** After a rebalance, writers hold a checkpoint's keys in their heap, with 16 more bytes each.
- **Test:** `ChangeOrderTest.refusesToRebalanceTheChangelogOfATable` and `failsIfARebalanceSeparatesDifferentChangesOfAKey`. `appliesTheLastChangeAfterARebalanceAndAShuffleByKey` is expected to fail.
