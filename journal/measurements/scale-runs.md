# Runs at three table sizes

These measure [the file index](../../docs/reference/scale.md) of earlier commits.

### Bytes written

`CheckpointBytesBenchmark`, in the tests of `core`, grows a table from nothing by appends of two files
to random partitions, through the commit loop and with the default triggers. It counts every stored
byte: parts, batch runs and manifests. Streams alone are the worst case, because the file lists of large
merges add more to the log than to the checkpoints.

| Checkpoint bytes / log bytes | 5 million files, 300 writers, 2 commits per object | 50 million, 3,000 writers, 18 per object |
|---|---|---|
| The table's whole life | 3.1 | 3.8 |
| The highest tenth of its growth | 4.8 | 4.1 |
| Then 50,000 objects of appends to 1% of the partitions | 2.4 | 4.1 |
| Then 50,000 objects of one commit each | 4.2 | 9.7 |
| Largest checkpoint (MB) | 50 | 61 |
| Final manifest (KB), and most parts that cover one key | 78, 10 | 769, 19 |

## Wide tables

```sh
experiments/statistics-layout/compare-main-job OLD_CHECKOUT DIRECTORY preload    # then 1, 2 and 3 instead of preload
```

This runs `testing/workloads/kobalt.json`, with 5 million files, on two servers whose JVMs are sized for 4 cores and 16 GB. They share 8 cores with the load generator and one
simulator node (`s3-standard`). The three variants ran side by side on a dedicated 32-core AMD EPYC machine, three times on rotating cores, and each cell gives the range.
The last two are commit `063edef`. The simulator of `667468c` was patched to the same timing model. Dashboards filter on one column, and merges read two.

| | `667468c`, 4 columns | 4 columns | 30 columns |
|---|---|---|---|
| Append p50 (ms) | 96 | 97 to 99 | 98 to 101 |
| Append p99 (ms) | 180 to 191 | 193 to 205 | 188 to 202 |
| The same, in PUT p99s | 1.25 to 1.35 | 1.33 to 1.42 | 1.27 to 1.44 |
| Linearizable plan of one partition, p99 (ms) | 76 to 78 | 79 to 81 | 79 to 81 |
| All plans, 2% of them lookups by statistics, p99 (ms) | 77 to 80 | 81 to 83 | 81 to 83 |
| Slowest plan (s) | 0.24 to 0.29 | 0.25 to 0.29 | 0.55 to 0.76 |
| Commit of a 50,000-file merge, p50 (s) | 0.49 to 0.58 | 0.51 | 0.62 to 0.76 |
| The same, slowest (s) | 0.74 to 0.85 | 0.60 to 0.74 | 1.17 to 1.23 |
| New process: plan; append (s) | 0.47 to 0.51; 0.58 to 0.65 | 0.64 to 0.71; 0.80 to 0.86 | 0.63 to 0.86; 0.69 to 0.99 |
| New process: load the index and iterate over all files (s) | 2.2 | 2.6 to 2.7 | 2.4 to 3.1 |
| A server's heap and direct buffers, per file (bytes) | 135 to 138 | 96 to 99 | 116 to 118 |
| Cores used by both servers | 0.98 to 1.05 | 1.12 to 1.22 | 1.28 to 1.42 |

No run broke a promise, and each committed all 40 merges and compactions that should commit. Cleanup deleted all garbage. Latencies exclude
the windows of injected faults; with one simulator node, its restart is an outage, which can fail a cleanup pass. The new process had all 8 cores.
A table of 200 columns has statistics on 32 by default. At commit `9c45bd9`, its p99 latencies, merges and memory were within 7% of those with 30 columns, and its slowest plan took twice as long.
The journal compares this layout with [a plain bound on the columns](../decisions/statistics-by-column.md), and explains [the remaining costs](../decisions/index-memory-and-merges.md).

[Iceberg readers](component-timings.md#iceberg-loads-at-5-million-files) has the cost of wide tables for the Iceberg catalog.

## Time and memory

`experiments/scale/run SIZE DIRECTORY` preloads a table through the commit loop and runs
`testing/workloads/scale-SIZE.json` for 100 s. The traffic is the same at each size: 300 writers, 2,000
dashboards, and two merges of 50,000 files. There is one server limited to 8 processors, and one
simulator node with the `s3-standard` profile. No run broke a promise or failed a call.

Each column is one run at idle priority on a shared 32-core host with a load average of 30 to 80, so
times that depend on the processor are high and noisy. The tables have four columns and format version 1. In another run, the p99 of appends and plans was
287 and 129 ms at 0.1x, 279 and 220 ms at 1x, and 210 and 69 ms at 10x, where iterating took 33 s. The index loads are three runs each.

| | 0.1x | 1x | 10x |
|---|---|---|---|
| Files | 500,000 | 5 million | 50 million |
| Log entries | 100,000 | 1 million | 10 million |
| Append, p50 / p99 (ms) | 97 / 166 | 96 / 172 | 111 / 323 |
| Linearizable plan of one partition, p50 / p99 (ms) | 37 / 69 | 40 / 76 | 50 / 267 |
| The two merges' commits (s) | 0.60, 0.76 | 0.78, 1.28 | 0.76, 1.20 |
| Server heap under load, per file (bytes) | 266 | 128 | 118 |
| Heap of a process with only the index (MB) | 68 | 560 | 5,469 |
| New process: load the whole index (s) | 0.9 | 1.7 to 4.2 | 6.2 to 14.4 |
| New process: iterate over all files (s) | 2.3 | 4.0 | 16.8 |
| Root manifest (KB) | 23 | 68 | 589 |
| Checkpoint bytes / log bytes during the run | 2.2 | 2.0 | 16.2 |

- A new process has no server. Its times exclude the JVM's start and include class loading, with the
  launcher's class data archive. [Cold start](#cold-start) has its plans and appends.
- At 0.1x, most of the server's heap is not the index.
- Log bytes include staged file lists. At 10x, the run also pays for merges that the preload left
  pending, with credit that the preload saved. The limit on checkpoint bytes holds over the life of a
  table, not for each interval.

Of a server's [bytes per file in the main job](#wide-tables), the part cache has an estimated 90. The rest is mostly direct buffers and cached
log objects. The log cache grows to an eighth of `--cache-size`, so the figure rises in a long run or at a higher commit rate.

## The index alone

`FileIndexBenchmark`, in the tests of `core`, takes a directory, a file count, a partition count and a
cache size in MiB. These are medians from one thread at 5 million files in 40,000 partitions, on two
cores and a local disk of the same loaded host.

| | 3 GiB heap, 2,000 MiB cache | 400 MiB heap, 128 MiB cache |
|---|---|---|
| One partition, 125 files | 35 µs | 8 ms |
| One partition that streams write | 83 µs | 51 µs |
| 30 partitions | 0.6 ms | 14 ms |
| One value of a statistics column, 500 files | 2.6 ms, and 2.2 s the first time | 1.1 s, and 4.2 s the first time |
| Check that 46,000 files are live | 27 ms | 21 ms |

## Retries of old batches

`experiments/scale/run-batch-history DIRECTORY` writes three tables to the simulator, and retries random
batches through the client and a server. It checks that each answer is the original version. One batch in
20 has a writer id of its own, a UUID, and the others belong to 300 streams. The logs are complete and the
product's checkpoint writer builds the batch runs, but the batches add no files and bypass the commit loop.

| | 1 million batches | 10 million | 78 million |
|---|---|---|---|
| Writer ids that are used once | 50,000 | 500,000 | 3.9 million |
| Most sequential GETs in 200 retries on a new server | 2 | 2 | 2 |
| GETs per retry of a stream's batch, mean / most | 1.8 / 9 | 4.4 / 14 | 6.8 / 23 |
| Retry of a stream's batch, p50 / p99 (ms) | 12 / 120 | 45 / 145 | 57 / 139 |
| Retry of a one-use writer's batch, p50 / p99 (ms) | 7 / 80 | 37 / 105 | 58 / 128 |
| Server heap after 2 retries (MB) | 16 | 18 | 19 |
| Server heap after 1,000 retries, of 128 MiB (MB) | 21 | 46 | 63 |

- A server that has not opened the table first needs 3 more sequential GETs, at each size.
- The heap grows only by cached blocks of the batch runs, up to the cache's limit.
- Times are from the `s3-standard` profile, with all processes on two cores. A hedged GET counts once.

## Cold start

A new process with no server opens a table and plans one partition in four rounds of requests, or appends in six, at any size.
`experiments/scale/run-cold-start` times both, from before the storage client is created. `run` calls it, and so does
`run-long-log DIRECTORY`, whose 5 million files are in a million log objects of one commit each.

Each cell is the median and range of alternating runs, in seconds, on `s3-standard`. Most of the time is processor time for loading classes, and both machines were slow and noisy,
so compare the cells of one column.

| | Plan, 5 million files | Append | Plan, 50,000 files | Append |
|---|---|---|---|---|
| With the launcher's class data archive | 1.14 (0.83 to 1.28) | 1.35 (1.11 to 1.39) | 0.88 (0.78 to 1.40) | 1.05 (0.88 to 1.66) |
| Without it | 2.07 (1.39 to 2.33) | 2.31 (1.89 to 2.81) | 1.90 (1.56 to 2.02) | 1.92 (1.78 to 2.59) |
| Release `667468c`, with its archive | 1.56 (1.15 to 1.74) | 1.58 (1.21 to 1.97) | 0.77 (0.74 to 0.91) | 0.87 (0.78 to 0.97) |
| Iceberg, without an archive | 1.29 (one run) | 1.72 (one run) | 1.90 (1.82 to 2.06) | 2.05 (1.81 to 2.19) |

- The large table had seven runs on a four-core machine, and the small one nine runs on three cores of a busy host. Iceberg used the AWS SDK's S3 client on the small table, and
  the release's faster client on the large one.
- An application can make its own archive: run it once with `-XX:ArchiveClassesAtExit=FILE`, and then with `-XX:SharedArchiveFile=FILE`.
- Writers copy every 16 log objects into [a pack](../../docs/format/protocol.md#reading), at one more PUT. Without the packs, an open takes one more round.
- [The journal](../decisions/cold-start.md) has the timeline and each change's gain.
