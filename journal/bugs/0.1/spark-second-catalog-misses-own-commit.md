# A second catalog missed a commit of its application

- **Found by:** A model tester.
- **Symptom:** With two catalogs on one warehouse, a write through one was invisible through the other, if that had `max-staleness` or had cached the table.
- **Cause:** Each set of catalog options has its own connection, which knew only its own commits. Caches were refreshed by the writing catalog's name.
- **Fix:** After a commit, every connection of the application reads the head of a table with that name once, and `CachedTables` refreshes all catalogs on that location. An application with one connection pays nothing. Two stores with one warehouse URI refresh each other's caches. Tests that used a second catalog as another process now use `runInOtherProcess`. After `ADD JAR`, changes and caching are [refused](../../decisions/spark-session-rules.md).
- **Test:** `SharedWarehouseTest.showsItsOwnCommitThroughAnotherCatalog`, `refreshesTheCacheOfAnotherCatalogInEachMicroBatch` and `keepsTheCachedVersionAfterAWriteToAnotherWarehouse`.
