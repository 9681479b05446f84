# A timed-out change batch overwrites a later one

This bug, `late-change-batch`, is open.

## How it shows

A sequencer stalls with batch 0 of a writer, and the call times out. Another client commits batch 1 of that writer through the standby. The first sequencer resumes and commits batch 0, whose values replace the newer ones.
`SequencingTest.keepsALaterBatchOfAnotherClientAfterATimeout` reproduces it with two catalogs.

## The cause

Only the catalog that sent a timed-out batch knows its lease, and [closes it before the writer's next batch](served-sequencer.md#batches-that-time-out). The log accepts a writer's batch numbers in any order, unless a batch names its predecessor.

## Options, none of them built

| Option | Cost |
|---|---|
| The log refuses an uncommitted change batch whose writer has committed a higher number. | It covers paused writers too, and needs no further request. But it is a new log rule that must be specified and simulated, and it withdraws the promise that batches may arrive out of order. |
| A batch carries the version at which its call started, and the log refuses it if a higher number of its writer has committed since. | A deliberate backfill still works, but concurrent calls of one writer can be refused. Each call needs a current version. |
| A client closes the leases of its writer's other clients. | Leases name no writer, and all writers of a catalog share one. |
