# iceberg-time-travel-filter-binds-current-names

- **Found by:** A model tester.
- **Symptom:** With server planning, Spark's time travel returned no rows for a filter on a column whose name had since passed to a partition column.
- **Cause:** Iceberg evaluates the filter, in the snapshot's names, on the partition spec of the current schema.
- **Fix:** A load omits the snapshots in which a partition column's name belonged to another column. After a plain rename or drop, such a plan still fails with an error: the client binds the filter to both schemas, so no name fits.
- **Cost:** Those versions need `T:vN`.
- **Test:** `SnapshotsTest.reachesAVersionInWhichAPartitionNameWasAnotherColumnOnlyByName`. For the remaining error, `IcebergCatalogTest.plansAnOldSnapshotByAColumnThatWasRenamedSince` is expected to fail.
