# adopt ignored a retained restore of a clone

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** `adopt` passed although a retained restore of an adopted clone listed the origin's file.

**Cause.** [The check of retained versions](fix6-adopt-ignores-retained-versions-of-clone.md) ended at the clone's last migration step.

**Fix.** It also reads the files that each retained restore adds.

**Cost.** One request for each migrated table, and one for each restore.

**Test.** `SourceFenceTest.refusesToOwnFilesThatARetainedRestoreOfACloneLists`.
