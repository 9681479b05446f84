# Review of row changes, admission and the inbox

Deletion vectors, row ids, holds, the row-change planner, compaction beside row changes, the admission design and group commit without a server landed
together. This is a model-made review by a model that wrote none of them. It looked for wrong rows, lost data and weakened tests.

## The fault that it found

Spark runs a statement with `NOT IN` or a correlated subquery as a merge on row addresses. It used row ids whenever the table had format version 2. An upgrade
logs the format first and numbers the files afterwards, so during an upgrade, or after an interrupted one, some ids are null. They matched nothing: an `UPDATE` and a `DELETE`
skipped five of six rows and reported success.

Such a statement now checks that the files that it may change have ids, and otherwise uses the file and the position. That costs one more listing on a path that already
scans the target twice. A count of unnumbered files in the table's header would avoid it, but would change the format for a brief state. `InterruptedUpgradeTest` fails without the fix.
No generator reached this state, because the simulation upgrades tables without Spark, and Spark's tests used only finished upgrades.

The manual also said that a statement starts again after a schema change. In Spark it fails and changes nothing, even if the change only adds a column. The manual was corrected, and [an added column](../../decisions/spark-row-changes.md#concurrent-changes-that-failed-a-statement) was handled later.

## Suspicions that were wrong

| Suspicion | Why it is safe |
|---|---|
| Cleanup deletes a shared Puffin object after a restore revives one of its vectors | The object is kept if the oldest retained version uses it, or if a restore follows its last expired removal (read, not run) |
| An amended list keeps a removed file's description from before the upgrade | `equals` ignores lineage, but the sorted sets of an amendment do not |
| A copy of another table's file brings duplicate row ids | Import into an existing table refused the column `_row_id`, and both readers ignore it in imported files |
| A cached source that reads the target loses another process's commit | A cached view, table and DataFrame all gave the serial result |
| The planner's reader or hash differs from Spark's on foreign files | 58 statements on files with INT96, legacy lists, version 2 pages, NaN, negative zero, and widened, renamed and re-added fields were exact |
| The equality filter orders a type differently from a predicate | 32 deletes, which covered every scalar type, were exact |

## Statements on the shaded jar

A throwaway program ran the shaded connector with two executor processes and Kryo, at 12d484f and 0807e8c. Its tables were new, imported, of format version 1, upgraded during a merge, and left by
an interrupted upgrade. One source of about 130 MB exceeded the broadcast limit. For 60 of its 78 statements, other sessions appended the same keys, compacted with and without sorting, updated, deleted,
restored, altered the table and ran cleanup. Each commit was compared with a plain query of the version before it, and its row ids had to be distinct.
One statement failed on an added column, as described above, and the other 77 were exact.

## Changed tests

| Test | Verdict |
|---|---|
| The promise check's `NO_GARBAGE` | The old rule was wrong: it took a shared Puffin object for dead at its first removal. The new one takes liveness from the head, and so also detects an early deletion. |
| `stopsReadingWhenDatabaseFails` | Justified. An append of Java rows no longer passes through DuckDB. An overwrite does, and has the same input, limit and assertion. |
| `ScanTest`'s Parquet schema | **Weaker.** Substrings had replaced an equality whose converter was deleted. It now compares the whole schema with a literal. |
| `ServerRouterTest` | No limit is longer. One commit must now reach a returned server at once, where it used to go to the store. |
| `ReadWindowTest`, now `RequestWindowTest` | The cases of the removed congestion signal went with it. **Three others had no replacement:** the timeout of a waiting request, separate windows for each server, and a backlog that completes at once. They are back, and pass. |
| `PlanOverloadTest`, `LongScanOverloadTest` | The commit's bound is the same. Refusals left the engine, and `AdmissionControlTest` and `TableServerTest` cover them. |
| `BusyServerTest` | `log_yield` no longer exists, and the new bound is 400 ms where a pause of 3 s was allowed. **The latency beside a malformed object was no longer checked.** It is back, for an inbox slot. |
| `ContentionTest` | Stricter: it adds 300 direct writers. |
| Flink's `refusesAnotherTableThatHasOpenLeases` | The old count was wrong, because the refused job's writer may open a lease. Every earlier lease must now be unchanged. An extra lease passes. |
| The simulation's "no scanned file omits statistics" | Scans now omit statistics by design. The new rule compares the content hash and the filtered columns' values with the writer's description, which the old one never did. It does not require the other columns on a table of version 1. |
| The experiment `ConcurrentJobs` | The old formula was wrong for several merges: a key that is first appended after the first merge has been inserted already. Both counts are still exact. |

## Long runs at 60c7566

These ran on 38 machines of 8 cores. Promise seeds 71 and 72 had passed before, at 12d484f on three cores.

| Check | Seeds | Result |
|---|---|---|
| The planner's serial equivalence | 100,000 to 107,999 | All 143,820 statements passed |
| The long connector fault test | 11 to 13, and 14 with `CALL merge` | All rows were exact, after 46 to 50 faults each |
| Spark against Delta | 5000 to 6189 | 9 of 1,190 programs failed, none with different rows |
| The simulation | 4,000,000 to 4,199,999 | 4022664 and 4053271 failed |
| The promise check, 240 s each | 73 to 77, 79 to 87 | 75, 82 and 83 broke `DOCUMENTED_OUTCOME`, and no other rule |

**The nine programs**, such as 5010, end at a merge in which several source rows match one target row. Delta refuses it, and Tablelog accepts it. The four that were read have `NOT MATCHED BY SOURCE` and no
`MATCHED` clause, for which the manual allows this. The generator no longer draws that combination, for which Delta gives no reference rows.

**The promise check found a regression.** A query whose version expired while it ran got `DamagedObjectException` from the new reader. The first release threw `ObjectNotFoundException`, which the demo also catches.
With that exception passed through, eight runs of those three seeds had no violation, but they lasted only 160 s. Two of seed 83's four errors were a missing object inside a
`CompletionException`. The wrapper was the checker's own: its reader joins the future of `readVectors`, and unwraps only a `StorageException`. A missing
vector was a `DamagedObjectException` too, so the same change covers it.

**Seed 4022664** is a fault of the simulation's own compaction job. It relies on `advanceReadVersion()` to report a restore, but a compaction is told only about the exact files that it removes. The job
missed revived rows, and the log refused its commit by the row count. The real compactor compares positions. When the simulated job compares rows, only 4053271 fails among the first 100,000 seeds.

**Seed 4053271** is a fault of the product. An append landed while its writer was paused, and the call ended as unknown. Its retry got the right version, but not the duplicate flag. The batch has one commit and one
acknowledgement. The retry had resumed the inbox copy of the first attempt, which a reservation had delayed, and took its answer from that receipt. The commit loop cannot tell
a new call from the delayed call's next request, so the receipt of a resumed copy is now always a duplicate, as after a lost response.
