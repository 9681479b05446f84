# `purge` missed a dropped table whose successor had been renamed

- **Found by:** Model-made tests of the fixes to 0b923a3e.
- **Symptom:** After `drop users`, `create users`, and a replacement by two renames, `purge users` was complete while the dropped table stored its rows.
- **Cause:** Only directories whose current table is dropped were searched, and the second table had reused the directory.
- **Fix:** `purge` and `maintain TABLE` also take each directory that has had the name, if its log has an unerased drop under that name. The purge covers it up to that drop.
- **Cost:** One read of each such table's head.
- **Test:** `ErasureCoverageTest.purgeCoversADroppedTableWhoseSuccessorWasRenamed`, and its neighbour `purgeIgnoresATableThatLeftTheNameByARename`
