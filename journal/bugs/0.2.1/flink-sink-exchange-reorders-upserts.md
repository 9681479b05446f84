# flink-sink-exchange-reorders-upserts

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** Without chaining in batch mode, or with a default parallelism of -1 and another one on the sink, older values won.
- **Cause:** The edge into the sink's first operator was unspecified, and Flink replaced that operator's default parallelism with the sink's.
- **Fix:** The edge is a forward one, and the operator gets its input's parallelism again after Flink's adjustment.
- **Cost:** None.
- **Test:** `ChangeOrderTest.keepsTheOrderOfAnInputSubtask`.
