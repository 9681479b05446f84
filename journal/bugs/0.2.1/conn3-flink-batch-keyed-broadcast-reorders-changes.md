# conn3-flink-batch-keyed-broadcast-reorders-changes

- **Found by:** Model-made tests of 29ddd95b.
- **Symptom:** In batch mode, a changelog that passed a `KeyedBroadcastProcessFunction` lost rows and kept older values, without an error.
- **Cause:** Flink sorts that operator's keyed input, but `JobInput` recognized only keyed operators with one or two plain inputs.
- **Fix:** It also recognizes the keyed broadcast and multiple-input operators, so the checks for batch mode apply. The latter was not run.
- **Cost:** Those of the checks, for such jobs.
- **Test:** `ChangeOrderTest.failsIfBatchModeSortsTheChangesOfAKeyBesideABroadcast`.
