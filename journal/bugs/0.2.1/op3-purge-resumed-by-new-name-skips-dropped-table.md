# A purge that was resumed under the table's new name skipped a dropped table

- **Found by** a model-made test of 29ddd95b.
- **Symptom.** After a rename, `purge NEW_NAME --version N` was complete while a table that was dropped with the former name stored the values.
- **Cause.** Only a run on `DIRECTORY/` looked up the name at that version.
- **Fix.** Every run with a version covers that name, and the one that it was given.
- **Cost.** If the table has been renamed, and was altered or dropped after that version, the run reads the log up to that version.
- **Test.** `ErasureCoverageTest.purgeResumedByDirectoryCoversADroppedTableOfTheSameName`
