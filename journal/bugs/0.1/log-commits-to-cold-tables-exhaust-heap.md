# Commits to many unloaded tables exhausted a server's heap

**Found by** a model tester.

**Symptom.** A new server ran out of heap when many tables with log tails of 12 MB got their first commits or Iceberg loads, and some requests never finished.

**Cause.** Over its limit, a load waited only for the reads of other tables, and later for any request but only for 5 s. Nothing limited concurrent checkpoints.
A queued Iceberg load kept its table's state after the table was unloaded, so the limit did not count it.

**Fix.** An Iceberg load keeps its table loaded and counted. No table loads while those with a checkpoint, or with a commit or Iceberg load older than 5 s, exceed the limit; after 30 s its request is refused as overload.
Checkpoints share a limit in bytes.

| Requests | Heap | Tables | Before, one run each | After |
|---|---|---|---|---|
| Iceberg loads | 768 MiB | 64 | `OutOfMemoryError`, and no load succeeded in 70 s | All succeed in 24 s |
| Commits | 256 MiB | 32 | All commit, with one `OutOfMemoryError` | All commit without one, in 34 full collections |

**Limits.** Tables that are never idle but keep up with their requests, and tables held only by reads, delay a load for just 5 s: waiting for them could starve it or deadlock.
Replays for time travel count only once they end. 64 concurrent ones did not exhaust 512 MiB.

**Cost.** Over the limit, a first load can wait 35 s and then fail with a retryable error. A slow checkpoint of a long tail delays those of other tables.

**Test.** `StateMemoryTest.keepsItsLimitWhileCommitsOutlastTheWaitOfLoads`, `loadsNoTableWhileExportsKeepTooManyStates`, `loadsNoTableWhileCommitsKeepTooManyStates` and `writesOneLargeCheckpointAtATime`.
