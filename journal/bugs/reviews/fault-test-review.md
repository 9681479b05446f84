# Review of changed fault tests

This is a model-made review, by a model that wrote none of these changes. It compared each test with its form in the first release, and asked whether
the old test was wrong and whether the new one is as strict. It read the code, and did not rerun the old tests.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| The benchmark's checker ends a lease's protection when the clients are stopped | Yes. A stopped client renews nothing, and the checker already treated a killed one in this way. | Yes. The stop is recorded after the load has ended, and earlier deletions are judged as before. It is recorded just before the renewals stop, so that last instant is unchecked. |
| The simulation's final check, and one case of `TransactionTest`, rerun a batch under its original operation | Yes. They required an append to be acknowledged as the retry of a delete, or the reverse, which is the fault that was fixed. | Yes. The same batches must be duplicates with their original version. The model also checks the operation now, and `RetryTest` checks the refusal. |
| `SerializabilityTest` accepts a refused restore | Yes. Its reference restored a version without its dropped column, which loses that column's values. | Yes. It accepts one message, only if a column of that version is gone, and the refused batch has no effect in the reference. |
| The simulation's two exemptions for a drop also apply to a replacement | It had no replacements. One closes other jobs' leases by design, and their late uploads need a full sweep. | Yes for every seed without replacements. In the others, only two checks of progress are relaxed; the checks of P1 to P5 are unchanged. |
| `testing/connector-faults` replaces the Python script | No, but it could not run in CI. | It has the same eight targets, both actions, the pause of 15 s, the heartbeats, the lease timeout and speculation. It skips no fault, adds cleanup, and no longer takes its expected rows from the table. Two differences follow. |

The script required that some run of the merge report its version. The new test checked only that reported versions were right, which an empty list satisfies, and
`MERGE INTO` reported none. Both forms now report it, and the test requires one.

The short form has one executor for each driver, so a task never fails over to a running executor. Only `-Dfaults.long=true` has the script's process counts.

## Changes that came with erasure, maintenance and plan deltas

A second model-made review read the fault tests, checkers and simulation checks that changed between 96f968a and 2746f857, and three later changes.

| Change | As strict? | Action |
|---|---|---|
| A crash in the simulation resets the server's pending calls | No. It replaced the silent crash, which is the harder fault, in both simulations. | Odd seeds crash silently again. The overload seeds run in both forms: the silent one with its original deadline, and the other with the rate required at every moment. |
| The simulation's change feed accepts redacted files | Almost. It accepted only erased forms of files that the baseline lacks, but did not require `isRedacted`, and read one unfiltered page. | `ChangeFeedCheck` requires the flag, follows all pages, and also reads with a filter. |
| `FileIndexPropertyTest` compares a plan delta by `equals` and statistics, and no longer by bytes | No: `equals` ignores the content hash and row ids. The byte comparison was wrong, however. In a rerun, one file differed, and the whole scan had marked it as omitting statistics although both had the same. | It compares identities, hashes and statistics. |
| A compaction's lease lasts a minute, whatever the catalog's timeout | The promise check itself was unchanged, but a killed compaction could pin a version for longer than the build's whole run. | Compaction uses the catalog's timeout if that is shorter. |
| `FailoverTest` requires only that the standby's version changes, because a quiet table is no longer followed | No. A standby that fell ever further behind would pass. | It must reach an acknowledged version three times while appends continue. |
| The load generator has a client thread for each processor | Yes. It offers the same load, with less delay. | |
| `CleanupTest` expects a removed file to go under an open lease | Yes, for the amended rule. It also requires that the lease's uncommitted file stays. | |
| `ProtectionModel` | Yes. An open lease stops protecting only committed objects, which retained and pinned versions still protect. A staged list may go only once its entry is redacted. A retained version may lose a checkpoint to a baseline, and must still be readable. | |
| `ServerRouterTest` | Yes. Reads avoid the committer, so the server indexes changed; the time limits did not. | |
| `UnreliableServiceTest` | Yes. An acknowledgement no longer waits for a stalled plan, which must then include that commit. | |
| `DemoChecker` | Yes. Its batches no longer commute, so it takes their order from the acknowledgements, and requires all of them. | |
| `DeletionVectorTest` lost its case of two compactions | Yes. `SharedTableTest` has that race, with a paused worker. | |
| `TableExporterTest` was replaced | By the names of their cases, `LocalExportTest` and `SharedExportTest` cover it. Their assertions were not compared. | |
| `S3FailureTest` | Throttling is now reported to the caller, and tested as such. A multipart response with whitespace before its XML declaration is no longer tested. | |
