# An hour of upserts under request limits

## The question

Runs of one minute end before the first cleanup pass, the first replacement of a lease and the first rewrite of a settled file. Do latency, memory,
files, deleted rows and garbage stay flat for an hour of upserts and appends, under S3's request limits? A shared host cannot tell, because its other
work changes latency more than the table does. The smallest setup that can is one machine that runs nothing else, with about 20 cores.

## The runs

```sh
testing/engine-bench/run --preset upserts --writers 300 --writer-processes 4 --upsert-processes 4 \
  --rows 20000000 --days 20 --seconds 3600 --profile s3-throttled --plans-per-second 0
```

Both are model-made runs of `dc599d67`, with the table's `retention` set to one minute. The first also had 200 Iceberg plans a second, and was stopped after eight minutes: the export's leases pin
their versions for 70 minutes, and the store grew by 1 GB a minute on a disk of 24 GB. So no soak covers the export.

The second was valid, with all 214,920 batches. [The manual](../../docs/performance.md#an-hour-under-s3s-request-limits) has its figures, and `docs/results/soak.csv` its samples.

| Period of 10 minutes | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Lowest size of the store's disk beyond the live files (MiB) | 219 | 2,016 | 3,343 | 4,112 | 5,737 | 7,246 |
| Lowest heap in use of the larger server (MiB) | 175 | 355 | 691 | 864 | 957 | 1,044 |

Latency, files and deleted rows are flat. These two are not, and neither cause was found. Cleanup advanced the retention every 5 to 6 minutes and deleted most of what was written.
The disk's size includes the log, which is never trimmed, and space that the simulator's RocksDB has not reclaimed, so the run does not show whether objects leak. A listing by prefix would.
The heap's figure includes garbage, and the cache of log objects fills over time.
