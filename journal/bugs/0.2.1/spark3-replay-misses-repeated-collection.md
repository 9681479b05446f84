# A replay collected other rows of a reused DataFrame

- **Found by:** Model-made tests of 29ddd95b.
- **Symptom:** A function collected a DataFrame that was defined before its stream. A replay of any micro-batch but a run's first got the table's new rows, and lost a row.
- **Cause:** Spark plans a DataFrame once, so later micro-batches recorded no version.
- **Fix:** `RepeatedCollections` reports each later action as a [reused scan](spark3-replay-misses-checkpointed-table.md). A new driver plans the DataFrame at that version.
- **Cost:** Such a function stores one small file for each write.
- **Test:** `FunctionReplayTest.replaysTheVersionOfADataFrameThatWasCollectedBeforeItsMicroBatch`.
