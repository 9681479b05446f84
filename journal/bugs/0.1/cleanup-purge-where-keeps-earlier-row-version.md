# A filtered purge kept the earlier version of an updated row

- **Found by:** A model tester, on the command line.
- **Symptom:** After an update set `status = 'closed'` and a delete removed those rows, `purge --where "status = 'closed'"` was complete while a live file held the row's other values behind its deletion vector.
- **Cause:** The rewrite, the search for deleted values and the list of imported files all selected files by their statistics. Those of the file with the earlier version did not match.
- **Failed fix:** A search followed the log backwards, from each new file that may match to the files that its commit removed. Following every matching file [never completed beside merges](cleanup-purge-where-never-complete-beside-merges.md). Following fewer missed a row that still exists and is selected by the values that a merge gave it.
- **Fix:** [A purge covers everything up to its version](../../decisions/purge-version.md), whatever its filter.
- **Test:** The tests of `PurgeTest` with `RowVersion` in their names
