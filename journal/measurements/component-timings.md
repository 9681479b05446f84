# Timings of single components

These figures were measured while each component was built, at different commits, before release 0.2.0. [The performance page](earlier-performance.md) has the current figures of the whole system.

## Writing data files

These ranges are from three runs on three cores of a shared machine, with a load average of 60 to 120 and a local warehouse.
`experiments/parquet/run JobTimings INSTALLATION` measures all but the first line, on rows of six columns. [earlier-performance.md](earlier-performance.md#writing-rows) has small appends.

| Job | Elapsed | Processor time |
|---|---|---|
| `tablelog append` of 5 million CSV rows (288 MB), start-up included | 6.1 to 7.8 s | 13.5 to 15.3 s |
| `appendRows` of 4 million rows, in 16 calls | 4.4 to 5.6 s | 5.3 to 6.7 s |

The CSV append also completes with a heap of 128 MB.

## Row jobs

All figures are from a 32-core machine shared with other work (load average 50 to 110), so ratios
are more reliable than times. [journal/decisions/row-engine.md](../decisions/row-engine.md) has the ranges.

`experiments/row-jobs/run RowJobTimings ROW_COUNT 8` alternates each job with the plain DuckDB
statement that gives the same rows, and checks the rows. These are medians of three runs in one
process, with 8 threads and a local warehouse. Plain DuckDB neither syncs its files nor commits.

| Job | 10,000 rows, ms | DuckDB | 100 million rows, s | DuckDB |
|---|---|---|---|---|
| append Parquet | 73 | 11 | 9.8 | 7.2 |
| append Parquet, 100 partitions | 410 | 129 | 21.7 | 15.8 |
| query, full aggregate | 26 | 4 | 0.48 | 0.30 |
| query, one key | 42 | 4 | 0.06 | 0.02 |

[Data files](#writing-data-files) has the times of appending CSV and Java rows, and of compaction.

On three rows, `./tablelog` takes 0.8 to 1.6 s for each of these commands, start-up included.

`experiments/row-jobs/run ConcurrentJobs compact 300` and `import 20000` use a local
cluster of three storage nodes and one server, with the `s3-standard` profile. The 300 streams each
append every 10 s; none of their appends failed.

| Scenario | Job | Appends |
|---|---|---|
| Compact 1,000 unevenly used partitions, with 20 s between passes | 1.8 to 6.5 s a pass; 1,092 files remain of 4,349 | p50 0.25 s, p99 0.8 s |
| Import 20,000 files | 1,700 to 2,900 files/s | |

## Row changes

`experiments/merge-interfaces/run` times one merge through each interface, on a local table of 250 million rows (3 columns, 40 files, 1.1 GB), and checks each result. Every source row updates a row, and bounds prune nothing.
These are single runs in seconds, on an idle machine with 8 cores. Spark and the Java API had a 16 GB heap and one merge to warm up, and the command's times include its start.

| Changed rows | Spark `MERGE` | `CALL merge` | Java API | Command |
|---|---|---|---|---|
| 1,000 | 1.8 | 2.3 | 1.6 | 2.9 |
| 100,000 | 2.6 | 3.1 | 1.8 | 3.4 |
| 10 million | 13.6 | 13.2 | 6.2 | 8.2 |
| 100 million | 61 | 106 | 53 | 56 |
| 100,000, copy-on-write | 7.5 | 9.0 | 6.7 | 8.8 |

`CALL merge` also sorts its source to refuse repeated keys, so prefer `MERGE` for a very large one.

The other runs used four cores of a 32-core machine that other work saturated, so ratios are more reliable than times.

`experiments/row-changes/run HOME DIRECTORY 10000000 true 1` times an unpacked archive on a local table of 10 million rows (7 columns, 160 files,
224 MB), and checks each result. Pass `false` for copy-on-write. Bounds prune no file, and a merge of 1% updates 100,000 rows and inserts 10,000.
The table has the median and the range of three alternating runs, in seconds. Java times are those of a statement's second execution in its process,
and command times include start-up. The limit is a scan of the key columns, which takes plain DuckDB about 0.12 s.

| Statement | Java API | Previous release | Command | Previous release | MB written | Previous release |
|---|---|---|---|---|---|---|
| delete one user | 0.7 (0.5 to 0.8) | 0.9 (0.8 to 1.5) | 2.8 (2.5 to 4.0) | 3.5 (3.4 to 5.0) | under 0.1 | 16 |
| upsert 1,000 in one partition | 0.2 (0.1 to 0.2) | 0.8 (0.5 to 0.9) | 2.6 (2.3 to 3.7) | 3.1 (2.5 to 3.7) | under 0.1 | 11 |
| upsert 1,000 scattered | 1.0 (0.7 to 1.0) | 8.5 (7.3 to 9.5) | 4.3 (3.1 to 5.3) | 12.4 (11.8 to 12.7) | 0.2 | 225 |
| merge 1% | 1.3 (0.9 to 1.4) | 12.1 (8.2 to 13.4) | 5.9 (5.3 to 8.1) | 13.5 (9.7 to 15.3) | 3.1 | 226 |
| merge 10% | 3.1 (2.5 to 3.4) | 11.5 (8.2 to 15.2) | 8.8 (7.6 to 14.0) | 15.4 (12.1 to 17.8) | 28 | 228 |
| merge 40% | 6.4 (4.9 to 11.4) | 11.7 (8.8 to 12.3) | 14.0 (11.8 to 24.9) | 16.3 (13.5 to 16.5) | 106 | 235 |
| delete one user, copy-on-write | 0.9 (0.8 to 1.0) | 0.9 (0.8 to 1.5) | 4.2 (3.7 to 4.2) | 3.5 (3.4 to 5.0) | 16 | 16 |
| merge 1%, copy-on-write | 4.3 (3.7 to 4.5) | 12.1 (8.2 to 13.4) | 9.6 (9.1 to 12.2) | 13.5 (9.7 to 15.3) | 238 | 226 |
| merge 10%, copy-on-write | 5.0 (4.5 to 6.6) | 11.5 (8.2 to 15.2) | 11.9 (10.3 to 16.0) | 15.4 (12.1 to 17.8) | 241 | 228 |

`experiments/row-jobs/run ConcurrentJobs merge 300` merges 200,000 keys into 2 million rows with default settings, while 300 streams
append those keys 30 times a second, and checks the result. The key does not include the partition column. In these six runs the client, one server and three
storage nodes with the `s3-standard` profile shared four cores.

| Run | Merge | Rounds | Last round | Slowest append |
|---|---|---|---|---|
| The first, with all processes cold | 14.5 s | 7 | 0.27 s | 1.2 s |
| The other five | 1.5 to 2.5 s | 2 | 0.20 to 0.40 s | 0.53 to 0.82 s |

`ConcurrentJobs merges 5` starts five of those merges at once, and adds compaction and a small merge of the same keys every 2 s. In one run they committed after
28 to 51 s. Small merges took up to 9 s, and appends 0.32 s at the median and 1.9 s at most.

## Holds

The [engine benchmark](../../docs/benchmarks.md) times holds on real machines, and a server exports their durations as `tablelog_hold_duration_seconds`. A hold is timed from its grant to the acknowledgement of the holder's commit.

These times are simulated, with the latencies of S3 Standard, two servers, 10 ms of computation in each round, and 30 conflicting appends a second, whose p99 is otherwise 185 ms.
In release 0.2.1, `testing/verification/run-holds.sh 1 2 30 N` prints them for a last round that writes N objects. Appends to other partitions kept a p99 of 180 to 191 ms.

| Objects written | Statements at once | Median hold | Conflicting appends, p99 | Slowest append |
|---|---|---|---|---|
| 0 | 1 | 117 ms | 200 ms | 366 ms |
| | 20 | 110 ms | 225 ms | 305 ms |
| 1 | 1 | 164 ms | 211 ms | 380 ms |
| | 20 | 164 ms | 269 ms | 427 ms |
| 7 | 1 | 190 ms | 227 ms | 447 ms |
| | 20 | 181 ms | 295 ms | 394 ms |

## A long merge

```sh
testing/engine-bench/run --long-merge --rows 50000000 --days 50000 --seconds 3000
```

This runs one `MERGE INTO` of 1.25 million rows that changes each of 50,000 Parquet files, beside 30 appends a second and default maintenance. It needs 8 cores, 32 GB of memory, 20 GB of disk and an hour.
The files are small, so a function in the statement sleeps for each matched row during the first 40 minutes. All executor processes are killed three times, for which `spark.task.maxFailures` is raised to 10, and the driver is paused for 20 minutes.
A second application runs the same batch during the pause, and a third after the commit.

In one run at `94b8e3a6`, the merge committed after 46 minutes and 83,065 appends. Both reruns returned its version,
and the 68 million rows equalled a serial execution. All 90,000 appends committed, in 170 ms at the median, 291 ms at p99 and 0.8 s at most, on 8 shared cores.
A commit of this size holds conflicting appends for [about 0.5 s](long-merge.md).

## Spark beside Delta and Iceberg

`experiments/connectors/compare_peers.py DIRECTORY batch --threads 4` runs Delta 4.4.1 (S3A),
Iceberg 1.12.0 (S3FileIO, with a local SQLite catalog that has no latency) and Tablelog (one server)
in turn, in one pyspark 4.1.2 application. The store is a three-node simulator with the `s3-standard`
profile. Both peers cache their metadata and may read a version that is 30 s old. Tablelog reads the head by
default, so its second column gives it the same bound.

The table has 20 million rows in 20 partitions. All processes shared 4 cores of a 32-core AMD EPYC with a
load average of 30 to 180, so ranges are wide and only ratios are meaningful. Cells are milliseconds, as
median and range, after a warm-up round. Each repeat uses another partition and key, and query results are
compared. The last column counts the repeats in which each Tablelog column was faster than both peers.
[spark-peers.json](../../docs/results/spark-peers.json) has every run.

| Operation | Tablelog | With `max-staleness=30s` | Iceberg | Delta | Fastest in |
|---|---|---|---|---|---|
| Full scan | 4,630 (2,621 to 6,352) | 4,109 (2,439 to 6,330) | 5,230 (3,336 to 7,507) | 5,839 (3,361 to 7,353) | 8, 9 of 9 |
| One column, grouped | 954 (667 to 1,171) | 946 (625 to 1,113) | 1,647 (1,447 to 2,281) | 1,894 (1,495 to 2,942) | 9, 9 of 9 |
| One partition | 622 (494 to 1,086) | 685 (352 to 992) | 1,068 (616 to 1,335) | 1,574 (861 to 1,912) | 9, 9 of 9 |
| One partition, one column | 297 (232 to 407) | 278 (167 to 436) | 404 (275 to 475) | 521 (420 to 690) | 8, 9 of 9 |
| One partition, one tag | 577 (421 to 764) | 523 (316 to 619) | 677 (365 to 1,014) | 1,000 (689 to 1,751) | 6, 9 of 9 |
| One key | 228 (187 to 320) | 183 (111 to 271) | 420 (311 to 555) | 678 (385 to 972) | 9, 9 of 9 |
| 50,000 consecutive keys | 274 (180 to 473) | 205 (168 to 373) | 427 (288 to 602) | 655 (444 to 1,381) | 9, 9 of 9 |
| `LIMIT 10` | 264 (177 to 727) | 198 (163 to 242) | 307 (249 to 422) | 709 (488 to 771) | 7, 9 of 9 |
| 100 files of 1,000 rows | 417 (315 to 715) | 364 (244 to 605) | 1,486 (1,108 to 2,603) | 5,473 (4,478 to 5,937) | 9, 9 of 9 |
| One of those files | 234 (164 to 329) | 174 (95 to 326) | 210 (122 to 435) | 473 (309 to 716) | 2, 6 of 9 |
| `count(*)` | 155 (106 to 243) | 91 (30 to 127) | 126 (57 to 250) | 247 (102 to 581) | 3, 9 of 9 |
| `count(*)` of a partition | 160 (80 to 305) | 70 (43 to 137) | 108 (58 to 320) | 438 (310 to 713) | 2, 9 of 9 |
| `max(id)` | 583 (431 to 866) | 628 (360 to 923) | 110 (68 to 217) | 455 (219 to 705) | 0, 0 of 9 |
| Append 20 million rows | 15,892 (12,435 to 19,596) |  | 15,790 (13,605 to 17,355) | 23,931 (19,993 to 24,291) | 1 of 3 |
| Append 1,000 rows | 340 (259 to 454) |  | 564 (545 to 764) | 4,957 (4,409 to 5,218) | 3 of 3 |

Reading the head takes two storage round trips, so by default the three shortest queries are slower than
Iceberg's. Iceberg answers `max` from its statistics; Tablelog's bounds may be inexact, so it reads the column.
The large append is no faster than Iceberg's. The two counts were measured without the small job that now adds up
their result. That job costs 13 to 33 ms on a local warehouse, so Iceberg may also be faster than the second column.

Row changes are compared in the [engine benchmark](engine-benchmark-runs.md#single-statements), where all three formats use deletion vectors.
With 10 million rows on the store, a merge of 1% of the keys takes 1.9 s (Iceberg: 12.0 s), an upsert of 1,000 rows takes 0.75 s (7.0 s),
and a delete of one user takes 0.66 s (1.4 s).

For contention, `compare_peers.py DIRECTORY streams` ran with 8 task threads on that machine, at a load
average of 60 to 130, and without the peers' staleness limit and manifest cache.
8 streams append micro-batches of 1,000 rows to one table without pause, for 20 s, in 3
runs. Latency is Spark's `addBatch`: writing the file and committing it. The streams share a process, so
Delta needs no external lock, and direct mode groups their commits as a server does.

| | Micro-batches per second | Median latency, ms | Maximum latency, ms |
|---|---|---|---|
| Tablelog, one server | 19.6 (17.2 to 22.5) | 210 (198 to 236) | 491 |
| Tablelog, direct mode | 21.0 (20.6 to 22.3) | 200 (198 to 202) | 362 |
| Iceberg | 2.65 (2.60 to 2.75) | 1,102 (874 to 1,470) | 15,809 |
| Delta | 0.75 (0.65 to 0.75) | 10,158 (9,344 to 10,365) | 16,207 |

## Iceberg loads at 5 million files

```sh
testing/interop/measure_export.py ARCHIVE OUTPUT 30     # an unpacked release, and the number of columns
```

The table takes 30 appends and 200 native plans a second, on the simulator's `s3-standard` profile. The standby also gets 200 loads a second, and 10 loads with a server plan from Iceberg's Java client.
One pyiceberg process loads the table and plans from manifests without a pause. Each plan is of one streamed partition. The files of 54 minutes are appended within 30 s, and are not compacted.

All processes share one virtual machine with 8 AMD EPYC cores, and the servers have default settings. The two releases ran alternately. Cells are milliseconds, with the range over the runs.

| | Target | 4 columns, 2 runs | The same on a busy host, 2 runs | 30 columns, 2 runs | 200 columns and 1 million files | `667468c`, 4 columns, 3 runs |
|---|---|---|---|---|---|---|
| pyiceberg p50, at first | 400 | 362 to 456 | 365 to 404 | 374 to 515 | 356 | 1,206 to 1,422 |
| The same after 54 minutes | 400 | 403 to 419 | 534 to 570 | 405 to 441 | 488 | 11,695 to 12,360 |
| Most manifests in such a plan | 3 | 3 | 3 | 3 | 3 | 78 |
| Load and server plan p50, at first | 150 | 118 to 126 | 108 to 139 | 117 to 127 | 123 | 174 to 202 |
| The same after 54 minutes | 150 | 121 to 122 | 151 to 152 | 116 to 121 | 147 | 182 to 193 |
| Load p99 at 2,000 a second | | 208 to 323 | 355 to 3,144 | 222 to 225 | 344 | 307 to 359 |
| Slowest load, merge of 50,000 files | 3,000 | 1,493 to over 2,240 | over 2,247 | 1,593 to 1,602 | over 2,172 | 1,396 to 1,964 |
| Slowest load, 200 scattered removals | 3,000 | 1,293 to 1,350 | 1,606 to 2,171 | 789 to 1,398 | 3,103 | 14,716 to 15,235 |
| Slowest load after a restart | 3,000 | 1,167 to 3,424 | 6,234 to 6,382 | 1,415 to 2,240 | 700 | 16,467 to 19,145 |
| The table's first load | | 10,550 to 14,930 | 17,460 to 22,010 | 13,260 to 14,950 | 5,620 | 15,350 to 19,830 |

The build in these runs stopped waiting for a large commit after 2 s, so "over" marks a lower bound. With the present default, the slowest loads after three such merges in one run took **1,009, 1,012 and 1,208 ms**.
That build also read the log object by object after a restart. Reading packs [cut the median of that row by 40%](../decisions/shared-export.md#the-first-loads-after-a-restart) on three cores, where some restarts still miss the target.
The merges replace files and have no deletion vectors. The manifest counts leave out one run at each of 4 and 30 columns, whose build split large partitions sooner and read up to 5.

Only the slower run on the busy host had failed loads: 132 of 31,294, at 2,000 a second. In one pair of runs, append p50 and p99 were 103 and 204 ms, against 95 and 167 with `667468c`.
[The journal](../decisions/shared-export.md#what-is-left) explains the misses.
