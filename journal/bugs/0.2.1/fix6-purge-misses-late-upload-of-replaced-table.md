# `purge` missed a late upload into an erased table of its name

- **Found by** a model-made test of the fixes to 29ddd95b.
- **Symptom.** The file of a paused writer stayed after a complete purge.
- **Cause.** The search omitted a directory once erasure had passed its drop.
- **Fix.** It includes a dropped table whose `data/` or inbox is not empty, at the cost of two listings. [A directory that another table uses again](purge-misses-late-upload-in-reused-directory.md) needs another check.
- **Test.** `ErasureCoverageTest.purgeReadsAnErasedTableOfItsName` and `purgeClearsALateInboxRequestOfAnErasedTableOfItsName`
