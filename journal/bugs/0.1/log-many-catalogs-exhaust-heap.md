# Many catalogs in one process exhaust the heap

- **Found by:** A model developer, in the control of [stress-log-tails-exhaust-heap-at-start](stress-log-tails-exhaust-heap-at-start.md).
- **Symptom:** That control's setup writes 24 tables through 24 direct catalogs, in a heap of 1 GiB. On a busy 32-core machine it ran out of heap in three of three runs, and in one of two with 9b1592aa. On five cores, where fewer catalogs are open at once, it passed five of five.
- **Cause:** Each catalog had its own `StateMemory`, with a fifth of the heap, and its own caches, with more than a quarter.
- **Fix:** The client keeps one `EngineMemory`, one plan cache and one cache of staged lists for the process, so the core has no static state. Cache keys have a scope for each catalog, because two catalogs may have one location with different endpoints or rights. Closing a catalog frees its scope. It also fails its first loads, because a store that the caller supplied stays open, and a stalled one would keep their permits.
- **Stalled stores:** With shared permits, a catalog whose store did not respond blocked the first loads, part downloads and checkpoints of all others. `LoadLimiter` now gives a catalog a separate limit
  if none of its running loads succeeds for 5 s, or no checkpoint for a minute, while loads wait. A limit for each catalog, or one guaranteed load for each, was rejected, because the heap would again grow with
  the number of healthy catalogs. A limit for each location was rejected, because one location can have different endpoints.
- **Cost:** The catalogs now wait for each other's first loads and large checkpoints, as the tables of one catalog do. Each set of stalled catalogs that holds all permits delays the others' reads by 5 to 10 s.
  When a store responds again, the loads of its catalogs can together exceed the limit.
- **Test:** `ManyCatalogsTest`, `CatalogPermitsTest`, `PartStoreTest` and `EngineMemoryTest`.
