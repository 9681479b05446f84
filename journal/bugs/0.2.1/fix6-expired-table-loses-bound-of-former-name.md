# The expiry of a table lost the version bound of its former names

- **Found by** a model-made test of the fixes to 29ddd95b.
- **Symptom.** A new table with such a name accepted a start at a version of the expired one.
- **Cause.** Its entry waited only for a successor of its last name.
- **Fix.** It also waits for each of its former names. So the catalog keeps one small entry for each expired table with a name that is never used again.
- **Test.** `WarehouseCatalogTest.refusesTheVersionsThatAnExpiredTableHadUnderAFormerName`
