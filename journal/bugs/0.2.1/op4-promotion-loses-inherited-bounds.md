# A promotion lost the version bounds of a table's former names

- **Found by** model-made tests of cb78466b.
- **Symptom.** A table was renamed, promoted and renamed back. `changes --from` then accepted a version of an earlier table of that name, and omitted rows.
- **Cause.** `ReplicaState` had only the bound of the current name.
- **Fix.** It also has the entry's `inherited_bounds`, which the promotion puts into the new entry.
- **Cost.** One name for each inherited bound in `backup_state`. [Another table that takes such a name](../open/op4-name-bound-missing-until-upgrade-warehouse.md) needs `upgrade-warehouse`.
- **Test.** `ReturningNameTest.keepsTheBoundOfAFormerNameAcrossAPromotion`.
