# A purge named an imported file that a restore had added again

- **Found by** reading the code, and reproduced in a test.
- **Symptom.** A restore landed while `purge` ran. Its `IMPORTED_FILES` message then told the operator to delete a file that the table listed.
- **Cause.** The purge chose the names at its start, when the version with the file could still be restored.
- **Fix.** It collects the paths at its start, because redaction erases them, and filters them at its end: it omits the files of the head, and those that any entry after the erased part of the log has removed. After a complete purge, no restore can add the others. If a staged list is unreadable, it names none.
- **Cost.** A second read of the removing entries within the retention, if there is a name to check.
- **Test.** `PurgeTest.namesNoImportedFileThatIsRestoredDuringThePurge`
