# A filtered purge never completed beside merges that insert matching rows

- **Found by:** A model tester, on the command line. It was a regression of [the search for earlier row versions](cleanup-purge-where-keeps-earlier-row-version.md).
- **Symptom:** While merges updated tenant b and inserted rows of tenant a, each `purge --where "tenant = 'a'"` reported another retention period.
- **Cause:** `RowVersionSearch` followed every added file that may match, even if none of its rows was ever deleted.
- **Fix:** An added file counts if it, or a compaction output that derives from it, may match and later loses a row. A commit also counts if its fully matching files have more rows than the table gained, as after an update that anonymizes a row and sets the filtered column.
- **Cost:** The search reads the file lists of more compactions. The log cannot tell this merge from one that moves a row to tenant a and inserts one of b, so a filter on the new values of a row that still exists may miss its earlier version. The manual says to select such a row by its key or old values.
- **Test:** `PurgeTest.completesBesideAMergeThatInsertsMatchingRows`. The two tests `erasesTheRowVersionBefore...` check that earlier versions are still erased.
- **Replaced.** [A purge now covers everything up to its version](../../decisions/purge-version.md), which removed this mechanism. The rerun names its version.
