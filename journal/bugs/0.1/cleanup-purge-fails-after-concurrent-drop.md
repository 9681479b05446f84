# cleanup-purge-fails-after-concurrent-drop

- **Found by:** A model tester of the fix of `cleanup-purge-complete-after-restores`, which caused it.
- **Symptom:** `purge` ended with exit code 2 and no result if the table was dropped during its last round.
- **Cause:** The search for restores caught only the exception that a commit throws after a drop, and not that of a read.
- **Fix:** It catches both.
- **Cost:** None.
- **Test:** `PurgeTest.reportsItsResultIfTheTableIsDroppedAfterTheRewrite`.
