# A serialized Polars scan misses negative decimals

**Still open,** as a case of [`iceberg-polars-prunes-decimals-of-metadata-file`](../open/iceberg-polars-prunes-decimals-of-metadata-file.md). Found by model-made tests of 3be5d50e. 0.2.0 has it too.

**Symptom.** A scan of a catalog table with the filter `price < 0.00` misses rows after `pickle` or `LazyFrame.serialize`. The manual's remedy, to load from this catalog, did not hold.

**Cause.** Polars 1.44 serializes a loaded table as its metadata location. That file lacks the unused schema, which is only in the catalog's response.

**Why it is open.** A second metadata file with the unused schema was not tried: `register_table` would copy that invalid schema. The manual now names only `use_metadata_statistics=False`. Scanning by name is no reliable remedy: by Polars's source, that scan too is serialized as the location once it has loaded its table.

**Tests.** In `testing/interop/test_pruning.py`: `test_serialized_polars_scan_filters_decimals`, expected to fail, and `test_serialized_polars_scan_filters_decimals_without_statistics`.
