# A full sweep deleted foreign objects under `export/deletes/`

Found by model-made directed tests of 9b1592aa.

- **Symptom.** Another program's CSV file was deleted as an orphan.
- **Cause.** That sweep, and the clearing of the inbox, checked no names.
- **Fix.** Both act only on keys of the form that Tablelog generates.
- **Test.** `ErasureTest.keepsForeignObjectsBesideDeleteFilesAndInboxSlots`
