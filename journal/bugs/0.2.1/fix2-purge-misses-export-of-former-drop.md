# `purge` forgot the standalone export of a dropped table

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** The advised `purge --delete-standalone-export` was complete, while the export kept the values.

**Cause.** 56a07658 forgot a directory once erasure had passed its drop.

**Fix.** The directory stays in the search while it has such an export; see [the first fix](operator-purge-misses-namesake-in-renamed-directory.md).

**Cost.** As there.

**Test.** `ErasureCoverageTest.purgeCoversADroppedTableThatGotItsNameByARenameUntilItsExportIsGone`.
