# streams-foreachbatch-replace-replay-loses-key

- **Found by:** A model tester.
- **Symptom:** The replay of a committed `createOrReplace` in `foreachBatch` computed its state again, so `dropDuplicates` after a join recorded a key that it never emitted.
- **Cause:** Creations [skipped the check](streams-foreachbatch-replace-dropped.md) that shows a commit to be the micro-batch's own.
- **Fix:** That of the linked bug.
- **Cost:** None.
- **Test:** `ForeachBatchTest.keepsCommittedStateInTheReplayOfAReplacement`.
