# A DataFrame kept the version of a replay

- **Found by:** Model-made tests of 952ada28 and its successors.
- **Symptom:** A function collected a DataFrame that preceded its stream. After a replay, later micro-batches got the old rows, and an overwrite from them erased an update.
- **Cause:** Spark keeps the first plan of a DataFrame, which the replay had pinned and marked as a read of the head.
- **Fix:** `PinnedQueries` discards the plans of the pinned queries when the function ends, so the next action plans them again.
- **Cost:** It replaces private fields of `QueryExecution`. A plan that is first built outside an action, as by `explain`, stays pinned.
- **Test:** `FunctionReplayTest.unpinsADataFrameAfterTheReplay`. `replaysTheVersionOfADataFrameThatWasCollectedBeforeItsMicroBatch` relied on the stale plan, and now changes its table once for each replay.
