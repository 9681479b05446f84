# An abandoned creation ended the 410 of a former name

**Found by:** Model-made tests of 0b923a3e.

**Symptom:** Iceberg REST answered 404 for a former name that no table had used again.

**Cause:** The allocation of a directory removed the former name.

**Fix:** It is removed when a table or view is recorded under it, and a directory without a version does not hide it.

**Test:** `WarehouseCatalogTest.reportsARenameUntilATableHasTheFormerName`.
