# A server plan followed a swapped name

**Found by:** Model-made tests of 0b923a3e.

**Symptom:** After two renames between a query's load and its plan, the query read a version of the new table.

**Cause:** The plan resolved the name again, and applied the snapshot id of the former table. A plan request has nothing else that identifies its load.

**Fix:** If an earlier table had the name, a plan without a snapshot is refused, as is every snapshot up to that table's last version. Plan tasks carry the directory.
A load that lists such a snapshot makes its client plan from manifests. For a table that needs server planning, it gives the current snapshot a second id with a hash of the directory.

**Cost:** Until the new table has passed the former one's version, Java clients plan from manifests, or see a current snapshot id that is not the version. A client that ignores the load's `config` gets 406.

**Rejected:** Refusing only the snapshots from before the rename was built first, and missed a version that both tables had under the name. A second id for every client would change the ids that most users see.

**Test:** `IcebergCatalogTest.plansOnlyTheLoadedTableAfterASwapOfNames` and `WarehouseCatalogTest.plansNoSnapshotThatAReaderMayHaveLoadedFromTheFormerTable`.
