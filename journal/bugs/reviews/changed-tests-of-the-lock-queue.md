# The tests that the lock queue, added positions and the pipeline changed

A model that wrote none of those three mechanisms compared the fault tests, checkers, simulation and seeded bugs of 888fd929 with those of 42ab1aa8, by reading their differences.
It had written the rules for markers, so the changes of `KeyedModelTest` and of the promise check's `KeyedState` have had no independent review.
It did not review the connectors' tests, or the new row model of the engine benchmark, and it did not run the seeded bugs.

The workloads, the connector fault test, the Spin model, the CI scripts and the promise check's settings were unchanged.

## Weaker, and repaired

| Test | What it had lost | Repair |
|---|---|---|
| `ContendedUpsertTest.reservesTheKeysOfShardsWhosePredicatesExceedALogRecord` | It accepted any number of rounds. | It expects the exact reservations at each of two catch-ups. Before the queue there was one. |
| `LockTest.previewsCommittedAndUpcomingFilesBeforeTheHoldStarts` | No unrelated file was in flight, so nothing showed that the preview omits it. | The upcoming append has one. |
| `FormatModel` | An upgrade record could repeat any feature beside a new one. | Only default features may repeat. |
| `FormatModel` | It did not check that added positions follow their feature. | It does. |
| `AppendsBehindGroupsTest` | It was deleted with its mechanism, and nothing bounded an append's wait for a sequencer. | `AnnouncedCommitsTest` |
| Seeded bugs | Attempt chains had none. | `group-preceding-attempt-missing` and `group-chain-exempts-all-entries` |

## Still missing

- No seeded bug or invariant of the simulation covers a reserved row id that is used twice. Only `PipelineTest` checks that.
- Nothing limits the share of time for which a table is locked, as `HoldTest.sharesOneBudgetAmongTwentyStatements` did, because the budget is gone. Its limit of 1 s for each append remains.

## As strict, or stricter

| Change | Finding |
|---|---|
| `HoldTest` became `LockTest` | The limits on appends and their rates are the same. The cases of budgets, denials and overdue turns went with those mechanisms; `LivenessSimulation` bounds the waits that they protected. An abandoned hold still ends within a second, now when its process dies. A live holder may keep it for 10 s. |
| Seven seeded bugs of holds and turns were deleted | Ten of locks and liveness replace them. The moved patches inject the same faults. |
| `DelayedGroupTest` | The expected failure with rounds of 20 s is now an ordinary test, with the same bound of 100 versions. Its conflicting commit is an append instead of a group. Batches that arrive during a wait now take the next version instead of the same one. |
| `EarlyUploadTest` | `PipelineTest` has its cases of row ids in flight, and adds rollbacks and a model. |
| `RowChangeJobTest`, `SharedTableTest` | They assert the new policy as exactly as the old one. |
| `FileSetsTest` | Parts out of order are now legal with a feature. `DefaultFeaturesTest` checks their refusal without it. |
| `GroupGarbageTest` | A script replaces the seed of a fixed bug. |
| The simulation's operations | Restores cross replacements, 30% of rewrites use the commit driver, and 40% of a sequencer's cycles use chains. So a seed no longer gives its former run. The retained versions that must be readable are more than before. |
| The promise check's files, `FeedCheck`, `BackupModelTest` | They check more: earlier parts of vectors, the feed without preimages, and replacements. |
| The engine benchmark's freshness | It ignores statements, so its figures cannot be compared with earlier ones. The check of each answer is unchanged. |

## A run under faults

The archive of 42ab1aa8 ran for 200 s with two servers, their sequencers, a worker and three client processes, on two keyed tables, one with a sequence column. Compactions and alterations ran beside them.
There were 13 faults: kills and pauses of servers and of their child processes, and lost and delayed storage requests. No client was killed or paused.

4,443 upserts, 862 appends and 213 statements committed. A serial execution gave the same rows in 43 sampled versions and 495 lookups. No row id changed or was repeated, and both tables passed `verify`.
