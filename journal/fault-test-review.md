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
