# An import of a file with a deletion vector threw

Found by model-made tests of 6a28fa52.

- **Symptom.** `Table.importFiles` threw `IllegalStateException`, although the format allows a vector on any new path.
- **Cause.** The check for files inside tables called `DataFile.getPath`, which refuses a file with a vector.
- **Fix.** It calls `getPhysicalPath`.
- **Test.** `ForeignFilesTest.importsFileWithDeletionVector`
