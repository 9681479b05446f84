# A filtered purge kept the earlier version of an updated row

**Partly open**, for a row that still exists and is selected by its new values. Commit f16f08ca followed every matching file, but then a purge [never completed beside merges](bug-cleanup-purge-where-never-complete-beside-merges.md).
`PurgeTest.erasesTheRowVersionBeforeAMergeThatAlsoInserts` is expected to fail.

- **Found by:** A model tester, on the command line.
- **Symptom:** After an update set `status = 'closed'` and a delete removed those rows, `purge --where "status = 'closed'"` was complete while a live file held the row's other values behind its deletion vector.
- **Cause:** The rewrite, the search for deleted values and the list of imported files all selected files by their statistics. Those of the file with the earlier version did not match.
- **Fix:** `RowVersionSearch` follows the log backwards, from each new file that may match to the files that its commit removed, through further updates, compactions and restores. Their removals count for completeness, and imported ones are named. If one is live, or a restore adds deleted rows during the purge, the rewrite drops its filter.
- **Cost:** A filtered purge scans the head's file list and reads the objects with garbage once more, also redacted ones back to the oldest relevant vector. It may rewrite every file with deleted rows. It caused two regressions, beside [updates](bug-cleanup-purge-where-never-complete-beside-updates.md) and [merges](bug-cleanup-purge-where-never-complete-beside-merges.md).
- **Test:** The four tests of `PurgeTest` with `RowVersion` in their names. `rewritesNoFileForAnUpdateOfOtherRows` and `rewritesNoFileForARedactedDeleteOfOtherRows` check that the filter still limits the work.
