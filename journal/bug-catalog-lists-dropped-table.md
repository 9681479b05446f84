# A table that was dropped without the catalog stays listed

**Found by:** A model-made review of the catalog.

**Symptom:** **Partly open.** `tables` lists a table that an earlier release, or a role that cannot write the catalog, has dropped directly.

**Cause:** The listing trusts settled entries, and such a drop writes only inside the directory of its table.

**Fix:** A lookup that finds the drop now refreshes the entry, at the cost of a catalog read for each lookup of a dropped table. Tables in numbered directories cannot be dropped without the catalog any more. A complete fix needs a request for each table, which took 150 s for 10,000: such a drop changes only keys below `T/`, so neither `catalog.log/` nor the listing of directories differs afterwards, and the role may write nothing else. Refusing the drop would not stop earlier releases, and would stop the manual's direct writer.

**Test:** `WarehouseCatalogTest.omitsATableThatWasDroppedWithoutTheCatalogOnceItHasBeenRead`, and `omitsATableThatWasDroppedWithoutTheCatalog`, which is expected to fail.
