# A filtered purge reports another retention period after repeated updates of another row

- **Found by:** A model developer, while fixing [the purge beside updates](cleanup-purge-where-never-complete-beside-updates.md).
- **Symptom:** A row that the filter does not select is updated twice, and cleanup redacts both commits. `purge --where` then rewrites the files with deleted rows and reports a new `retained_until`, although the selected rows are erased. This can recur in each period. A retention of up to a minute is not affected.
- **Cause:** The first update's file is in neither the baseline nor an unredacted log object, so it may have matched.
- **Fix:** The redacted log differs only in hashes and sizes from one in which that file held a selected row, so no search can decide. [A rerun names the first run's version](../../decisions/purge-version.md), and ignores later updates.
- **Test:** `PurgeTest.completesBesideTwoRedactedUpdatesOfOneOtherRow`
