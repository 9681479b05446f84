# pyiceberg misses rows for a normalized decimal literal

**Still open.** Found by model-made tests of 3be5d50e, which caused it. 0.2.0 returns the right rows.

**Symptom.** On a `decimal(9,2)` column by which only some specs partition, `EqualTo` and `LessThan` with `Decimal("100.00").normalize()` return no row, and `count()` is wrong. The literal's exponent must be the column's scale with a positive sign.

**Cause.** A load by pyiceberg [shows the identity field as `truncate[1]`](../0.2.1/fix14-polars-fails-on-added-decimal-partition.md). pyiceberg 0.11 takes the exponent's absolute value, so it projects `1E+2` to the partition value 0.01.

**Why it is open.** No other fix was tried. Polars loads through pyiceberg, so both get one response. With the identity field, Polars either fails to scan or misses rows for plain literals, which is worse.

**Test.** `test_pyiceberg_filters_a_partition_by_a_normalized_decimal` in `testing/interop/test_pruning.py`, expected to fail. It also checks the remedy, a literal with the column's scale.
