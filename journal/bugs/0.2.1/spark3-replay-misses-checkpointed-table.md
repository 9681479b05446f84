# A replay joined another checkpoint of a table

- **Found by:** Model-made tests of 29ddd95b.
- **Symptom:** A stream joined a `localCheckpoint` of a table, and its driver died between two writes. After a change of that table, the replay lost one row and doubled another.
- **Cause:** The plan has only an RDD, so no version was recorded.
- **Fix:** `ReusedScan` finds the scans behind an RDD. Those from before the attempt are stored with the function's inputs. A replay cannot move them to another version, so it is refused if the rows differ and a write remains.
- **Rows without a known scan:** Those from the driver's memory, and checkpoints that precede the attempt, are compared by a hash (`MaterializedInputs`, `RowHashes`). It ignores order and partitioning, and reads PySpark's pickled batches, so equal constants replay with any number of cores. A function may create other rows with the same columns for each write, as for an audit table, so only rows that a skipped write shares with a remaining one are compared.
- **Cost:** Such a function stores one small file for each write. Each checkpoint is read once more. A replay is refused for a difference in any column of the shared rows, also a timestamp from the driver's clock. A micro-batch that 0.2.0 began has no hashes, and replays unchecked.
- **Test:** `FunctionReplayTest.refusesOnlyACheckpointOfATableWhoseRowsHaveChanged` and the tests from there to `resumesAfterTheOnlyWriteOfOtherRowsFromTheDriver`; `RowHashesTest`.
