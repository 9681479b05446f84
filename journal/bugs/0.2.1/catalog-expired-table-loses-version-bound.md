# A consumer resumed in the successor of an expired table

- **Found by** a model-made test of the fix of `op3-upgrade-warehouse-fails-for-retired-claimant`.
- **Symptom.** If a dropped table in a numbered directory had expired before a rename took its name, a start at one of its versions was accepted in the new table.
- **Cause.** The release of the name removed the entry before the successor inherited its highest version.
- **Fix.** The entry stays, as `is_retired`, until a table with its name has inherited that version. A bound that is already lost stays lost.
- **Cost.** One entry for each such name that no table takes.
- **Test.** `WarehouseCatalogTest.refusesTheVersionsOfATableThatExpiredBeforeItsNameWasTaken`
