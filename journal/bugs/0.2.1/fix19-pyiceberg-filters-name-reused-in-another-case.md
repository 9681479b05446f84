# pyiceberg filtered an old snapshot by a name that was reused in another letter case

**Found by** model-made tests of 3be5d50e. 0.2.0 has it too.

**Symptom.** After `score` was renamed and `Score` was added, `score > 15` with `case_sensitive=False` returned no row of an earlier snapshot, and `score IS NULL` every row.

**Cause.** [The check for a reused name](../open/fix14-pyiceberg-time-travel-filters-reused-name.md) was case-sensitive, so the load kept the snapshot.

**Fix.** `MetadataEncoder` also compares the names without case. No tester has checked this fix.

**Cost.** pyiceberg and Polars need `T:vN` for such a snapshot, even without a filter.

**Test.** `test_load_omits_snapshots_from_before_a_name_was_reused_in_another_case` in `testing/interop/test_pruning.py`.
