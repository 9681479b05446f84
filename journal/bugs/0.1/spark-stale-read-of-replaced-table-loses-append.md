# An overwrite from a second catalog deleted an append

- **Found by:** A model tester.
- **Symptom:** An overwrite read its table under `max-staleness` after a replacement, or through a symbolic link, and was not validated.
- **Cause:** Tables were compared by their incarnation and the text of their location.
- **Fix:** A read of a replaced table [is a conflict](spark-foreachbatch-skips-validation-after-replace.md), and the file system compares local directories.
- **Test:** `CachedTableTest.refusesOverwriteFromStaleReadOfAnotherCatalog`.
