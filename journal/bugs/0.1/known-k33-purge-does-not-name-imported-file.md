# `purge` did not name the imported file with the deleted row

Found by model-made directed tests of 9b1592aa.

- **Symptom.** It reported `complete`, and then erased the location from the log.
- **Cause.** It kept only a count of the removed files.
- **Fix.** Before it erases, it collects the removed imported files that may match, and reports them and the import locations as the delay `IMPORTED_FILES`.
- **Test.** `PurgeTest.namesTheImportedFileThatHoldsTheRow`
