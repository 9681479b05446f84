# A name's version bound can be too low until `upgrade-warehouse` runs (open)

- **Found by** model-made tests of cb78466b.
- **Symptom.** `changes --from`, `purge --version` and `starting-version` accept a version of an earlier table of the name, if release 0.2.0 passed that name on, or if the earlier table left it before its promotion.
- **Cause.** The catalog has no record that the earlier table had the name. Only that table's log has, which [`upgrade-warehouse` reads](../0.2.1/op4-upgrade-warehouse-forgets-swapped-table.md).
- **Options, neither built.** Reading the logs of all renamed tables at each start is too slow. Refusing every start while any renamed table has an entry of 0.2.0 would refuse valid ones in unrelated tables.
- **Variants**, each with its own expected failure: [more than 64 names](../0.2.1/fix16-swaps-grow-catalog-quadratically.md), [an entry that 0.2.0 removed](../0.2.1/fix16-upgrade-omits-name-of-removed-entry.md), and [a bound that stays unknown](../0.2.1/fix16-unknown-bound-outlasts-upgrade.md).
- **Test.** `ReturningNameTest.boundsAnotherTableThatTakesAFormerNameOfAPromotedOne` is the expected failure.
