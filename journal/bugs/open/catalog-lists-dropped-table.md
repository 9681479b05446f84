# A table that was dropped without the catalog stays listed

**Found by:** A model-made review of the catalog.

**Symptom:** **Partly open.** `tables` lists a table that an earlier release, or a role that cannot write the catalog, has dropped directly.

**Cause:** The listing trusts settled entries, and such a drop writes only inside the directory of its table.

**Fix:** A lookup that finds the drop now refreshes the entry, at the cost of a catalog read for each lookup of a dropped table. Tables in numbered directories cannot be dropped without the catalog any more. A complete fix needs a request for each table, which took 150 s for 10,000: such a drop changes only keys below `T/`, so neither `catalog.log/` nor the listing of directories differs afterwards, and the role may write nothing else. Refusing the drop would not stop earlier releases, and would stop the manual's direct writer.

**Failed attempt:** A prototype opened each table that lies in the directory of its name, and omitted the dropped one. With 10,000 tables in memory behind 20 ms of latency, one listing took 316,365 requests and 32 s, against 37 requests and 0.12 s. The manual promises that a listing opens no settled table, and every `SHOW TABLES` would pay that, so it was undone. A marker object of the drop would still take 10,000 requests, which took 6.3 s, and earlier releases would not write it.

**Test:** `WarehouseCatalogTest.omitsATableThatWasDroppedWithoutTheCatalogOnceItHasBeenRead`, and `omitsATableThatWasDroppedWithoutTheCatalog`, which is expected to fail.
