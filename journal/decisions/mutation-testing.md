# Mutation testing of the protocol's rules

A model-made review disabled three safety checks, and every test still passed. The seeded bugs cover only mistakes that we thought of, so we ran
PIT 1.22.1 once, on commit 667468c, to find the others.

## Runs

| Run | Classes | Tests | Mutants decided | Killed | Timed out | Memory or run error | Survived | Not covered |
|---|---|---|---|---|---|---|---|---|
| 1 | 12 of the commit path, the state and the client | engine, client and scenario tests, and 100 seeds | 505 | 264 | 24 | 37 | 168 | 12 |
| 2 | cleanup, reads, `RecordRules`, `LoadedCommit`, `BatchTracker` | the faster of those tests, and 30 seeds | 478 | 268 | 10 | 13 | 177 | 10 |

The first run forced conditions, moved boundaries and removed calls. It was stopped after 21 minutes, because it would not have finished within an hour.
Most mutants of `CommitLoop` and `RequestValidator` never ran, nor did any of `AsyncTransaction`, `Decision`, `Reservations` or `ChangePage`.
The second run only forced conditions, in units of 12 mutants, and finished in 7 minutes. `RecordRules` and `SnapshotReader` are in both runs.
A memory or run error says nothing about its mutant. The build runs 600 seeds and other modules' tests too, so it kills some of these survivors.

## What survived

The survivors were classified by a model. Most only do more work, delete less or refuse more. These were safety checks:

| Check | Effect without it | New test |
|---|---|---|
| A full sweep reads every page of the index | Live files of any large table are deleted. | `CleanupSafetyTest` |
| Removals after the retained version in one log object are skipped | A retained file is deleted. | the same |
| The store's clock must agree that a version is old | A slow writer expires versions early. | the same |
| Retention respects pins and the log; expiry needs a mark and no renewal | Cleanup deletes what a job uses. | `SafetyRulesTest` |
| A restore yields its version's files, and conflicts with a removal of them | Wrong rows | the same |
| An alter is legal and current; a record has the current incarnation | A lost schema change, or rows in the wrong table | the same |
| Batch maxima are discarded when a checkpoint skips ahead | A batch commits twice. | the same |
| Replay checks the digest and the versions; a read checks the client's version | Damage goes unnoticed. | the same |
| A staged list in the same log object postpones a reader | A missed conflict | `ReadSetTest` |

The simulation misses these for two reasons. Its clients are correct, so it never sends the requests that these checks reject, and its tables never
fill a page.

A third run applied four test classes with the new tests to eight of the classes. It killed every mutant at 42 of the 99 conditions that had survivors there.
Two of the others matter for safety. A stale batch lookup is one of the seeded bugs, which get more seeds. Rounding the store's time up to a second has no test; without it,
a version or a lease expires up to one second early.

## The classes that the first run missed

A fourth run forced conditions and removed calls in these classes, after format version 2 and before deletion vectors. It used the faster engine, client and scenario
tests and 60 seeds, on four machines of 8 cores. `CommitLoop` took the longest, about 17 minutes, because many of its mutants hang.

| Class | Mutants | Killed | Timed out | Survived | Not covered |
|---|---|---|---|---|---|
| `CommitLoop` | 130 | 26 | 55 | 49 | 0 |
| `RequestValidator` | 84 | 44 | 0 | 38 | 2 |
| `FormatRules` | 81 | 61 | 0 | 20 | 0 |
| `AsyncTransaction` | 52 | 34 | 0 | 18 | 0 |
| `ChangePage` | 35 | 19 | 0 | 16 | 0 |
| `LeaseAccess` | 23 | 0 | 0 | 2 | 21 |
| `Reservations`, `CompoundCommits` | 14 | 11 | 0 | 3 | 0 |

The survivors in `CommitLoop` change pacing or progress, or skip a check that the round repeats; the tests of contention were left out for their length. `LeaseAccess` is
tested in the server's module, which was not in the run. A model classified these survivors as safety checks. PIT was not run again with their tests.

| Check | Effect without it | New test |
|---|---|---|
| A storage failure is never reported as a malformed request | A commit that landed is reported as rejected. | `UnreliableServiceTest` |
| A read is not recorded while the read version advances | A missed conflict | the same |
| A transaction is a reader or a compaction, never both | A row change that no reader conflicts with | `TransactionTest` |
| Advancing reports a removed file outside the read set | The job keeps an output whose input is gone. | the same |
| Row counts of a compaction, keys of staged lists, import locations, the form of a creation, and unknown features | Lost rows, or a table that nobody can write | `RequestRulesTest` |
| An old client may not restore, alter, create or expire a lease | It acts on state that it misreads. | the same |
