# The loss of the catalog's newest objects went unnoticed

**Found by:** Model-made tests of 0b923a3e.

**Symptom:** After the objects of a rename were lost, `verify` and `repair` passed, and a second table could take the name.

**Cause:** No command compared the catalog with a table's log.

**Fix:** `verify` reports the difference, and damage to the catalog, and `repair` corrects the entry (`EntryRepair`). As for a table's log, only these commands detect the loss of the newest objects: a creation before them can still take the name, after which `repair` asks for that table to be renamed. **That case is open,** and no fix of it was attempted.

**Test:** `WarehouseCatalogTest.findsAndRepairsARenameThatTheCatalogHasLost`. `createsNoSecondTableUnderANameThatTheCatalogHasLost` is the expected failure of the open case.
