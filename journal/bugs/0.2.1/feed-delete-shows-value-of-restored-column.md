# The feed's delete showed the value of a restored column

- **Found by** model-made tests of [an earlier fix](fix8-feed-deletes-row-that-it-never-inserted.md).
- **Symptom.** A catch-up restored a dropped column, and the files were read by field id, as with Iceberg or Delta's mapping mode `id`. The feed deleted and inserted each row, but the delete had the column's stored value instead of null. A copy that matched whole rows, and was made between the drop and the restore, kept the old row.
- **Cause.** A split's definition replaced only the reader's name mapping, which a file with field ids does not use.
- **Fix.** A split names the fields that its version lacks and whose values a later step inserts (`LaterFields`), and its reader yields null for them.
  Hiding every field that the version lacks was rejected: it would lose the stored values of a field whose step the feed does not recognize.
- **Cost.** Planning a range with a migration's step reads two snapshots for each later alteration of that migration. No step has more changes than before.
- **Tests.** `CatchUpFeedTest.deletesTheRowsOfARestoredColumnWithTheirPreviousValuesIfFilesHaveFieldIds` and `hidesARestoredMemberInTheStepsThatPrecedeTheRestore`.
