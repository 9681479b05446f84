# Polars took an omitted decimal bound for zero

**Found by** model-made tests of the fix of [negative decimal bounds](rest-polars-misses-negative-decimals.md).

**Symptom.** `amount < 0` omitted a file of -19.99 and -5.00. With a literal of the column's exact type, a filter also omitted files without statistics for the column, such as `price > 0.00`.

**Cause.** Polars 1.44 decodes an absent decimal bound as zero. A comparison with real Polars and pyiceberg found no such error for int, bigint, double with NaN, boolean, string, binary, date or timestamp, or for partition summaries.

**Fix.** Polars ignores the bounds of a column that has another type in any schema. A load by pyiceberg therefore lists an unused schema in which the decimal columns are binary. This changes only the response, so an export of 0.2.0 is right at its first load. Manifests also omit the null count beside an absent decimal bound, which corrects the filters that need a cast for [readers of a metadata file](../open/iceberg-polars-prunes-decimals-of-metadata-file.md).

**Failed attempt.** Omitting only the null count passed the original script, but Polars compares a literal of the column's type with the bounds whatever that count is.

**Cost.** Polars prunes no file by a decimal column, unless every spec partitions by it. If only some do, [their transform changes too](fix14-polars-fails-on-added-decimal-partition.md). Other readers of manifests open a file without both decimal bounds for `IS NULL` and `count` of that column.

**Tests.** `testing/interop/test_pruning.py`, `IcebergProtocolTest.listsAnUnusedSchemaForDecimalColumnsOnlyToPyiceberg` and `IcebergLayoutTest.omitsTheNullCountOfDecimalValuesWithoutBothBounds`.
