# Many catalogs in one process exhaust the heap

**Open.**

- **Found by:** A model developer, in the control of [stress-log-tails-exhaust-heap-at-start](bug-stress-log-tails-exhaust-heap-at-start.md).
- **Symptom:** That control's setup writes 24 tables through 24 direct catalogs, in a heap of 1 GiB. On a busy 32-core machine it ran out of heap in three of three runs, and in one of two with 9b1592aa. On five cores, where fewer catalogs are open at once, it passed five of five.
- **Cause:** Each catalog has its own `StateMemory`, with a fifth of the heap.
- **Fix:** None was built. A shared limit would have to survive a catalog that closes while it holds memory for a load or a checkpoint.
- **Test:** `ManyCatalogsTest` is expected to fail. The same work passes with one catalog.
