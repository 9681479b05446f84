# Baseline

The tag `baseline` is commit `a612291`, the first that completed `testing/workloads/kobalt.json`. It already has group commit, hedging and the
incremental index, so it is not a naive version.

| Run | Append p50 / p99 (ms) | PUT p50 / p99 | Plan p50 / p99 | Merge p50 / max | Slowest append, server killed | Deleted ratio | Cold plan / append / index (s) |
|---|---|---|---|---|---|---|---|
| First: 32 cores, load average 70 to 90 | 109 / 3,035 | 65 / 2,055 | 41 / 1,381 | 620 / 793 | 431 | 0.36 | 5.9 / 2.7 / 8.8 |
| 8-core virtual machine, 1 | 113 / 3,953 | 67 / 2,459 | 42 / 2,984 | 795 / 2,687 | 474 | 0.52 | 1.5 / 1.4 / 5.1 |
| 2 | 118 / 4,083 | 69 / 2,046 | 45 / 2,641 | 761 / 1,266 | 587 | 0.51 | 1.5 / 1.7 / 5.0 |
| 3 | 115 / 4,095 | 67 / 1,953 | 43 / 2,238 | 906 / 3,655 | 398 | 0.36 | 4.0 / 1.7 / 8.9 |

No run broke a promise or failed an append. Each committed the 40 merges and compactions that should commit, and refused the one that reads
hot partitions. Log writes per commit were 0.45 to 0.48, and server memory 159 to 184 bytes per file. Cleanup did not keep up.

Most of the p99 is the simulator's, not the table layer's: the plain PUTs have it too. The simulator ran one consensus round for each key of
a bulk delete, about 14,000 keys a second, and other requests waited behind 32,000 of them. The first guess was the loaded machine, until a
quiet one stalled at the same 270 to 295 s. Later gains in p99 over this table are therefore mainly a better simulator. The runs on virtual
machines had no class data archive, which adds about 0.7 s to each cold start.
