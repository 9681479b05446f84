# cleanup-purge-complete-while-compacted-file-keeps-column

- **Found by:** A model tester.
- **Symptom:** `purge` was complete while a retained file had a dropped struct member, because a compaction had replaced that file.
- **Cause:** Only live files had their footers read.
- **Fix:** A compaction whose inputs store a dropped column commits with the operation `purge`, for whose expiry every purge waits. Compactions by a
  released worker are not recognized.
- **Cost:** On a table with dropped columns, compaction reads the footer of each input once more.
- **Test:** `PurgeTest.isIncompleteWhileACompactedFileWithADroppedColumnIsRetained`
- **Replaced.** [A purge now covers everything up to its version](../../decisions/purge-version.md), which removed this mechanism. It reads the footers of removed files.
