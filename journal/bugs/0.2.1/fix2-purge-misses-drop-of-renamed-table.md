# `purge` missed a dropped table that had got its name by a rename

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** `purge users` was complete while that table stored its rows.

**Cause.** 56a07658 chose directories by their former names, from which the catalog removes a name that is used again.

**Fix.** The search reads the logs of directories with a drop, a create and a rename; see [the first fix](operator-purge-misses-namesake-in-renamed-directory.md).

**Cost.** As there.

**Test.** `ErasureCoverageTest.purgeCoversADroppedTableThatGotItsNameByARenameUntilItsExportIsGone`.
