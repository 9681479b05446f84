# A denied read of the catalog counted as an empty catalog

**Found by:** Model-made tests of 0b923a3e.

**Symptom:** For a role without access to `catalog.log/`, existing tables, views and namespaces were absent, and `drop-view` succeeded without effect.

**Cause:** Every read replaced the denial with the empty state.

**Fix:** The denial is ignored only where the directory `NAME/` holds the name, which proves that nothing else has it. A role that needs any other answer must read the catalog.

**Test:** `WarehouseCatalogTest.reportsADeniedReadOfTheCatalogUnlessADirectoryHoldsTheName`.
