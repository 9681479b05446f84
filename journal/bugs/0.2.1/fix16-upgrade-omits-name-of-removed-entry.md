# `upgrade-warehouse` stores no bound for an unused name whose entry 0.2.0 has removed (open)

- **Found by** model-made tests of 12a56a8c. It is listed under [`op4-name-bound-missing-until-upgrade-warehouse`](../open/op4-name-bound-missing-until-upgrade-warehouse.md).
- **Symptom.** Cleanup by release 0.2.0 expires a renamed, dropped table. `upgrade-warehouse` runs, and then a new table takes the former name. `changes --from` accepts a version of the expired table, and omits rows. A further `upgrade-warehouse` repairs the bound.
- **Cause.** The upgrade reads the version from the expired table's log, but the catalog has no entry in which to store it.
- **Option, not built.** The upgrade could create a retired entry. A refresh never creates one today, so that needs a new rule in the protocol and the simulation.
- **Test.** `ReturningNameTest.restoresTheBoundOfANameWhoseEntryWasRemoved` is the expected failure.
