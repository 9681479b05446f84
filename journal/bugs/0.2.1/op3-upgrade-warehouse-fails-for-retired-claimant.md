# `upgrade-warehouse` refused a catalog that had lost the replacement of an expired table

- **Found by** a model-made test of 29ddd95b.
- **Symptom.** It reported that two directories claim one name, and advised moving one. A rerun succeeded.
- **Cause.** The joint refresh of stale entries excluded a directory whose table had expired.
- **Fix.** It includes that directory. There is no cost.
- **Test.** `WarehouseCatalogTest.repairsALostRenameOntoTheNameOfAnExpiredTable`
