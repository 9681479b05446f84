# Swaps through unique temporary names grew the catalog quadratically

- **Found by** model-made tests of 12a56a8c. It was a regression of that commit.
- **Symptom.** After 600 swaps of two tables, the median catalog object had 11,400 bytes instead of 415, and `catalog.log/` 28 MB instead of 2 MB.
- **Cause.** `unlisted_former_names` and `inherited_bounds` had no limit, and each change stores the whole entry. `upgrade-warehouse` also restored any number of names, with one record of the entry for each.
- **Fix.** Each list keeps its last 64 names, and `upgrade-warehouse` adds none to a full list.
  Two designs were rejected without an attempt. One bound for all discarded names, or a filter of fixed size, would refuse starts in unrelated tables. A record for each name needs a kind of record that release 0.2.0 refuses.
- **Cost.** A discarded name loses its bound until `upgrade-warehouse` runs while that name has its new table. This is part of the open [`op4-name-bound-missing-until-upgrade-warehouse`](../open/op4-name-bound-missing-until-upgrade-warehouse.md).
- **Tests.** `ReturningNameTest.limitsTheFormerNamesOfAnEntryAlsoInAnUpgrade`, `limitsTheInheritedBoundsOfAnEntry` and `keepsTheBoundOf72FormerNames`. `keepsTheBoundOf73FormerNames` is the expected failure.
