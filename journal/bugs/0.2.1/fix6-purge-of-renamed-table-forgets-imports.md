# `purge` stopped naming the imports of an erased table after a rename of its successor

- **Found by** a model-made test of the fixes to 29ddd95b.
- **Symptom.** The confirming run had no `IMPORTED_FILES`.
- **Cause.** The search ran only while the catalog had a version bound for that name.
- **Fix.** It always includes the directories whose last table is dropped, at the cost of reading the logs that may have had the name.
- **Test.** `PurgeTest.namesTheImportLocationOfAnErasedTableAfterItsSuccessorIsRenamed`
