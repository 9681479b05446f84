# backup-swapped-tables-cannot-be-promoted

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** Two replicas whose tables had exchanged their names each blocked the other's promotion. So did a dropped table with the name.
- **Cause:** A directory without a catalog entry claims its own name, and the promotion took any first log object there for a table.
- **Fix:** The promotion claims its name in the catalog before the fence, as a rename does. It gives another replica a released entry, unless that one is being promoted under the same name.
- **Cost:** The promotion of a table that lacks the name of its directory writes `catalog.log/` itself, and needs that storage right.
- **Test:** `BackupTest.promotesTablesThatHaveExchangedTheirNames` and `takesANameFromADroppedTableButNotFromAnExistingOne`.
