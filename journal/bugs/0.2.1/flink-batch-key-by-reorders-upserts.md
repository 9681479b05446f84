# flink-batch-key-by-reorders-upserts

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** In batch mode, `keyBy(id).sinkTo(sink)` stored older values of most keys.
- **Cause:** The sink's first operator became a keyed one, whose input Flink sorts with an unstable sort.
- **Fix:** The operator keeps the exchange, but is not keyed.
- **Cost:** None.
- **Test:** `ChangeOrderTest.keepsTheOrderOfAnInputSubtask`.
