# A server plan followed a swapped name

**Found by:** Model-made tests of 0b923a3e.

**Symptom:** After two renames between a query's load and its plan, the query read an early version of the new table. **Open** for a version that both tables had under the name.

**Cause:** The plan resolved the name again, and applied the snapshot id of the former table.

**Fix:** If an earlier table had the name, a plan without a snapshot is refused, as is a snapshot up to that table's last version that precedes a rename. Plan tasks of such a table carry its directory. A later snapshot is a version that the name had during the query, but the reader decodes it with the former schema. A plan request has nothing else that identifies the load. Refusing those snapshots too was rejected, because a new table with fewer versions than the former one could then never be planned, and some tables require server planning.

**Test:** `WarehouseCatalogTest.plansNoSnapshotThatAReaderMayHaveLoadedFromTheFormerTable`, whose last assertion is expected to fail.
