# cleanup-purge-misses-column-compacted-by-old-release

- **Found by:** A model tester.
- **Symptom:** **Open.** `purge` is complete while a retained file has a dropped member, if 9b1592aa compacted that file after an upgrade of the
  table.
- **Cause:** Only this release marks a compaction that removes a dropped column.
- **Fix:** None was attempted.
- **Cost:** None.
- **Test:** None.
