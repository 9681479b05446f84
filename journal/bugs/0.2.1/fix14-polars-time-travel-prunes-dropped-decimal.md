# Polars missed negative decimals of a column that was dropped and added again

**Found by** model-made tests of f7862eab.

**Symptom.** `amount < 0.00` on a snapshot from before the drop returned no row.

**Cause.** [The unused schema](client4-polars-takes-omitted-decimal-bound-for-zero.md) has only the current decimal columns, so Polars pruned by the bounds of the dropped one.

**Fix and cost.** Polars can name a dropped column only if another has taken its name, and its load [omits those snapshots](../open/fix14-pyiceberg-time-travel-filters-reused-name.md). `T:vN` returns the right rows.

**Test.** `test_load_omits_snapshots_from_before_a_name_was_reused` in `testing/interop/test_pruning.py`.
