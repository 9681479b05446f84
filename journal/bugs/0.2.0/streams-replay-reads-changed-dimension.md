# A replay of `foreachBatch` read a changed dimension table

- **Found by:** A model tester.
- **Symptom:** A stream joined `users`, and its function wrote the matched rows to one table and the others to a second. The driver was killed between the two, and another job added a user. That user's row reached neither table.
- **Cause:** A replay pinned only the tables that its micro-batch had written, because only their history shows a version that it read.
- **Fix:** Before a write with a batch id, the attempt stores `StaticReads` in the checkpoint: the versions, and the write's catalog, table and batch. A replay uses the versions if that batch is committed. This costs one checkpoint file for each micro-batch of a function whose stream joins a Tablelog table. State that is computed from those versions is exact too.
- **Options not built:** Refusing the replay would stop a stream after any crash beside a busy dimension. Pinning without a commit would keep a stream on the invalid dimension row that made it fail, even after its correction.
- **Limit:** Other static inputs have no versions to store, and [are compared instead](streams-function-replay-reads-other-rows.md).
- **Test:** `DimensionReplayTest`.
