# flink-late-after-image-cancels-delete

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** With a sequence column, a retracted row stayed if another subtask sent a late `UPDATE_AFTER` of its key.
- **Cause:** Any after-image cancelled the pending before-image, and was then ignored itself.
- **Fix:** Each batch of changes names the subtask that emitted it. A lower change of another subtask leaves the retraction pending. One of the same subtask still completes the update, which is then late as a whole.
- **Cost:** 8 bytes for each shuffled batch.
- **Test:** `ChangeWriterTest.resolvesRetractions`.
