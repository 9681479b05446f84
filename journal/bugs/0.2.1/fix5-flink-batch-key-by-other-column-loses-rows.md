# fix5-flink-batch-key-by-other-column-loses-rows

- **Found by:** Model-made tests of 68c2ffc3.
- **Symptom:** In batch mode, a `keyBy` of a changing column directly before the sink lost rows.
- **Cause:** The adaptive batch scheduler gave one subtask several subpartitions, so the reordered changes had one origin.
- **Fix:** After a `keyBy`, the sink's first operator fixes its parallelism at that of its input. It cannot if the job's parallelism is -1; that was not run.
- **Cost:** The scheduler no longer adapts that operator.
- **Test:** `ChangeOrderTest.failsIfAKeyByOfAnotherColumnSeparatesChangesInBatchMode`.
