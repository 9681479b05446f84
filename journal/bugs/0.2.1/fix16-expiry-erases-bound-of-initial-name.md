# The expiry of a table erased the bound of its initial name

- **Found by** model-made tests of 12a56a8c.
- **Symptom.** Release 0.2.0 passed on the initial name of a numbered directory. After `upgrade-warehouse`, that table was dropped and expired, and a new table took the name. `changes --from` accepted a version of the expired table, and omitted rows.
- **Cause.** `upgrade-warehouse` did not restore a name that the directory implies, but only a former name prevents the removal of a retired entry.
- **Fix.** It restores the initial name of a numbered directory too.
- **Cost.** The retired entry remains until that name has a table.
- **Test.** `ReturningNameTest.keepsTheRestoredBoundOfAnInitialNameAfterExpiry`.
