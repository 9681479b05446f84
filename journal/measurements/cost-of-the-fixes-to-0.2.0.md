# What the fixes to 0.2.0 cost the main job

These model-made runs compare 0b923a3e with 66ab24a8. They alternate, three of each, on an otherwise idle virtual machine with 32 AMD EPYC cores.

```sh
testing/engine-bench/run --preset mixed --rows 10000000 --days 20 --seconds 60 --grace-seconds 40 --upsert-processes 10
```

All six runs were valid, so every batch and statement committed and the rows were exact. Each cell has the three runs in order, in seconds.

| Figure | 0b923a3e | 66ab24a8 |
|---|---|---|
| Java appends, p50 | 0.59, 0.53, 0.57 | 0.51, 0.53, 0.53 |
| Java appends, p99 | 2.0, 1.5, 1.6 | 1.8, 1.5, 1.7 |
| Upserts, p50 | 1.04, 0.81, 0.89 | 0.98, 0.91, 0.84 |
| Upserts, p99 | 5.2, 3.0, 2.8 | 9.2, 3.9, 3.2 |
| Slowest of three large merges | 24, 31, 24 | 47, 39, 52 |
| Slowest of three deletes | 12, 8, 10 | 19, 15, 23 |
| Slowest of six merges of a stream | 18, 12, 17 | 20, 16, 26 |
| Freshness of a query, p50 | 3.7, 2.8, 2.6 | 15.7, 7.3, 15.5 |
| Iceberg load and plan, p99 | 1.2, 1.3, 1.1 | 1.2, 1.2, 1.3 |

Appends and plans are unchanged. Statements take up to twice as long, queries lag further behind the slowest writer, and the tail of upserts is worse in each pair, although the ranges overlap.
The likely cause is that [turns](../bugs/0.2.1/nightly-concurrent-merges-starve.md) are served one at a time, and that [holds](../bugs/0.2.1/nightly-holds-exceed-budget.md) keep to their budget. No change was timed by itself, and no failover was measured.

## The later commit ceac4cc3, with and without a failover

These model-made runs compare 0b923a3e with ceac4cc3 in the same way, first with the command above and then with `--faults kill_server` added.
The virtual machine's host has other tenants. *CPU wait* is the total time that the machine's cores waited for the host's during a run, and it varied widely.

Without faults, all six runs were valid.

| Figure | 0b923a3e | ceac4cc3 |
|---|---|---|
| Java appends, p50 | 0.76, 0.68, 0.59 | 0.57, 0.57, 0.58 |
| Java appends, p99 | 2.5, 2.1, 2.0 | 1.8, 1.6, 1.7 |
| Upserts, p50 | 2.32, 1.40, 0.99 | 1.16, 0.91, 1.08 |
| Upserts, p99 | 10.8, 3.7, 3.8 | 8.6, 2.7, 3.8 |
| Slowest of three large merges | 46, 51, 31 | 50, 26, 53 |
| Slowest of three deletes | 21, 17, 20 | 17, 21, 8 |
| Slowest of six merges of a stream | 35, 32, 11 | 19, 29, 16 |
| Freshness of a query, p50 | 16.4, 18.1, 6.1 | 15.7, 5.9, 15.7 |
| Iceberg load and plan, p99 | 1.6, 1.2, 1.3 | 1.1, 1.1, 1.2 |
| CPU wait | 149, 168, 40 | 120, 6, 38 |

The ranges overlap for upserts, statements and freshness. Appends and plans are faster at ceac4cc3, but its CPU wait was also lower in each pair.
These runs neither confirm the earlier slowdown nor show that it is gone: 0b923a3e itself was slower than in the first table, and ceac4cc3's large merges and freshness are mostly as slow as those of 66ab24a8.

With `kill_server`, each run kills the two servers in turn. **All three runs of 0b923a3e were invalid**, each with the single violation "Compaction fell behind". All three runs of ceac4cc3 were valid. No call failed in any run.

| Figure | 0b923a3e (invalid) | ceac4cc3 |
|---|---|---|
| Slowest append, first outage | 7.6, 2.1, 1.8 | 2.9, 1.9, 2.2 |
| Slowest append, second outage | 7.6, 2.8, 1.4 | 2.8, 3.0, 2.0 |
| Slowest upsert batch, first outage | 16.3, 2.9, 5.1 | 3.7, 8.8, 4.2 |
| Slowest upsert batch, second outage | 16.3, 5.6, 4.3 | 5.8, 8.8, 4.7 |
| Slowest of three large merges | 42, 49, 18 | 53, 32, 44 |
| Slowest of three deletes | 16, 11, 7 | 25, 11, 18 |
| Slowest of six merges of a stream | 31, 18, 12 | 23, 22, 27 |
| Freshness of a query, p50 | 15.7, 15.7, 3.0 | 15.7, 8.3, 12.3 |
| Peak file count in the last third | 728, 709, 857 | 395, 630, 515 |
| CPU wait | 220, 154, 11 | 111, 34, 7 |

A batch counts for an outage if it overlapped the outage or the 5 s after it, so one batch can count for both. At ceac4cc3, the slowest append in a failover took 2.2 to 3.0 s, and the slowest upsert batch 4.7 to 8.8 s.
Upserts took up to 9.2 s without a fault too. The two commits' ranges overlap for every latency in this table. No cause was measured for any difference.

## The later commit 28b5622b

These model-made runs compare 0b923a3e with 28b5622b in the same way, with the first command and no faults. All six runs were valid.

| Figure | 0b923a3e | 28b5622b |
|---|---|---|
| Java appends, p50 | 0.72, 0.54, 0.56 | 0.55, 0.58, 0.54 |
| Java appends, p99 | 2.9, 1.7, 1.7 | 1.4, 1.6, 2.0 |
| Upserts, p50 | 1.70, 0.83, 0.93 | 0.94, 1.07, 0.87 |
| Upserts, p99 | 4.2, 3.9, 5.8 | 3.3, 4.7, 2.7 |
| Slowest of three large merges | 46, 33, 19 | 48, 51, 43 |
| Slowest of three deletes | 24, 11, 7 | 22, 19, 16 |
| Slowest of six merges of a stream | 25, 13, 10 | 21, 18, 24 |
| Freshness of a query, p50 | 16.5, 6.1, 2.1 | 15.6, 15.7, 12.3 |
| Iceberg load and plan, p99 | 1.4, 1.2, 1.1 | 1.2, 1.1, 1.1 |
| CPU wait | 30, 1, 2 | 7, 39, 3 |

**Statements and freshness are still worse than at 0b923a3e.** By the median of the three runs, the slowest large merge takes 1.4 times as long, the slowest delete 1.8 times, and the slowest merge of a stream 1.6 times. Queries lag 2.5 times as far.
The ranges overlap in every row, but in these four only through the first run of 0b923a3e, which had its highest CPU wait. In the last pair, where both waits were low, the statements took 2.2 to 2.5 times as long. Appends, upserts and plans are no worse.

The four figures overlap those of 66ab24a8 and ceac4cc3, so the later fixes show no gain here. The median append is slower than at 66ab24a8, 0.54 to 0.58 s against 0.51 to 0.53 s, with no overlap, but those runs were on another virtual machine. No cause was measured.

The [concurrent merges on two cores](../bugs/0.2.1/nightly-concurrent-merges-starve.md) ran once each at 28b5622b, on a shared machine, with a timeout of 150 s. No merge or append returned an error.

| Merges | Committed | First and last commit | Appends: median, p99, slowest |
|---|---|---|---|
| Three, one at a time | 3 | 10 to 14 each | up to 0.24, 2.1, 2.3 |
| Eight at once | 8 | 24, 69 | 0.22, 1.7, 2.1 |
| Twenty at once | **14, so this case fails** | 51, 145 | 0.23, 2.4, 3.9 |

The twenty merges committed one every 4 to 11 s until the timeout ended the run. The earlier run of twenty also exceeded 150 s, but had its first commit after 43 s and faster appends, at 1.9 s at p99 and 3.3 s at most.

## The later commit 7c35a82e, with a failover

These model-made runs compare 0b923a3e with 7c35a82e in the same way, with `--faults kill_server`.
**The first and third runs of 0b923a3e were invalid**, each with the single violation "Compaction fell behind". All three runs of 7c35a82e were valid. No call failed in any run.

| Figure | 0b923a3e (two invalid) | 7c35a82e |
|---|---|---|
| Java appends, p50 | 0.68, 0.56, 0.64 | 0.55, 0.61, 0.51 |
| Java appends, p99 | 4.9, 1.8, 2.0 | 2.0, 1.9, 1.9 |
| Upserts, p50 | 1.65, 0.92, 1.30 | 1.07, 1.30, 1.22 |
| Upserts, p99 | 14.5, 4.0, 8.4 | 5.6, 3.9, 7.7 |
| Slowest append, first outage | 5.5, 1.9, 2.1 | 1.7, 2.0, 1.6 |
| Slowest append, second outage | 2.8, 2.1, 3.0 | 2.3, 2.0, 1.3 |
| Slowest upsert batch, first outage | 14.8, 4.4, 9.3 | 2.7, 4.0, 7.3 |
| Slowest upsert batch, second outage | 14.8, 4.1, 9.3 | 6.2, 4.2, 8.1 |
| Slowest of three large merges | 37, 21, 30 | 40, 24, 39 |
| Slowest of three deletes | 13, 11, 11 | 32, 14, 29 |
| Slowest of six merges of a stream | 14, 14, 13 | 30, 20, 23 |
| Freshness of a query, p50 | 8.7, 2.4, 4.4 | 12.4, 3.7, 12.4 |
| Iceberg load and plan, p99 | 3.4, 1.9, 3.8 | 2.4, 2.2, 2.5 |
| Peak file count in the last third | 940, 472, 828 | 592, 473, 641 |
| CPU wait | 7, 6, 11 | 4, 11, 1 |

**Statements and freshness are worse at 7c35a82e in every pair.** By the median of the three runs, the slowest delete takes 2.6 times as long and the slowest merge of a stream 1.6 times, and their ranges do not overlap.
The slowest large merge takes 1.3 times as long, and queries lag 2.8 times as far. The ranges overlap in these two rows and in all the others.
Appends and upserts are no worse. At 7c35a82e, the slowest append in a failover took 1.6 to 2.3 s, and the slowest upsert batch 4.2 to 8.1 s. No cause was measured.

## The later commit b0a38d33

These model-made runs compare 0b923a3e with b0a38d33 in the same way, with the first command and no faults. All six runs were valid.

| Figure | 0b923a3e | b0a38d33 |
|---|---|---|
| Java appends, p50 | 0.65, 0.53, 0.56 | 0.60, 0.60, 0.61 |
| Java appends, p99 | 2.4, 2.3, 1.5 | 2.0, 1.5, 1.7 |
| Upserts, p50 | 1.55, 0.91, 0.92 | 1.03, 1.05, 1.10 |
| Upserts, p99 | 6.6, 3.3, 2.7 | 3.1, 3.0, 3.3 |
| Slowest of three large merges | 33, 31, 31 | 42, 53, 54 |
| Slowest of three deletes | 9, 13, 12 | 11, 12, 28 |
| Slowest of six merges of a stream | 26, 10, 13 | 15, 29, 33 |
| Freshness of a query, p50 | 7.6, 2.9, 3.0 | 10.8, 15.6, 16.4 |
| Iceberg load and plan, p99 | 1.7, 1.3, 1.1 | 1.3, 1.7, 1.2 |
| CPU wait | 15, 3, 5 | 20, 15, 114 |

**Large merges and freshness are worse at b0a38d33, and their ranges do not overlap.** By the median of the three runs, the slowest large merge takes 1.7 times as long, and queries lag 5.2 times as far.
The slowest merge of a stream takes 2.3 times as long, and the slowest delete 1.1 times. The ranges overlap in these two rows and for appends, upserts and plans.
The CPU wait was higher at b0a38d33 in each pair, most of all in the last. No cause was measured.
