# `purge` missed a dropped table whose successor had been renamed

- **Found by:** Model-made tests of the fixes to 0b923a3e.
- **Symptom:** After `drop users`, `create users`, and a replacement by two renames, `purge users` was complete while the dropped table stored its rows.
- **Cause:** Only directories whose current table is dropped were searched, and the second table had reused the directory.
- **Fix:** `purge` and `maintain TABLE` also take each directory that has had a drop, a create and a rename, if its log has a drop under that name whose values may remain. The purge covers it up to that drop.
- **First attempt:** It chose directories by their former names, from which the catalog removes a name that is used again (`fix2-purge-misses-drop-of-renamed-table`). It also forgot an erased drop whose standalone export remained (`fix2-purge-misses-export-of-former-drop`). `purgeCoversADroppedTableThatGotItsNameByARenameUntilItsExportIsGone` tests both.
- **Cost:** One read of the head of each table that has been created again. An unreadable one is passed over with a warning if it has its directory's name.
- **Test:** `ErasureCoverageTest.purgeCoversADroppedTableWhoseSuccessorWasRenamed`, and its neighbour `purgeIgnoresATableThatLeftTheNameByARename`
