# Polars could not scan a table partitioned by an added decimal column

**Found by** model-made tests of f7862eab, which caused it. No release has it.

**Symptom.** An unfiltered scan failed with "unsupported type change: from: binary" if a file lacked a decimal column by which only some specs partition.

**Cause.** Polars 1.44 rejects the identity partition values of a column that has another type in any schema, such as [the unused one](client4-polars-takes-omitted-decimal-bound-for-zero.md).

**Fix.** A load by pyiceberg shows such a partition field as `truncate[1]`, which on a decimal is the same function. Polars then reads neither its partition values nor its bounds, so filters work too. Exempting the column from the unused schema would have missed rows in the files of the other specs.

**Cost.** pyiceberg reports another transform than Java's readers, [misses rows for a normalized literal](../open/fix19-pyiceberg-prunes-by-normalized-decimal.md), and [rejects the spec for a new table](../open/fix19-pyiceberg-rejects-spec-of-decimal-partition.md). Readers fill a missing column only from an identity partition, so a column that an imported file may lack is exempt instead, and [its filter can miss rows](../open/iceberg-polars-prunes-decimals-of-metadata-file.md) after the partitioning changes.

**Tests.** In `testing/interop/test_pruning.py`: `test_polars_scans_an_added_decimal_partition_column`, `test_imported_decimal_partition_is_read_after_repartitioning`, and the filters on the table `repartitioned`.
