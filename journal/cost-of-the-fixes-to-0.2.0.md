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
The likely cause is that [turns](bug-nightly-concurrent-merges-starve.md) are served one at a time, and that [holds](bug-nightly-holds-exceed-budget.md) keep to their budget. No change was timed by itself, and no failover was measured.
