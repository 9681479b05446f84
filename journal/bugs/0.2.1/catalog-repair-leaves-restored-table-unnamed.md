# A repair left a restored table without its name

**Found by:** Model-made tests of 0b923a3e.

**Symptom:** A table that was copied back from before its rename was listed under a name that could not be read.

**Cause:** `repair` did not refresh the entry, whose epoch was ahead of the log.

**Fix:** It refreshes an entry that disagrees with the log, revokes an unused claim on the name, and adds a missing namespace. That needs the right to write the catalog.

**Test:** `WarehouseCatalogTest.repairsTheEntryOfATableThatWasCopiedBack`.
