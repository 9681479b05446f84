# A denied change of the catalog had an unknown outcome

- **Found by** a model-made review of the catalog.
- **Symptom.** If the storage role could not write `catalog.log/`, a change of a namespace or view, and `upgrade-warehouse`, exited with 4.
- **Cause.** Only changes of tables translated the denial.
- **Fix.** `CatalogService` translates it for all changes.
- **Cost.** None.
- **Test.** `WarehouseCatalogTest.reportsADeniedChangeOfTheCatalogAsADenial`
