# pyiceberg filtered an old snapshot by the column that has the name now

**Found by** model-made tests of the release candidate.

**Symptom.** After `score` was renamed or dropped and another `score` was added, `score > 15` on an earlier snapshot returned no row, and `score IS NULL` every row.

**Cause.** pyiceberg 0.11 projects by the snapshot's schema, but binds a filter to the current one.

**Fix.** A load by pyiceberg omits each snapshot in which a name belonged to another field than now. Loads by other clients and stored metadata are unchanged.

**Cost.** pyiceberg and Polars need `T:vN` for such a snapshot, even without a filter, because a load does not reveal the filter.

**Still open** for a table that pyiceberg reads from a metadata file. Java's readers use the same file, and read those snapshots correctly. `test_filter_by_a_reused_name_in_a_metadata_file` in `testing/interop/test_reader_defects.py` is expected to fail.

**Tests.** `test_load_omits_snapshots_from_before_a_name_was_reused` in `testing/interop/test_pruning.py`, and `IcebergProtocolTest.omitsSnapshotsWithAReusedNameOnlyForPyiceberg`.
