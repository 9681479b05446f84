# Commits to many unloaded tables exhausted a server's heap

**Partly open.**

**Found by** a model tester.

**Symptom.** A new server ran out of heap when writers appended to many tables with log tails of 12 MB, and some commits never finished.

**Cause.** Over its limit, a load waited only for the reads of other tables, although commits and checkpoints also keep a table in memory. Nothing limited concurrent checkpoints.

**Fix.** A load waits for all requests and checkpoints, for up to 5 s. Checkpoints share a limit in bytes.

| Heap | Tables | Before | After, one run each |
|---|---|---|---|
| 1 GiB | 100 | `OutOfMemoryError`, and one writer still waiting | All commit, with no heap error |
| 576 MiB | 100 | not run | Two commits fail with `OutOfMemoryError` |
| 256 MiB | 32 | Eight writers still waiting after 70 s | All commit, and a checkpoint fails with `OutOfMemoryError` |

**Open.** The limit is soft: a load starts after 5 s in any case, and running loads have a fifth of the heap of their own. I infer that this, with a full cache, exceeds small heaps.
Concurrent first Iceberg loads of such tables still exhausted 1 GiB. That cause is not established, and no test shows it. Queued loads keep their table's state after it is unloaded, which the limit does not count.

**Cost.** Over the limit, a first load can wait 5 s. A slow checkpoint of a long tail delays those of other tables.

**Test.** `StateMemoryTest.loadsNoTableWhileCommitsKeepTooManyStates` and `writesOneLargeCheckpointAtATime`. `keepsItsLimitWhileCommitsOutlastTheWaitOfLoads` is an expected failure.
