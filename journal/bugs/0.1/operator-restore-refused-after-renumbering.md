# A restore refused a retained version of an upgraded table

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** After a restore to a version before the upgrade, a restore to one after it failed as invalid.

**Cause.** The first restore gave the files new row ids, and the second took its descriptions from their last removal.

**Fix.** It keeps the description of the first removal, which is the target's, if that has row ids.

**Cost.** A map of the removed files.

**Test.** `RestoredFilesTest.restoresAFileThatAnEarlierRestoreHasRenumbered`.
