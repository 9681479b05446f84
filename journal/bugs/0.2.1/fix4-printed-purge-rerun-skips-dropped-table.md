# The rerun that `purge` printed skipped a dropped table

- **Found by** a model tester.
- **Symptom.** After a drop and a rename onto the name, the printed `purge DIRECTORY/ --version N` was complete while the dropped table still stored the values.
- **Cause.** 638be3b4 made the rerun name the directory, and a purge by directory searched for no dropped table.
- **Fix.** With a version, it covers the tables that were dropped with the name that the directory had at that version. The current name would miss them after another rename.
- **Cost.** If the table has ever been renamed, and was altered or dropped after that version, the run reads the log up to that version. A storage role that may not search [needs `--only-directory`](lead-denied-role-confirms-purge-of-namesakes.md).
- **Test.** `ErasureCoverageTest.purgeResumedByDirectoryCoversADroppedTableOfTheSameName`
