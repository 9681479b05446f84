# upsert-starvation

- **Found by:** The model-made promise check. Commit 4b63855a then lowered its load, and is reverted.
- **Symptom:** On saturated cores, beside other sequencers, statements and appends, a server's sequencer committed nothing for 29 s or more. With five clients on four cores, one with a timeout of 5 s had no upsert in 3 minutes.
- **Cause:** Its holds were shorter than its rounds, its turns lost their position, and each change of a property or of the partitioning cost it a round. A member whose client has timed out costs a round too.
- **Fix:** [Holds of three rounds](../0.2.1/overload-upserts-starve-beside-appends.md) and [ordered turns](../0.2.1/nightly-concurrent-merges-starve.md). A slow group beside constant writers escalates at its first refusal, and commits beside those alterations.
- **Failed attempt:** We delayed the sequencers' data requests by 0.25 to 0.7 s, so that the check would tell the old code from the new on any machine. At 0.25 and 0.5 s both committed, so that mode was dropped.
- **Cost:** As for those two fixes.
- **Test:** `ContendedUpsertTest`, `SequencerTest.commitsInOneRoundBesideChangesOfPropertiesAndPartitioning`, and the check's rule `NO_STARVATION`.

## Seed 45 on three cores

That run, with five clients, failed before its first fault, because a client with a timeout of 5 s had no upsert in 3 minutes. Each step of a sequencer takes 1 to 5 s there. Logs of the rounds and the commit loop showed these causes.

| Cause | Fix | Test |
|---|---|---|
| A batch timed out while its sequencer worked. Its client closed the lease, so the log refused the group, and during the next round other members timed out. | The sequencer reports progress, which restarts the timeout. | `SequencerBacklogTest` |
| The server killed a sequencer that needed over a minute to start. | It waits while the child uses processor time. | `SequencerStartTest` |
| Each abandoned batch cost a round, and deferred its writer's later batches. | `LeasedBatches` fails them all at the first such refusal. | `DelayedGroupTest` |
| Batches that arrived while a group waited for its turn needed another turn. | That group takes them. | `DelayedGroupTest` |
| A direct writer delivered no refusal while one of its lease renewals waited in the inbox, which was always. | Such answers pass renewals. | `BusyServerTest` |
| A committer does not log that it denies a hold, so a direct writer waited for it until its timeout. | A request that the inbox has ignored gets no hold. | `HoldTest` |
| Each new request of a direct writer took another slot. Two writers caused polls of 96 slots, which took up to 4 s. | A writer reuses its slot. | `BusyServerTest` |

- **Result:** In the last two runs, every client that uses the servers had an upsert after 107 and 171 s. The check now waits for all of them, in short runs too. Both short scenarios had no violation on two cores.
- **Cost:** A batch whose sequencer hangs times out after up to twice the request timeout.
- **`NO_STARVATION` in real runs:** It fired for a direct client, with 194 versions, while the last three causes were still unfixed, as they are in 0.2.0.
- **Other core counts:** On six cores, that run had served upserts after 31 s and a median of 3 to 6 s for each client, and `NO_STARVATION` fired once. A short run on one core had no served upsert in 3 minutes.

## The remaining waits

After those fixes, that run still broke `NO_STARVATION` seven times: clients waited 61 to 90 s, or 109 to 162 versions. A trace of every refusal, reservation and hold showed that statements' turns were the smaller part.

| Cause | Fix | Test |
|---|---|---|
| Reservations precede all turns, and no hold started beside one. Overlapping restores kept the first turn waiting for 45 s, and every other turn behind it. | A sequencer without a commit for 5 s marks its turn as overdue. Its hold then queues among reservations of up to 10 s. | `HoldTest`, and the seeded bug `overdue-hold-expires-in-queue` |
| A group waited for every earlier turn, and without a conflict it had no position at all. | An overdue group takes a turn also while its request waits, and passes preemptible ones. A turn stops being preemptible after a round of over 5 s, or four lost rounds, so statements still finish. | `DelayedGroupTest`, and `overdue-turn-passes-all-turns` |
| Four sequencers shared a fifth of the time. | Holds get half of it while a turn is overdue. | `HoldTest` |
| Holds of three rounds expired during the commit request, which took 2 to 4 s for a direct writer. | An overdue hold lasts at least 10 s. | None but the promise check |
| A direct writer's turn was not logged for 26 s. Each plain renewal of its lease landed first, which invalidated the turn's copy in the inbox. | The writer stores one renewal of a lease, prefers one that sets something, and stores an invalidated one again at once. | `BusyServerTest` |
| One request that exceeded the timeout of 5 s failed the group, whose successor queued anew. | An overdue group keeps its turn, and sends the request once more. | `DelayedGroupTest` |

- **Result:** A whole run on three cores had no violation. In it and in two more fault-free periods there, the longest waits were 90, 75 and 69 versions, or 40, 29 and 65 s. On six cores, the longest was 93 versions, or 29 s.
  The rule's limit is 100, so the margin is small. Statements take 1 to 3 minutes or fail in those runs, and took 35 s to 2 minutes or failed before.
- **Failed attempts:** When overdue sequencers passed each other, the two direct ones still waited 66 and 85 s, because each committer has its own queue for the budget. So overdue turns keep their order in the log.
  With that order and holds of 3 s, one direct writer lost three holds in a row, and all others waited for it.
- **Statements:** The sequencers' overdue turns made the queue look long at all times, so slow statements stayed outside it for a minute for each of them. A refusal therefore counts those turns as one.
- **Rejected:** A plain reservation for an overdue group. No budget limits those, so many direct sequencers would stall the appends.
- **Cost:** While a sequencer is overdue, appends may be held for half of the time instead of a fifth. One that is killed in its overdue hold delays them for 10 to 40 s. A revert or a compaction may lose four more rounds.
  In an outage, a group that was overdue before fails after two timeouts. Earlier releases keep the two new fields of a reservation, and ignore them.
- **Limit:** An overdue sequencer still waits for `reserveRewrites`, as that method promises. The earlier expected failure used it in place of a statement's turn, and now asserts that wait (`delaysAGroupButNoAppendUntilAReservationOfRewritesEnds`).
- **Still open:** It also waits for the turn of a statement that has a round of over 5 s or has lost four, for up to 2 minutes, which can exceed the bound of `NO_STARVATION`. An upsert that passed it could cost that statement every round.
- **Tests of the bound:** `DelayedGroupTest.commitsAGroupBeforeAHundredLaterAppendsDuringTheTurnOfAStatementWithShortRounds` appends at the rule's rate of 100 versions in 15 s, with and without conflicts. Its twin `...WithLongRounds` is the expected failure.

## The fix

[The lock queue](../../decisions/lock-queue.md) replaced turns. A statement's bulk phase delays no group, and its exclusive phase lasts for one round.
`DelayedGroupTest.commitsAGroupBeforeAHundredLaterAppendsDuringTheBulkPhaseOfAStatement` has the rounds of 20 s with which the expected failure ran, and `LivenessSimulation` bounds the wait of a group.
