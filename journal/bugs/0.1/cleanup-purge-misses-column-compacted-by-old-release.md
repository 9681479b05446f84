# A purge missed a dropped column that an earlier release had compacted

- **Found by** a model tester.
- **Symptom.** `purge` was complete while a retained file had a dropped member, if 9b1592aa had compacted that file after an upgrade of the table.
- **Cause.** A purge took a compaction without a mark for harmless, but only this release marks one that removes a dropped column. A compaction through the Java API had no mark either.
- **Fix.** The default is inverted. On a table with dropped columns, a compaction is harmless only with the operation `compact: no dropped column`, which the compactor sets after it has read the footers. Reading the footers in the purge instead would have cost one request for each input of the retention period.
- **Cost.** On such a table, any other compaction of a matching file moves `retained_until`.
- **Test.** `PurgeTest.isIncompleteAfterACompactionThatDidNotLookForDroppedColumns`, and `isCompleteAfterACompactionOfFilesWithoutTheDroppedColumn` for the valid case
- **Replaced.** [A purge now covers everything up to its version](../../decisions/purge-version.md), which removed this mechanism. It reads the footers of removed files.
