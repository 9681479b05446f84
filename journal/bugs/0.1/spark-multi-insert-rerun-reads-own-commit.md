# The rerun of a multi-insert read its own first commit

- **Found by:** A model tester.
- **Symptom:** One branch removed rows from a table, and a second one failed to archive them. The rerun succeeded, and the rows were in neither table.
- **Cause:** The remaining branch read the head.
- **Fix:** The rerun is refused if a skipped branch changed a file that a remaining one may read, and the error names the preceding version. Reading that version automatically was rejected, because the first run may have read an earlier one.
- **Test:** `MultiInsertTest.completesARerunOnlyIfNoSkippedBranchChangedItsInput`.
