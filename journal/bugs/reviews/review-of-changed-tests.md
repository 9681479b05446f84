# Review of the changed tests

This is a model-made review, by a model that wrote none of the changes under review. It read ae021e53, 2315ac0a, and the changes to existing tests
from 7792c694 to 20ead460. Nobody has reviewed its own changes to the tests. It ran no promise check and no seeded bug.

## Fault tests and checkers

| Change | Verdict |
|---|---|
| `KeyedHistoryRun` (ae021e53, 7d5f25f8) | Stricter. The first commit restored the first client's deadline in long runs only. The second requires an upsert of every served client in every run. |
| `BackupTest.copyWithPause` (2315ac0a) | As strict. The assertions are the same, and a hedged write can no longer bypass the pause. |
| `Conversions` (6ff8d182) | No weaker, since a missing file still needs an expired version, but **wrong, and repaired**. `ParquetFiles` throws the store's own exception, which had become `UNEXPECTED_ERROR`. A transaction that outlasted its lease and lost a file would have failed the check. `ConversionsTest` shows it. |
| `DamagedBaselineTest` (72d700da) | A narrower promise. Its expected failure required a complete pass at once. Passes now fail until the drop has expired, and the test requires that the dropped table's files survive until then. |
| `LeaseOpeningTest` and its seeded bugs (1d58a63a) | Stricter. One expected failure is an ordinary test, and two seeded bugs are new. |
| `ChildProcess` (7d5f25f8), `UpsertFaultsTest` (bf46803c) | As strict. Only the teardown changed. |
| `KnownBugs` (2eb4ca8b) | Stricter. An expected failure names its symptom. |

## Other tests

| Change | Verdict |
|---|---|
| Expected failures of the Flink and Kafka sinks, of Spark's shared batch settings and of `ConversionTest` | They required the right rows, and now require a refusal that writes or returns no wrong row. Each also tests valid work. |
| `UndropTest.refusesItsStateAfterAPromotionThatLostABatch` (f0682dca) | Moved. Flink's `PromotionTest` requires that refusal. |
| `IcebergLayoutTest` (7dfab742), `InputRowsTest` and `InputFileTest` (0d9cf178) | They follow intended changes of the product, with exact assertions. |
| `DeltaTestSource` and `BucketTest` (91314f81) | They declare the source external, which a new refusal requires. No assertion changed. |

## The gaps of the earlier audit

| Gap | State |
|---|---|
| The deleted case of `BucketChecksTest`; a delete marker that outlives an upsert | Already repaired. |
| Any refusal of a revert was legal | Already repaired: `JUSTIFIED_REFUSAL` checks the cause, and `PROGRESS` requires a revert. |
| The pause of clients with their own sequencer; only long gaps between server faults | Already repaired. |
| A direct drop of a table that no server tracks | `CleanupSchedulerTest` now has it. As the manual says, the catalog learns of the drop only when a daily pass expires a version. |
| Expected failures that accept any symptom | The last nine now name theirs. |
| Journal pages that name removed tests | One was left, and is corrected. Two reviews name removed tests as their subject. |
| `docs/verification.md` | Its table of seeded bugs gives examples, and now says so. The catalog, promotion and exports are added. |
| A revert with a sequence column | `SEQUENCED_UPSERTS` now has it; see the second review below. |

## Timing in new tests

No new test was found to depend on a race. Copies of two cases of `DelayedGroupTest` passed on an overloaded machine: the one that extends a waiting group
15 times, and the expected failure with 20 s of added delays. These tests fail if a process stalls for several seconds:

| Test | Tolerated stall | Source of the limit |
|---|---|---|
| `SequencerTest.failsTheQueuedBatchesTogetherDuringAnOutage` | 3 s | The request timeout, which the test must exhaust |
| `BackupTest.releasesItsPinDuringAnOutageOfTheReplica` | 5 s | The same |
| `SignalTest` | 5 s | The client's wait for the release of its leases |
| `SequencerBacklogTest.restartsTheTimeoutOfABatchWhileItsSequencerMakesProgress` | 8 s | Half of the request timeout |

`BatchOverloadTest` also accepts a late ping's outcome, so on a saturated machine it can pass without reaching its case.

## Second review

Another model, which wrote none of these changes, reviewed them at 11640130.

| Change | Verdict |
|---|---|
| `RowChangeJobTest.takesNoTurnAgainstGroupsBeforeItHasLostAHold` (29503312) | **Weaker, and repaired.** A second round of over 300 ms rightly gets a long hold, so the change accepted three rounds. No round then checked the turn: with that round delayed by 700 ms, a seeded early turn passed. The test now withdraws the request for a long hold after a slow round, and requires four rounds again. With and without the delay, it passes, and fails for an early turn or a hold without a file limit. |
| `PurgeTest.isCompleteOnlyIfNoRestoreHasUndoneItsLastRewrite` (b90128fb) | As strict. On a saturated machine, the purge could finish before the restore, and was rightly complete. Its requests now wait for the restore, and the assertions are the same. A seeded bug that reports completion after the last round fails it. |
| `UpsertFaultsTest` (bf46803c) | As strict. The teardown skips only writers that have exited. |
| The keyed load (7c8ecd1b) | Stricter. It reverts 4b63855a exactly. |
| The keyed rules and faults (dcae1222) | Stricter, with two new rules, more required progress and short gaps between server faults. It also let any served client's upsert start the faults, instead of the first client's. That was weaker, and 7d5f25f8 repaired it. |
| `KeyedRequest` (539d0111) | As strict. It only qualifies a type's name. |
| `Conversions` (ec01ea73) | Right. It accepts the unwrapped exception again, and another storage failure stays unexpected. |
| `SparkUpsertFaultsIT` (bab6b420) | As strict. The long form and the assertions are the same. The short form is new, and pauses no executor. |

`SEQUENCED_UPSERTS` now reverts versions too, with an unchanged model. Seeds 1 to 3, with the build's settings, committed 81 reverts without a violation.

CI runs both keyed scenarios, `SparkUpsertFaultsIT`, appends by pyiceberg, `ConnectWorkerTest` with a real broker, the planner's seeded bugs and the release build. These gaps remain:

- CI runs no Iceberg append by Spark or Trino, no keyed scenario with `--erasure`, and no `ExternalS3ObjectStoreTest`. It kills no Kafka Connect worker.
- All seeded bugs are in `core`, `client` and `rows/planner`. None is in the sequencer, migration, revert or the Iceberg appender.
- No rule requires that an upsert commits during the faults, or that a revert's conflict was necessary. The model compares reverted rows by value, not by row id.

Model-made testers also read these later changes, and ran none of them:

| Change | Verdict |
|---|---|
| `RevertTest.runAfter` | As strict. Hedged copies no longer block the scheduler's threads, which had deadlocked the test on two busy cores. Uploads still wait for the action. |
| `ConcurrentDriversTest.refusesTheStateOfTheDriverThatLostTheCommit` | As strict. Its stub recreates the replaced state. |
| The repair of `RowChangeJobTest`, and the reverts of `SEQUENCED_UPSERTS` | Stricter. |
| `DelayedGroupTest` (2e3fed6d) | Weaker: it lost the appends and the bound of 100 versions. Both are back, and the case of a long turn is an expected failure. |
| `FunctionReplayTest.replaysTheVersionOfADataFrameThatWasCollectedBeforeItsMicroBatch` (58039f84) | Weaker: no reused scan was older than the head. It is again, as the reviewer proposed. A second model-made review found the repair as strict as the original: it fails if the head is recorded for a reused scan. |

## Changes after cb78466b

Models that wrote none of these changes reviewed them by reading, unless a row says otherwise.

| Change | Verdict |
|---|---|
| The repair of `FunctionReplayTest` | As strict as the original. It failed when a reused scan was made to record the head. |
| The repair of `DelayedGroupTest` | As strict for the turns of statements. Its scenario of `reserveRewrites` asserts the opposite of the original, which the manual requires. Appends are 150 ms apart, so its bound is about 15 s. |
| `FunctionReplayTest.hidesItsOwnCommitFromAnEarlierSparkConnectQuery` | As strict about wrong rows. Its former program now requires a refusal, where an expected failure had required an exact replay. |
| `RowHashesTest.hashesBytesThatAreNoPickle` | Weaker, because no input reached the former exception. It has the reviewer's input again. |
| `KeyUpdateTest` up to af427c75, `CatchUpFeedTest`, and `EarlierReadTest` up to d05d1996 | Every check of cb78466b is as strict. `KeyUpdateTest` no longer has updates without a position. |
| `NameModel` and `ReturningNameTest` (12a56a8c) | Stricter. The model checks only that a bound is high enough, and no test has an upgrade after a view. |
| `ChangeOrderTest` up to 8c5bccaf | As strict, except that no case isolated reactive mode. 6547c8bc adds one. The dropped case had required the refusal of a job whose vertices all have one subtask. |

Nobody has reviewed these: two cases that were added after cb78466b became expected failures when their fixes were undone, in `EarlierReadTest` (a0e084f2) and `FunctionReplayTest` (27df758d).
The upgrade tests reserve their ports, and the setup of two struct tests gives all members.
