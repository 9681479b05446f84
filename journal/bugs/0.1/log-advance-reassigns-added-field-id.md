# log-advance-reassigns-added-field-id

- **Found by:** A model tester.
- **Symptom:** A Java transaction added a column, lost the race to another `alter`, advanced and repeated `setSchemaChanges`. Its values landed in the other process's column.
- **Cause:** The files had a field id that the transaction had only assigned provisionally.
- **Fix:** When schema changes are replaced while files may exist, the commit requires their added and widened fields under the same ids.
- **Cost:** Such a transaction is refused even if it has written its files again.
- **Test:** `DefinitionCheckTest.refusesFilesWhoseNewFieldIdAnotherAlterHasTaken`, `refusesFilesWhoseSchemaChangeWasWithdrawn` and `commitsFilesWhoseNewFieldKeepsItsId`.
