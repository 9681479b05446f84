# Polars misses decimals of a table that it reads from a metadata file

**Still open.** Found by a model-made comparison of readers.

**Symptom.** Polars 1.44's `price < 0.00`, with a literal of the column's type, misses rows if the table comes from a metadata file. A standalone export in another catalog has the same metadata, and [a serialized scan](../0.2.1/fix19-serialized-polars-scan-misses-decimals.md) reads that file. In this catalog it misses them if the column is an identity column of the first spec, a later spec lacks it, and the table has an import or a migration.

**Cause.** Polars decodes an absent decimal bound as zero, and a negative one without its sign. [The unused schema](../0.2.1/client4-polars-takes-omitted-decimal-bound-for-zero.md) is only in this catalog's responses to pyiceberg. It omits a column that an imported file may have only in its partition, because [Polars could then not scan that file](../0.2.1/fix14-polars-fails-on-added-decimal-partition.md).

**Attempts.** Omitting the null count corrects only the filters that need a cast. Polars decodes a bound of 16 bytes correctly, but the specification requires the minimal form, and a file without statistics would need invented bounds, which Spark would return for `min` and `max`. The unused schema is no valid evolution, so it is not stored for catalogs that write to the table.

**Tests.** `test_polars_filters_decimals_of_a_metadata_file` and `test_polars_filters_an_imported_decimal_partition_after_repartitioning` in `testing/interop/test_pruning.py`, expected to fail.
