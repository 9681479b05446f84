# A timed-out change batch overwrote a later one

A sequencer stalled with batch 0 of a writer, and the call timed out. Another client committed batch 1 of that writer through the standby. The first sequencer resumed and committed batch 0, whose values replaced the newer ones.
No release had this bug.

## The cause

Only the catalog that sent a timed-out batch knows its lease, and [closes it before the writer's next batch](served-sequencer.md#batches-that-time-out). The log accepted a writer's batch numbers in any order, unless a batch named its predecessor.

## Options

| Option | Cost |
|---|---|
| **Chosen:** the log refuses an uncommitted change batch whose writer has committed a higher number. | It covers paused writers too, and needs no further request. Concurrent jobs need their own writer ids, as Spark's upserts already did. |
| The same, except on tables with a sequence column. | A late batch would still win among equal sequence values. |
| A batch carries the version at which its call started, and the log refuses it if a higher number of its writer has committed since. | A deliberate backfill still works, but a blind retry of the timed-out batch overwrites the later one. |
| A client closes the leases of its writer's other clients. | Leases name no writer, and all writers of a catalog share one. |

The rule is a predecessor with `is_upper_bound`, so it shares the lookups of predecessors. Its refusal is final, because a writer's highest number never falls.
Generated batch ids are exempt, since the threads of a process draw them from one counter. The client's closure of the lease therefore stays: it is their only protection.

**Tests:** `SequencingTest.keepsALaterBatchOfAnotherClientAfterATimeout`, `SequencerTest.refusesABatchBelowTheWritersHighestNumber`, the seeded bug `group-late-change-batch`, and scenario 3 of `groups.pml`.
