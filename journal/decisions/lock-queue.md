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
