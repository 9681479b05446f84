# `adopt` accepted a source whose files a migrated clone listed

- **Found by** a model-made test of 29ddd95b.
- **Symptom.** After the adoption of a shallow clone and then of its origin, the origin's cleanup deleted the clone's files.
- **Cause.** The check selected tables by their import locations. A migrated file outside its source's root has none.
- **Fix.** It also scans each table that was migrated from another root, except for the files of a root in a subdirectory. It skips a table that is still loading.
- **Cost.** An adoption reads the file list of each migrated table in the warehouse.
- **Test.** `SourceFenceTest.refusesToOwnFilesThatAMigratedCloneLists`
