# `purge` stopped naming the imported files of a dropped table

- **Found by** a model-made review of `purge`.
- **Symptom.** Once the dropped table had expired, a purge was complete without `IMPORTED_FILES`, although those files held every row.
- **Cause.** The locations came from retained versions, and the search of other directories ended with their erasure.
- **Fix.** `DroppedImports` reads them from the log entries, which keep them for good. For an erased table in another directory, the purge only adds the warning.
- **Cost.** One more read of the log up to the last expired drop, and of the logs of the name's former directories.
- **Tests.** `PurgeTest.namesTheImportLocationOfAnErasedTable`. `SourceErasureTest.namesTheObjectsOfAnErasedTableWhoseSuccessorWasRenamed` shows that `SOURCE_FILES` stays, which needed no change.
