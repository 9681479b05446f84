# Polars reads an old snapshot by the current schema

**Still open.** Found by model-made tests of the release candidate.

**Symptom.** In Polars 1.38 and 1.44, `scan_iceberg(table, snapshot_id=N).collect()` omits a column that has since been dropped, and panics if one has since been added or renamed. `T:vN` is right.

**Cause.** Polars takes the result's columns from the current schema, and maps the files by the snapshot's.

**Why it stays.** A load does not name the snapshot, and Polars's load is pyiceberg's. Omitting these snapshots would refuse pyiceberg's correct time travel across every schema change. That was not tried.

**Test.** `test_time_travel_returns_a_dropped_column` in `testing/interop/test_reader_defects.py`, expected to fail.
