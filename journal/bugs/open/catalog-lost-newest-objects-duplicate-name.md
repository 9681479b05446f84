# The loss of the catalog's newest objects went unnoticed

- **Found by** model-made tests of 0b923a3e.
- **Symptom.** After the objects of a rename were lost, `verify` and `repair` passed, and a second table could take the name.
- **Cause.** Nothing compared the catalog with a table's log.
- **Fix.** `verify` reports the difference, and `repair` corrects the entry (`EntryRepair`). A claim also stores its directory in `catalog.log/names/NAME`. A later claim asks the log in that directory, and restores the entry if its table has the name. A hint of the last sequence would be overwritten by the next write, and the log that releases `NAME/` exists only in the default namespace. **Still open** if the hint is lost too, as when all of `catalog.log/` is copied back, or if 0.2.0 gave the name: only opening every table finds the holder then, as `upgrade-warehouse` does.
- **Cost.** One GET and one PUT for a rename, and for a table outside `NAME/`; one GET for a new view; one small object for each such name.
- **Test.** `WarehouseCatalogTest.findsAndRepairsARenameThatTheCatalogHasLost`, `createsNoSecondTableUnderANameThatTheCatalogHasLost`, `createsNoSecondTableAfterTheCatalogHasLostACreation` and `reusesANameWhoseFormerHolderIsUnreadable`. `createsNoSecondTableUnderANameWhoseHintIsLostToo` is the expected failure.
