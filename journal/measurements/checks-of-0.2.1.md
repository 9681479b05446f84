# The last checks of 0.2.1

These model-made runs are of 0889cb68, which has the release's product code.

## Recorded histories

A checker that uses no product code compared every request, response and stored object with a serial execution. Each run had three storage nodes and direct clients, five of them servers too, and lasted 150 s.
Its faults killed, paused and disconnected processes, and delayed or failed storage requests. Three runs also injected 403 responses. The checker caught all 38 errors that were planted in the first record.

| Workload | Calls | Faults | Median upserts and statements between faults | Reports |
|---|---|---|---|---|
| All requests, with backups | 16,120 | 29 | 177, 16 | 2 |
| Contended keys | 7,253 | 29 | 54, 8 | 1 |
| Interrupted threads and closing catalogs | 9,521 | 30 | 67, 8 | 1 |
| Renames, drops and views | 7,104 | 26 | 35, 7 | 0 |
| Statements, without servers | 9,696 | 28 | 80, 25 | 0 |
| Erasure, with damaged checkpoints | 12,481 | 29 | 170, 14 | 0 |

No row was lost, doubled or wrong. The first two reports are the checker's: a revert's rerun said `undone` after that revert had itself been reverted, as the guide specifies. The other two are [one open bug](../bugs/0.3.0/denied-read-throws-storage-exception.md).

An earlier run of renames without servers, at cb78466b, reported one unexpected exit of a process. Its record was deleted unexamined, and a run with the same seed on later code did not repeat it.

## Simulation

9,000 seeds passed. Of 1,500 seeds with groups, [one failed](../bugs/0.3.0/cleanup-leaves-metadata-of-group-lease.md). The longest run is older: seeds 4,000,000 to 4,099,999 passed at 19fba9a8.
