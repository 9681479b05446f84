# The feed of a range became wrong after a later catch-up

- **Found by** model-made tests of cb78466b.
- **Symptom.** A source dropped a column, restored it and dropped it again. The feed up to the restore then inserted a row twice, and deleted one that it had never inserted.
- **Cause.** [The drop's changes](fix8-feed-deletes-row-that-it-never-inserted.md) were planned only if the head had the column, but a reader has the columns of its own version.
- **Fix.** They are planned if any later step has the column.
- **Cost.** A step that drops a column reads the history up to the last step.
- **Test.** `CatchUpFeedTest.showsTheDropOfARestoredColumnThatTheSourceHasDroppedAgain`.
