# Direct writers collapsed when reads slowed down

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** With all processes on 8 cores, 300 direct writers fell from 30 commits a second to one, and about 2,300 of 2,400 appends did not finish.

**Cause.** The load needs 1,900 reads a second, and that machine serves about 1,400. Each response to the resulting delay added reads:

1. The inbox timeout counted only write times. With slow reads every committer looked dead, and all writers competed again.
2. The winner of such a race made no offer until it had lost twice. Each commit then took a log object, which 300 writers read.
3. A displaced committer kept polling 128 slots, because its poll in flight restored the slot count.
4. Followers probed up to 192 keys at once, and sized the window for an object every 60 ms.
5. Every slow read got up to three copies.
6. A poll waited for its slowest read, which takes many seconds under throttling.

**Fix.** The timeout and the probe delay follow the writer's own storage times. A successor inherits the offer, and a displaced committer discards its poll.
A follower's window follows the observed object rate, and grows only to 24. `HedgeBudget` limits the copies that gain nothing. A poll leaves its slowest
reads to the next, and slow polls are spaced out, which yields fewer objects.

**Failed attempts.** Fixes 1, 3 and 5 held the load on a simulated store with a read queue, but not on one that throttles: there the collapse returned
after a recovery until the committer spaced its objects. Without fix 2, the real run still left 694 and 1,745 appends unfinished.

**Cost.** A dead committer is noticed later on a slow store. Following a backlog of 200 objects without the hint takes about nine rounds of reads instead of four.

**Limit.** With all processes on 2 cores, 1,986 of 2,400 appends failed or were unfinished, and 953 committed in the end. The store was fast, with GETs of 41 ms at the median, and the processes used 1.96 cores.
They made 102 reads for each commit, or about 900 a second, which is half of what the load needs. All 300 writers share one process there, so the committer lacks processors as much as its followers. The 1,940 failures on a saturated machine fit that cause.
[Slow writes](../0.2.1/direct-writers-time-out-on-slow-store.md) had other causes.

A simulation in which all requests share one queue shows the same. At 100 requests a second, 560 of 600 appends of 100 direct writers finish, in 77 s at the median, and two thirds of the requests read the log. Through a server, all finish in 0.12 s.

| Further attempt in that simulation | Finished at 100 requests a second | Median at 250 |
|---|---|---|
| None | 560 | 13 s |
| Slow probes start with one key, and their window only doubles | 576 | 14 s |
| A writer waits two probe times between probes, up to 15 s | 581 | 20 s |
| Both | 581 | 26 s |

None was kept. The committer already writes only about four objects in 30 s there, and every waiting writer must still read each of them to find its receipt.

**Test.** `DirectOverloadTest`, whose `finishesAllAppendsWhileTheMachineServesFewerRequestsThanTheWritersRead` is the expected failure, and `HedgingObjectStoreTest.sendsFewCopiesOfASuddenBurstOfSlowRequests`.
