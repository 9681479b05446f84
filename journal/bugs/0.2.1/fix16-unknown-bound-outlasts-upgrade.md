# An inherited unknown bound outlasts `upgrade-warehouse` (open)

- **Found by** model-made tests of 12a56a8c. It is listed under [`op4-name-bound-missing-until-upgrade-warehouse`](../open/op4-name-bound-missing-until-upgrade-warehouse.md).
- **Symptom.** Release 0.2.0 renames a table, and another takes its former name before `upgrade-warehouse` runs. `changes --from` then refuses every positive version of that name, even after the run that its message advises. Later tables of the name inherit this, and so do those of other names that such a table leaves. `DIRECTORY/` as the name still works.
- **Cause.** The successor stores the unknown bound as final, and `upgrade-warehouse` only raises bounds.
- **Option, not built.** Lowering it to the version in the logs is wrong if a log was skipped as unreadable, or lies in the source of a promotion. That would turn a refusal into omitted rows.
- **Test.** `ReturningNameTest.replacesAnInheritedUnknownBoundInAnUpgrade` is the expected failure.
