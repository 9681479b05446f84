# A filtered purge never completed beside updates of other rows

- **Found by:** A model tester, on the command line. It was a regression of [the search for earlier row versions](cleanup-purge-where-keeps-earlier-row-version.md).
- **Symptom:** With updates of tenant b and maintenance between them, each `purge --where "tenant = 'a'"` rewrote b's file and reported another retention period. If that file was damaged, the purge failed.
- **Cause:** A redacted log object has no statistics, so `RowVersionSearch` counted every redacted update as a match.
- **Fix:** The search takes a redacted file's description from the baseline, and ignores a file that [lost no row](cleanup-purge-where-never-complete-beside-merges.md). [One case](cleanup-purge-where-incomplete-after-repeated-updates.md) stays open.
- **Cost:** One scan of the baseline, if the search reaches a redacted object.
- **Test:** `PurgeTest.completesBesideRedactedUpdatesOfOtherRows`.
- **Replaced.** [A purge now covers everything up to its version](../../decisions/purge-version.md), which removed this mechanism. The rerun names its version.
