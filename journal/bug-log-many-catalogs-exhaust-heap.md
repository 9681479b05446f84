# Many catalogs in one process exhaust the heap

- **Found by:** A model developer, in the control of [stress-log-tails-exhaust-heap-at-start](bug-stress-log-tails-exhaust-heap-at-start.md).
- **Symptom:** That control's setup writes 24 tables through 24 direct catalogs, in a heap of 1 GiB. On a busy 32-core machine it ran out of heap in three of three runs, and in one of two with 9b1592aa. On five cores, where fewer catalogs are open at once, it passed five of five.
- **Cause:** Each catalog had its own `StateMemory`, with a fifth of the heap, and its own caches, with more than a quarter.
- **Fix:** The client keeps one `EngineMemory`, one plan cache and one cache of staged lists for the process, so the core has no static state. Cache keys have a scope for each catalog, because two catalogs may have one location with different endpoints or rights. Closing a catalog frees its scope. It also fails its first loads, because a store that the caller supplied stays open, and a stalled one would keep their permits. Its part downloads and checkpoints return their permits only when the store responds or fails.
- **Cost:** The catalogs now wait for each other's first loads and large checkpoints, as the tables of one catalog do.
- **Test:** `ManyCatalogsTest`, `ClosedCatalogPermitsTest` and `EngineMemoryTest`.
