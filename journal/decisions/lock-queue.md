# One queue of locks and one commit driver

## Problem

Twenty merges beside 600 streams committed one every 10 s, and upserts took 15 s at p99, on machines that were two thirds idle.
Writers delayed each other in four ways (reservations, turns, holds in memory, logged holds), under a budget and seven retry loops with about 70 constants. None of the loops ran in the simulation.

Traces of 12 merges showed where the time went:

- A hold was a guess of a duration. It could be lost, and so needed doubling, counters and waivers.
- A waiter polled with whole commit requests, and ran no rounds. It absorbed its backlog inside its turn, and 57 to 68% of a merge's time was attempts and sleep.
- A table had one hold and one budget, so merges of disjoint partitions waited for each other.

## Design

`core.lock` has the committer's queue, and `core.driver` the only retry loop. [The format](../../docs/format/protocol.md#the-lock-queue) has the rules.
No record and no stored field is new: the logged form uses the reservations of 0.2.1, so checkpoints, erasure, backup and old committers treat it as before.

## Results

All runs are model-made. `experiments/locks` ran on 4 cores, which also held the store, the server, the sequencer and the worker, while other builds kept the host's load between 65 and 170. So the latencies are poor and noisy.
The table has 960,000 rows in 48 partitions, a merge has 12,000 keys, and the streams send 6,000 rows a second. A delete of one id runs every 3 s. Every run ended with the rows of a serial execution.
The new release also has added positions and the sequencer's pipeline, so this table does not isolate the queue. Each cell is one run, unless it lists more.

| Streams, merges | Last merge, s: 0.2.1 | new | Delete, median / slowest, s: 0.2.1 | new | Batch p50 / p99, s: 0.2.1 | new |
|---|---|---|---|---|---|---|
| Appends, 12 on shared files | 27.7 | 14.8 | 25.7 (one) | 1.5 / 2.4 | 0.18 / 0.39 | 0.20 / 0.46 |
| Appends, 20 on shared files | 71.7 | 36.3 | 7.7 / 12.9 | 3.0 / 4.8 | 0.20 / 0.91 | 0.25 / 1.19 |
| Appends, 20 on disjoint partitions | 2.6 | 1.9 | | | 0.19 / 0.31 | 0.24 / 0.52 |
| Upserts, 12 on shared files | 31.3 | 22.3 | 25.6 (one) | 1.9 / 2.6 | 0.62 / 1.6 | 0.91 / 1.8 |
| Upserts, 20 on shared files | 69.9, 107.7 | 46.5, 66.4, 49.8 | 11.2 / 43.6, 7.9 / 24.6 | 3.4 / 4.0, 2.9 / 16.5, 3.7 / 12.6 | 0.75 / 2.0, 0.67 / 3.9 | 1.25 / 2.3, 1.5 / 4.7, 1.2 / 2.7 |
| Upserts, 20 with shared keys | 81.2 | 44.9 | 12.3 / 18.6 | 2.6 / 6.1 | 0.59 / 1.5 | 1.0 / 3.2 |
| Upserts, 20 on disjoint partitions | 1.6 | 3.3 | | | 1.1 / 1.7 | 0.95 / 1.8 |

Merges on shared files finish 1.4 to 2 times sooner, and a delete no longer waits for the queue. **The streams pay for it.** Without a budget, exclusive phases took 30 to 35% of the time instead of 9 to 19%, and beside upserts each took 0.41 to 0.48 s instead of 0.28 to 0.30 s.
The upserts' median rose by half or more, and their p99 did not fall.

Before the pipeline and the last three changes below, on two cores with every storage request 300 ms slower, twenty merges with shared keys all committed beside upserts, the last after 112 s. Upserts took 4.5 / 8.7 s, and a delete up to 45 s: on such a store all jobs have similar first rounds, and so keep their order.

The whole job ran on 23 machines of shared hosts, once for each row:

| Release | Merges | Last merge, s | Interval of commits, s | Delete, median / slowest, s | Upserts p50 / p99, s |
|---|---|---|---|---|---|
| 0.2.1 | shared keys | 265 | | 36 (median) | 4.0 / 17.4 |
| The queue and added positions, with the old sequencer | shared keys | 191 | 7 | 6.5 / 24 | 0.92 / 7.1 |
| With the changes below, and the pipeline | shared files | 123 | 2.5 to 3 | 8.2 / 28 | 2.1 / 8.3 |

## What each change gained

| Change | Evidence |
|---|---|
| The queue alone | `testing/verification/run-locks.sh 1 2 30 10`, in virtual time, before the changes of the last three rows: twenty small statements took 8.5 s with appends at a p99 of 357 ms. [Holds](holds.md) took 14.7 s with 369 ms. Twenty that need bulk phases took 16.9 s with 301 ms. In direct mode twenty took 41 s, with appends at 1.5 to 1.6 s against 1.4 s. |
| A waiter runs a round when its position has halved | With rounds of 0.2 s, and 0.8 s for each large commit, twenty took 59 s in virtual time. With rounds only in the first three positions they took 77 s: the last absorbed 17 merges at once. |
| Jobs of similar length keep their order | The first queue sorted by the first round's duration. The liveness simulation failed in 24 of 100 seeds, because of three similar short merges the slowest was always passed, for up to 118 s. |
| A commit's size counts its new rows | With only a limit of 64 files, merges of 12,000 keys in 48 files counted as small, and all ran their rounds at once. |
| No listing of exports, and no confirmation of the head, in later rounds | They were 27% and 10% of the samples in catch-up rounds and commits. Six merges took 9.7 s instead of 13.1 s, in one run each. |
| Later rounds of up to 128 MiB run in the driver | On 23 machines the head ran four to seven rounds of Spark tasks of 0.5 to 2 s, although its exclusive round in the driver took 0.3 to 0.9 s. |
| Among large jobs, a round of 1.5 s is short enough | It saves one or two rounds in the serial section, and is the likely cause of the longer exclusive phases. With the row above it was not measured alone. Applying it only to jobs with a bulk phase starved small statements in 3 of 60 seeds, since large commits then came faster than those converged. |

## Options that lost

- **A logged form in new fields.** Every meaning fitted the flags of 0.2.1, which honours them in nearly the same way.
- **Short jobs that pass a lock with a logged wait.** That lock then waited for the short job in memory, the short job for another process's lock in the log, and that one for the first. A model-made test with two direct writers found the deadlock.
- **One lane for all jobs.** A delete would wait for the bulk phase of a merge, although its commit costs that merge no more than a group does.
- **Aging by time.** Once twenty merges had aged, a short job would wait for all of them. Only the oldest waiter ages.
- **Key hashes from streams.** A batch of 200 rows really conflicts with a merge of 1% of the keys 87% of the time. The prototype is in `experiments/locks/prototype`.

## What stands in the way

- **Each merge still absorbs its predecessor in the serial section:** one round over that commit, and an exclusive one. That is 1.2 to 2.5 s on 4 cores and 2.5 to 3 s at full size, so twenty cannot finish within 45 s. Their first rounds alone took 40 s there.
- **Each exclusive phase costs the upserts a wait and a redo.** Deletes, small merges and workers' compactions took most of the phases at full size, and some lasted 2 to 4 s while the first rounds loaded the machines.
  The next experiments are the threshold of 0.6 s for all jobs, and a pause after a long phase.
- **A direct writer cannot see the delayed requests of another process.** A large commit without a lock may wait there for a whole queue of bulk phases.

## Room for a shared commit

Statements with disjoint keys could share one exclusive round and one entry. The prototype took 5.4 s for twelve instead of 29 s, and raised the upserts' p99 from 1.4 s to between 1.9 and 2.6 s. It is not built.
The queue would grant one bulk phase to a bounded set of waiters whose requests declare disjoint key hashes. Their leader would be the only `CommitJob`, with the members' outputs as its files, and would name its lock by `lock_lease_id`, which is already separate from the transaction's lease.
