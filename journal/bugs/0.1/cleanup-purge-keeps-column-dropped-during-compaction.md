# cleanup-purge-keeps-column-dropped-during-compaction

- **Found by:** A model tester.
- **Symptom:** `purge` was complete, and kept a struct member that was dropped while a compaction ran.
- **Cause:** The compaction added its file after the drop, and a member has no statistics.
- **Fix:** [The footer decides](cleanup-purge-keeps-dropped-column-after-upgrade.md).
- **Cost:** See there.
- **Test:** `PurgeTest.erasesADroppedColumnWithoutStatisticsFromALaterCommit`
