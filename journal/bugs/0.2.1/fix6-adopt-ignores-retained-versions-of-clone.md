# adopt ignored the retained versions of a clone

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** After a compaction of the clone, `adopt` of its origin passed. A restore of the clone then brought back files that the origin's cleanup deleted.

**Cause.** `adopt` checked only the other table's head.

**Fix.** It also checks the oldest retained version, and the files that migration steps or imports have added since. The remedy is a `purge` of that table, or its retention.
Dropped tables needed [another fix](adopt-ignores-dropped-clone.md).

**Cost.** A second file list for each migrated table, and the retained log of a table with an overlapping import.

**Test.** `SourceFenceTest.refusesToOwnFilesThatAMigratedCloneLists` and `refusesToOwnFilesThatAnotherTableHasImported`.
