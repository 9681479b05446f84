# A view erased the version bound of a former name

- **Found by** a model-made test of the fixes to 0.2.0.
- **Symptom.** A table left a name by a rename, a view took it and was dropped, and a new table took it. `changes --from` accepted a version of the first table, and omitted rows. 8 further renames of the first table had the same effect, and so had its return to a name after 8 others with a bound.
- **Cause.** `former_names` served both Iceberg REST's 410, which a view ends and which has a limit, and the inheritance of bounds, which must lose no name. `inherited_bounds` had the same limit.
- **Fix.** Such a name moves to the entry's `unlisted_former_names`, until a table has inherited its version. Both that list and `inherited_bounds` [hold 64 names](fix16-swaps-grow-catalog-quadratically.md). `upgrade-warehouse` restores a lost name there even if it has no table yet.
  A new kind of record was rejected, because release 0.2.0 refuses a catalog that has one, whereas it keeps an unknown field of an entry.
- **Cost.** An entry grows by each former name that no table has taken since, and by each name with an inherited bound, up to those limits. A name that release 0.2.0 removes [still needs `upgrade-warehouse`](../open/op4-name-bound-missing-until-upgrade-warehouse.md).
- **Tests.** `ReturningNameTest.keepsTheBoundWhileAViewHasTheName`, `keepsTheBoundOfMoreThan8FormerNames`, `keepsMoreThan8InheritedBounds` and `restoresTheBoundOfANameWithoutATable`. The simulation's `NameModel` checks the bounds after each log object, and four seeded bugs cover this fix and the correction by `upgrade-warehouse`.
