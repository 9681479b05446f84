# The repair of an add-only backup lost staged file lists

- **Found by** a model tester.
- **Symptom.** After `cleanup --full-sweep` on a restored table, the change feed and `verify` failed for good.
- **Cause.** The sweep trusted `redacted_sequence`, and deleted a list that a restored original log object still named. The repeated redaction then had nothing to copy.
- **Fix.** The sweep reads the stored log objects, and keeps the lists that they name.
- **Cost.** It reads a lease's range of the log if it finds both a list and its copy.
- **Test.** `ErasureTest.keepsTheStagedListsOfABackupThatOnlyAddedKeys`
