# No command repaired a swap of names that the catalog had lost

- **Found by** a model tester.
- **Symptom.** Both tables were unreachable by name, and `repair` and `upgrade-warehouse` said that both directories claim one name.
- **Cause.** A refresh refused a name that another entry claimed, without asking that directory's log. In a cycle, each stale entry blocked the next.
- **Fix.** After such a conflict, `NameClaims` reads the claimant's head. If that has left the name, one catalog object refreshes all entries involved. Two logs that hold one name are still refused.
- **Cost.** One read for each conflicting entry. The records are of existing kinds.
- **Test.** `WarehouseCatalogTest.repairsACycleOfRenamesThatTheCatalogHasLost` and `refusesToRecordTwoTablesUnderOneName`
