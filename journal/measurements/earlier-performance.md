# Performance of the first two releases

[The manual](../../docs/performance.md) has the current figures.

Every figure comes from [`tablelog bench`](../../docs/reference/workloads.md) on the simulator's `s3-standard` profile, with open-loop load; none is from Amazon
S3. Unless stated otherwise, the table has 5 million files and 1 million log entries, and the load generator, three storage nodes and two
servers share one AMD EPYC virtual machine with Java 17. Times are milliseconds unless they have a unit; `a / b` is p50 / p99. No Tablelog run
that reached its history check broke a promise. [scale.md](../../docs/reference/scale.md) has larger tables, and [cluster-runs.md](cluster-runs.md) has more machines.
The [engine benchmark](../../docs/benchmarks.md) measures real rows through Spark, Flink and the Java API.

## Targets

"Tablelog" is commit `58a0321` where `kobalt.json` or `kobalt-10x.json` gives the figure, unless it links to [wide tables](scale-runs.md#wide-tables). Those workloads have 30 columns, but the other figures on this page were measured with 4. "Baseline" is the tag `baseline`, whose p99 in that workload is mostly
its slower simulator. "Best peer" is [Iceberg](#peers).

| Figure | Target | Tablelog | Baseline | Best peer | Limit | Met |
|---|---|---|---|---|---|---|
| Append p50, in PUT p50s | 1.7 | 1.5 | 1.64 to 1.66 | 82% unfinished | 1 | yes |
| Append p99, in PUT p99s | 1.4 | [1.30 and 1.44, on separate machines](cluster-runs.md#overload-and-recovery) | 1.4 to 2.1 | infinite | 1 | one run of two |
| The same at ten times the load | 1.7 / 1.6 | 1.62 / 1.67, 1.59 / 1.18 and 1.65 / 1.40 | did not finish | not run: overloaded at a tenth of it | 1 | [two runs of three](#ten-times-the-load); one with cleanup keeping up |
| Append p99 with aligned writers | 1.6 | [300 writers: 1.2; 3,000: 3.0](cluster-runs.md#overload-and-recovery) | 1.3 to 1.7; 2.4 to 3.0 | one burst of 300: p50 60 s, 32% unfinished | 1 | 300 writers: yes; 3,000: no |
| Recovery of appends after all servers restart, at 2,000 commits/s; at 30 | 10 s; 3 s | [6.0 to 13.7 s; 6.9 s](cluster-runs.md#overload-and-recovery) | not measured | no server | 4.5 s; 1.5 s | two runs of three; no |
| Slowest append, server killed or paused | 1 s | killed: 0.2 to 0.3 s, and 0.5 s at ten times the load; paused: 0.4 to 0.5 s | 0.2 to 0.5 s; 0.4 to 0.5 s | no server | detection, a GET and a PUT | yes, [unless the host is saturated](#faults) |
| Slowest append, storage node killed or paused | 1 s | 0.2 to 0.3 s | 0.2 to 0.5 s | the drivers inject no faults | the same | yes |
| Linearizable plan p99, in GET p99s | 1.5 | 0.57 to 0.64; 0.62 to 0.94 at ten times the load; 0.44 to 0.68 at 20,000 dashboards alone | 0.9 to 1.6; 0.63 to 0.68 at 20,000 dashboards alone | 0.9 to 1.6 without writers, at up to 160/s | a hedged GET | yes |
| Plan p99 with staleness of 1 s | 5 | 1.8 to 4.7 at 10,000/s; 2.8 to 3.3 with 8 cores for the server alone | 3.8 to 4.2 | the drivers read only the head | memory | yes, [with dedicated cores and pre-touched heaps](#plans) |
| Iceberg client, load and plan: from manifests; on the server | 400 ms; 150 ms | [362 to 570; 108 to 152](component-timings.md#iceberg-loads-at-5-million-files) | not measured | not measured | a probe and a PUT, then two rounds of reads | on the server; narrowly missed from manifests |
| Slowest Iceberg load: after a merge; after a restart | 3 s | [1.0 to 1.2 s; 1.2 to 3.4 s, and 6.4 s on a busy host](component-timings.md#iceberg-loads-at-5-million-files) | not measured | no server | the changed manifests | after a merge; after a restart in three runs of six |
| Plans/s on one 8-core server | 50,000 | [50,000 at p99 151 and 162; 42,700 in a third run](#plans) | 10,000 at p99 70 to 73; no higher rate tried | no server; [160 or more](#peers) in one process | an estimated 400,000 | in two runs of three |
| Plans/s of eight servers, over those of one | 7 | [6.3, 6.6 and 7.0](#plans) | not measured | no server | 8 | no: the best run's history was not checked |
| Plan p99 of partitions with 13,000 files, in GET p99s | 1 | [0.64 to 0.79](#plans) | not measured | not measured | a hedged GET | yes |
| Commits/s with p99 under 500 | 50,000 | [about 20,000; 28,000 when overloaded](cluster-runs.md#overload-and-recovery), on a separate 8-core machine | 10,000 at p99 239 to 266; no higher rate tried | 5.2 to 5.3 when overloaded | 85,000 | no |
| Commit of a 50,000-file merge | 1 s | [p50 0.5 s and slowest 0.6 to 0.7 s; with 30 columns, 0.6 to 0.8 s and 1.2 s](scale-runs.md#wide-tables); slowest 1.5 to 2.6 s at ten times the load | 0.6 s; 0.7 to 0.8 s | the drivers run no merges | two PUTs and a GET | with four columns; not with 30, or at ten times the load |
| Append p99 while merges commit | +25% | +6%, +7% and +40%; +46%, +11% and +15% at ten times the load | 204 to 217 ms | the same | no rise | two runs of three, at either load |
| New process: plan; append | faster than Iceberg | [1.14 s; 1.35 s](scale-runs.md#cold-start) on a slow machine | not measured there | 1.29 s; 1.72 s there | five round trips | only with the class data archive |
| Cleanup of a million files under S3's request limits (`throttled-cleanup.json`) | 70% of the limit; append p99 +10% | 78% and 80% with three storage nodes, and 80% and 82% with one; p99 199 to 214, against 220 or more before it | not measured | not measured | 3,500 keys/s | [yes](../decisions/throttling.md) |
| New process: whole index | 3 s | [2.6 to 2.7 s; 2.4 to 3.1 s with 30 columns](scale-runs.md#wide-tables) | 4.3 to 6.5 s | 9.8 to 11.3 s | the download | in five runs of six |
| Server bytes per file | 100 | [96 to 99; 116 to 118 with 30 columns](scale-runs.md#wide-tables), and more as the log cache fills | 157 to 159 | no server | 68 for the index with one column | with four columns; not with 30 |
| Append p99, plan p99 and bytes per file with 30 or 200 columns, over those with 4 | 1.5 | [at most 1.25](scale-runs.md#wide-tables) | not measured | not measured | the columns that are used | yes |
| Checkpoint bytes / log bytes | 10 | [3.1; 3.8 at ten times the size](scale-runs.md#bytes-written) | 3.1 | not measured | the change itself | over a table's life |
| Retry of an old batch | 4 GETs | [2 at 78 million batches](scale-runs.md#retries-of-old-batches); p50 42 to 43 ms at 1 million | 39 to 63 ms | not supported | a GET | yes |
| Log writes per commit at 30/s; 300/s | 0.6; 0.1 | 0.57; 0.05 to 0.06 | 0.49 to 0.50; 0.05 | 46 to 47 PUTs at 30/s | none: larger groups trade latency for writes | yes |
| Garbage deleted within 30 s | all | all; 75%, 100% and 96% at ten times the load | 45 to 51% | the drivers run no cleanup | all | yes; at ten times the load, in one run of three |

Log writes count conditional PUTs; [log packs](../../docs/format/protocol.md#reading) add one plain PUT for every 16 objects. The requests of a cleanup
pass are in [cleanup.md](../../docs/reference/cleanup.md#a-pass). [The journal](../decisions/load-generator.md#remaining-bottlenecks)
lists the remaining bottlenecks.

## The main job

```sh
TABLELOG_JAVA_OPTS="-Xms8g -Xmx8g -XX:+AlwaysPreTouch" ./tablelog bench testing/workloads/kobalt.json --report report.json --preload saved \
  --server-jvm-option={-Xms6g,-Xmx6g,-XX:+AlwaysPreTouch,-XX:+UseTransparentHugePages,-XX:ActiveProcessorCount=8}
```

Each run has a dedicated 32-core machine, and uses about 3 cores on average. The baseline's runs alternated with those of an earlier commit,
[`4fee845`](../decisions/load-generator.md#runs-of-kobaltjson-at-earlier-commits), and not with these. No run failed an append. Each committed all 40 merges
and compactions that should commit, and refused the merge that reads hot partitions.

| Commit | Append | PUT | Plan | GET p99 | Merge p50 / max | Append p99 during merges | Slowest append, server killed | Deleted |
|---|---|---|---|---|---|---|---|---|
| `58a0321` | 93 / 173 | 62 / 145 | 36 / 76 | 122 | 452 / 724 | 184 | 170 | 100% |
| | 94 / 169 | 62 / 150 | 37 / 75 | 117 | 507 / 804 | 181 | 217 | 100% |
| | 94 / 167 | 62 / 145 | 36 / 74 | 129 | 515 / 715 | 234 | 180 | 100% |
| Baseline | 106 / 2,316 | 64 / 1,633 | 38 / 1,191 | 1,329 | 574 / 692 | 206 | 285 | 51% |
| | 106 / 3,574 | 64 / 1,720 | 38 / 1,924 | 1,201 | 591 / 823 | 204 | 218 | 46% |
| | 107 / 3,521 | 65 / 1,663 | 38 / 1,692 | 1,287 | 610 / 816 | 217 | 464 | 45% |

A writer reads a slow PUT's key back. The simulator applies a write after a third of its latency, which favours that read, so the ratio to a
PUT may be higher on Amazon S3.

### The cost of the correctness fixes

Each table compares `9b1592aa`, before the fixes, with a later commit. The commits alternated on one 32-core virtual machine that ran nothing else,
with three runs each and no warm-up run. Every run is listed, in order for each commit. Fixes after `5519d171` are not measured.

The first table is the command above, with 30 columns. Each run committed all 9,000 appends and all 40 merges and compactions that should commit,
and none broke a promise. Each commit's first run also created the preload.

| Commit | Append p50 / p99 | Plan p50 / p99 | Merge p50 / max | Compaction p50 / max | First plan of a new process | First append | Whole index | Server cores |
|---|---|---|---|---|---|---|---|---|
| `9b1592aa` | 100 / 193 | 39 / 84 | 588 / 725 | 177 / 215 | 1,401 | 1,057 | 7,143 | 1.46 |
| | 99 / 185 | 37 / 79 | 570 / 761 | 160 / 225 | 771 | 846 | 3,511 | 1.32 |
| | 99 / 195 | 39 / 87 | 638 / 818 | 162 / 335 | 933 | 1,090 | 4,171 | 1.71 |
| `0d878724` | 99 / 188 | 38 / 80 | 545 / 654 | 166 / 174 | 866 | 1,138 | 4,650 | 1.33 |
| | 98 / 183 | 37 / 79 | 574 / 797 | 139 / 157 | 827 | 973 | 3,904 | 1.30 |
| | 105 / 297 | 40 / 144 | 643 / 1,223 | 161 / 453 | 1,287 | 1,585 | 6,486 | 1.57 |

The last run is clearly worse, and its slowest plan took 2.1 s. Its virtual CPUs waited 789 s in total for the host, against 1 to 202 s in the other
runs, so host contention is the likely cause. A new process's first append may be slower: it is the table's only figure whose median is above the range
of `9b1592aa`. It was also slower in an earlier series, at 1,133 to 1,338 for `07af6cda` against 837 to 1,252.

The second table is a short run of the [engine benchmark](../../docs/benchmarks.md#the-scenario). Every run was valid, and no call failed: each had 2,673
timed appends, 9 large merges, 9 `foreachBatch` merges, 4 deletes and 1,800 plans.

```sh
testing/engine-bench/run --rows 5000000 --days 10 --seconds 90 --threads 3 --plans-per-second 20 --merge-interval 30
```

| Commit | Append p50 / p99 / max | Large merge p50 / max (s) | `foreachBatch` merge p50 / max (s) | Delete p50 / max (s) | Plan p50 / p99 | Peak file count |
|---|---|---|---|---|---|---|
| `9b1592aa` | 192 / 493 / 1,222 | 6.0 / 10.4 | 3.0 / 7.1 | 2.5 / 3.8 | 138 / 816 | 682 |
| | 191 / 484 / 1,080 | 5.6 / 7.9 | 2.2 / 5.1 | 1.7 / 4.1 | 136 / 576 | 624 |
| | 189 / 435 / 966 | 5.3 / 9.9 | 2.4 / 3.6 | 2.0 / 3.3 | 133 / 609 | 637 |
| `5519d171` | 190 / 420 / 1,018 | 5.5 / 8.5 | 2.4 / 4.2 | 1.9 / 3.7 | 141 / 762 | 572 |
| | 190 / 401 / 1,133 | 5.9 / 9.5 | 2.5 / 3.3 | 2.0 / 3.7 | 136 / 777 | 617 |
| | 191 / 428 / 1,363 | 5.8 / 9.3 | 2.2 / 5.0 | 2.1 / 3.4 | 141 / 784 | 603 |

In this table, only the plans' p50 has a median above the range of `9b1592aa`, by 3 ms.

## Ten times the load

```sh
TABLELOG_JAVA_OPTS="-Xms20g -Xmx20g -XX:+AlwaysPreTouch" \
  ./tablelog bench testing/workloads/kobalt-10x.json --preload saved --storage-nodes 1 --no-cold-start \
  --server-jvm-option={-Xms23g,-Xmx23g,-XX:+AlwaysPreTouch,-XX:+UseShenandoahGC}
```

Three runs of `58a0321` on a dedicated 32-core machine; they need about 72 GB of memory and 30 GB of disk. There is one storage node, so its
restart is a 15 s outage, which fails one cleanup pass. Each run committed all 90,000 appends and all 400 merges and compactions that should commit.

| Append | PUT | Plan | GET p99 | Merge p50 / max | Append p99 during merges | Slowest append, server killed | Deleted | Cores used |
|---|---|---|---|---|---|---|---|---|
| 105 / 278 | 65 / 166 | 43 / 132 | 140 | 809 / 2,590 | 406 | 452 | 75% | 11.9 |
| 100 / 174 | 63 / 148 | 40 / 73 | 119 | 552 / 1,017 | 192 | 446 | 100% | 10.1 |
| 104 / 202 | 63 / 144 | 42 / 83 | 127 | 675 / 1,479 | 233 | 461 | 96% | 11.1 |

The merge column excludes the 84 merges in the window of the server's restart; with them, the slowest took 2.6, 1.5 and 1.7 s. Ten million
files become garbage at once, a minute before the end, and "Deleted" is the share gone by then. Only the second run deleted them all, so it
alone has cleanup keeping up. The baseline gave no report in its one run, on 20 cores: its plans exceeded their 120 s timeout.
[The journal](ten-times-load.md) has the remaining bottlenecks, and runs with G1 and with fewer cores.

## Latency against load

Unless they name another commit, the runs from here on are of `b2143c6`, on a dedicated 32-core machine. Three or four run at the same time
on disjoint cores, and share the disk. All processes of a run share its cores. The generator has a pre-touched heap of 8 GB, and each server
one of 6 GB. Where the baseline is given, the two commits alternate. [The journal](workload-runs.md) has the schedule and earlier runs.
The rows of `58a0321` are single runs on 12 cores of a shared host.

```sh
taskset -c 0-9 experiments/workloads/run reports commit-peak failover plan-peak:stale peers:iceberg
experiments/workloads/summarize.py reports
```

![Latency against load](plots/latency-by-load.png)

The plot has one run of each ladder; `journal/measurements/plots/plot_log_runs.py` draws it. Each step includes its clients' start. The
server's runs have one storage node and one server, which is sized for 8 processors. On 16 cores, the heaps are 20 and 12 GB.

| Workload | Commits/s | Append, each run |
|---|---|---|
| `commit-peak.json`, 10 cores, of which the server uses 1.5 to 1.6 | 10,000 | 129 / 238; 121 / 222; 130 / 240 |
| The same, `58a0321` | 10,000 | 117 / 211 |
| The same, baseline | 10,000 | 133 / 266; 132 / 239; 136 / 266 |
| `commit-ladder.json`, 16 cores | 20,000 | 168 / 324 |
| `commit-ceiling.json`, 16 cores | 20,000 | 157 / 427; 159 / 280 |
| | 30,000 | 228 / 1,061; 227 / 679 |
| | 40,000 | 1,087 / 1,934; 785 / 1,490 |
| | 60,000, of which 38,000 to 40,000 finish each second | 4,515 / 6,827; 4,719 / 7,189 |

### Without a server

On separate machines, the 300 writers of `direct-writers.json` commit 30 times a second at 571 / 1,259, and the store gets about 2,300 requests a second.
These figures for the commit call are in virtual time, with the latencies of `s3-standard`:

| Load | Arguments of `testing/verification/run-direct.sh` | Commit |
|---|---|---|
| One writer | `1 1 1000 1000 0` | 70 / 97 |
| Eight writers, 16 commits/s | `1 8 500 500 0` | 364 / 884 |
| 300 writers, 30 commits/s | `1 300 10000 10000 0` | 504 / 977 |
| 300 writers at one instant, every 10 s | `1 300 10000 0 0` | 1,517 / 2,852 |
| Eight writers beside a server at 300 commits/s | `1 8 2000 2000 300` | 430 / 751, and 100 / 196 through the server |

## Plans

These runs are of commit `063edef`, on a dedicated 32-core machine with one storage node. [The journal](../decisions/repeated-plans.md) has the rooflines and the profiles.

In `large-partitions.json`, one process commits 30 batches a second and makes 200 plans a second of partitions with 13,000 files. It also makes 50 small plans a second of another table.
It shares 8 cores with two servers and the simulator. The commits alternated, with the same timing model.

| p99 in each run | `667468c` | `063edef`, with [repeated plans](../../docs/reference/scale.md#repeated-plans) |
|---|---|---|
| Large plans | 1,266; 116; 87 | 83; 81; 77 |
| Small plans | 582; 102; 88 | 86; 86; 88 |
| Appends | 669; 208; 195 | 167; 188; 183 |
| Cores used by both servers | 2.4; 2.2; 2.1 | 1.3; 1.2; 1.2 |

`experiments/plan-path/run OUTPUT preload ceiling one-follower eight-followers` gives the throughput of linearizable plans. The servers have their own cores and pre-touched heaps, and
four client processes share 24 cores, except that one process loads the single one-core server. Clients use two servers for a table's reads unless `setReadServerCount` raises that, as it does here.

| Servers | Plans/s offered | Plans/s finished, in each run | Latency | Cores per server | GETs/s to storage |
|---|---|---|---|---|---|
| One of 8 cores | 50,000 | 42,700; 50,300; 50,300 | 775 / 14,007; 60 / 162; 57 / 151 | 4.8; 6.1; 6.1 | 280 to 290 |
| One of 1 core | 16,000 | 7,000; 7,100; 6,900 | overloaded | 0.7 | 210 to 220 |
| Eight of 1 core | 128,000 | 49,200; 44,800; 45,600 | overloaded | 0.8 | 1,860 to 1,940 |

The step `peak` was measured at commit `d8a98df`, with one client process and a server of 8 cores.

| `plan-peak.json`, 10,000 plans/s for 20 s, three runs | p50 | p99 | GET p99 | Server cores | Generator cores | GETs/s |
|---|---|---|---|---|---|---|
| Linearizable | 38 to 39 | 69, 67, 69 | 97, 113, 113 | 1.5 to 1.7 | 2.6 to 2.8 | 263 to 268 |
| `--max-staleness 1s` | 0.6 to 0.7 | 2.8, 3.3, 3.0 | | 1.7 to 1.8 | 3.0 to 3.5 | 44 |

The plot has one run of `plan-ladder.json` for each mode, with 8 cores for the generator and storage. The stale p99 exceeds 5 ms at 200/s
(5.1) and from 20,000/s (7.0).

### Plans under overload

`plan-overload.json` sends two bursts of 10 s to a server on one core, which serves about 10,000 plans/s at best. The generator has 7 cores.
The host is shared and loaded. The commits alternate, and each has three runs; one run of `d92bc89` gave no report.

| | `373024f` | `d92bc89`, without [flow control](../../docs/reference/operations.md#overload) |
|---|---|---|
| Plans/s finished, of 20,000 offered | 3,400; 8,000; 6,100 | not recorded |
| Plans/s finished, of 40,000 offered | 9,000; 4,100; 9,200 | not recorded |
| New plans in the 50 s after the second burst, while its backlog drains | 115 / 254; 126 / 1,885; 110 / 236 | p50 of 43 s; most unfinished |
| Plans still unfinished 10 s after the run, of 812,500 | 0; 110,877; 1,149 | not comparable: the generator stalled |
| Appends over the whole run | 143 / 348; 151 / 277; 133 / 259; all finished | 33% and 73% unfinished |

## Faults

![Appends through faults](plots/failover.png)

The slowest append of `failover.json`, at 300 commits/s on 10 cores. The plot shows the first run. No append failed.

| Commit | Steady appends | PUT | Server killed and restarted | Server paused | Storage node paused | Storage node killed and restarted | Deleted |
|---|---|---|---|---|---|---|---|
| `b2143c6` | 97 / 168 | 61 / 139 | 216 | 417 | 232 | 192 | 100% |
| | 95 / 165 | 61 / 131 | 238 | 406 | 271 | 166 | 100% |
| | 96 / 174 | 61 / 165 | 227 | 401 | 190 | 222 | 100% |
| `58a0321` | 94 / 172 | 61 / 140 | 282 | 466 | 252 | 254 | 100% |
| Baseline | 102 / 209 | 62 / 150 | 217 | 488 | 295 | 286 | 37% |
| | 101 / 194 | 62 / 150 | 322 | 422 | 480 | 262 | 57% |
| | 101 / 206 | 61 / 152 | 270 | 398 | 516 | 224 | 56% |

The target needs free cores: on a saturated host, [two earlier runs](workload-runs.md#faults) had slowest appends of 4 to 37 s.

The 60 s outage of `outage.json` leaves a backlog of 18,000 commits and 12,000 plans. In two runs on 8 cores, the last of those commits
finished 6.8 and 4.2 s after the outage, and the last plan 14.0 and 4.2 s after it, each to within 0.5 s. No append failed.

## Other workloads

Each run has 10 cores, or 8 for `many-tables.json`. A PUT takes 61 to 63 at p50 and 134 to 157 at p99.

| Workload | Calls | Latency, each run | Deleted |
|---|---|---|---|
| `aligned-bursts.json` | 300 writers | 104 / 135; 84 / 107; 94 / 116 | 100% |
| | 3,000 writers | 202 / 326; 161 / 289; 172 / 326 | |
| The same, `58a0321` | 300 writers | 86 / 117 | 100% |
| | 3,000 writers | 174 / 312 | |
| The same, baseline | 300 writers | 129 / 176; 116 / 217; 148 / 244 | 100% |
| | 3,000 writers | 235 / 398; 253 / 399; 212 / 341 | |
| `hot-partitions.json` | 300 commits/s on four partitions | 95 / 168; 97 / 178 | 100% |
| `large-batches.json` | 2 files | 95 / 178; 91 / 168 | 100%; 75% |
| | 1,000 files | 103 / 222; 96 / 168 | |
| | 20,000 files | 318 / 392; 279 / 400 | |
| `transactions.json` | Read, then write | 222 / 330; 221 / 349 | 100% |
| | Twenty writers on four partitions; in each run, 4 of 800 batches were refused ten times | 248 / 1,419; 244 / 1,268 | |
| `many-tables.json` | Appends to 1,000 tables | 63 / 126 | 71% |
| | Plans | 38 / 138 | |

[The journal](ten-times-load.md#low-deleted-shares-in-short-workloads) explains the low deleted shares.

## Writing rows

These figures come from `experiments/streams/run`, with default settings, on AMD EPYC virtual machines where the measured process has four cores. Each is the
range of three runs' medians, and those runs alternated with the previous release. Appends use one server. Flink writes six columns to a local warehouse.

| Figure | Target | Tablelog | Previous release | Met |
|---|---|---|---|---|
| `appendRows` of 200 rows, one writer | 1.2 times two PUTs, which take 126 to 138 | 151 to 159 | 203 to 215 | yes |
| The same at 30 appends a second | the same | 169 to 183 | 253 to 257 | no: 1.3 times |
| Its processor time | 5 | 20 to 23 in a young process; 6.5 after 20,000 appends (one run) | 62 to 64 | [no](../decisions/append-latency.md#java) |
| Spark's `addBatch` of 1,000 rows | 1.5 times two PUTs | 219 to 224 | 230 to 244 | no: 1.65 times |
| `tablelog append` of one row | 1 s | 0.92 to 0.95 s | 1.31 to 1.33 s | yes, but [not on a slower machine](../decisions/append-latency.md#the-command) |
| A Spark trigger with its checkpoint on the store | 450 | 454 to 465, in a separate series on a shared machine | 7.5 to 8.3 s | [no](../decisions/spark-checkpoints.md) |
| From a query's start to the end of that first trigger, in a new JVM | | 7 to 9 s | 25 to 29 s | |
| Flink SQL, rows a second | twice Iceberg's | 3.1 to 3.3 million; 0.9 to 1.4 times Iceberg's in another series | 0.9 to 1.0 million | [no](../decisions/flink-throughput.md#the-missed-target) |
| The same over 3,000 partitions | a third of that, with one file for each partition and checkpoint | 1.2 to 1.3 million, with those files; Iceberg runs out of memory | 642 (one run) | yes |

## Maintenance

These figures come from the programs in `experiments/maintenance`, on real rows. [The journal](../decisions/maintenance-workers.md) describes the machines.

| Figure | Target | Measured | Method | Met |
|---|---|---|---|---|
| Small files in a streamed partition | 100, or the last 5 minutes' | 39 to 52 at 2 appends/s; 188 to 201, or 13 seconds' worth, at 15 appends/s | `StreamedTable 100 6` on a default cluster with 8 cores | yes |
| Append p99 with maintenance, over that without | +10% | +9.8%, +5.7% and +8.0% | the same runs, alternating | yes |
| Bytes rewritten over bytes appended, until a partition has a file of the target size | 4 | 2.1 with default workers; 2.8 with a step every 200 ms. In rows, 2.9 and 3.6. | `WriteAmplification 200 40` and `250 50`, one run each, from the table's history | yes |
| MB/s compacted by 1, 2, 4 and 8 workers with one core each | grows until the store limits it | 12 to 16; 25 to 27; 36 to 37; 44 to 66. The same transfers without compaction reach 27 to 79. | `WorkerScaling` and `StoreThroughput`, with one storage node on another machine | it grows until the network to the store limits it |
| Time to copy one group with four threads, over DuckDB's | | 0.7 to 0.9; 2.6 if it is sorted | `CopierComparison` | |

## Erasure

`java -Xmx6g -cp 'lib/*' experiments/scale/ErasureCost.java DIRECTORY 5000000 10000`, with the archive's jars, measures three [rounds](../../docs/reference/erasure.md#the-schedule) on 5 million files with four columns of random bounds.
These are the worst of three runs, on a local disk and three cores of a busy AMD EPYC host.

| Log since the previous round | Time | Processor time | Size before and after redaction |
|---|---|---|---|
| One removal | 13.2 s | 24.2 s | |
| 10,000 appends of four files | 24.3 s | 41.8 s | 7.9 and 5.7 MB |
| The staged lists of all files | 24.9 s | 53.3 s | `metadata/`: 636 and 475 MB |

Each round writes a baseline of 360 MB, and a checkpoint's file index of about the same size. Redaction costs one GET for each log object, and one PUT for each that holds values.

## Peers

The peers have the [configuration](../../docs/reference/workloads.md#peers) that favours them, and a heap that grows to 20 GB. Each system has 8 cores, which its
clients share with the simulator and any servers. The three systems run `peers.json` at the same time, three times.

| `peers.json` | Tablelog | Iceberg 1.12.0 | Delta Kernel 4.4.1 |
|---|---|---|---|
| One writer, p50 | 70; 82; 79 | 299; 299; 303 | 99; 99; 114 |
| 300 writers offering 30/s: commits/s | 30, at 98 / 224; 98 / 206; 99 / 212 | 5.2; 5.3; 5.3 | 2.1 in each run |
| PUTs per commit, with the generator's probes | 2.1 | 46 to 47 | 70 to 71 |
| One idle reader's plan, median of three | 126; 68; 72 | 179; 222; 245 | 18,459; 16,378; 14,511 |
| New process: plan (s) | 0.44; 0.63; 0.56 | 1.17; 1.18; 1.07 | 33 (one earlier run) |
| New process: append (s) | 0.58; 0.62; 0.64 | 1.30; 1.34; 1.27 | not measured |
| New process: all files (s) | 2.2; 4.4; 2.3 | 9.9; 11.3; 9.8 | 37 (one earlier run) |
| `peers-burst.json`, one run: 300 new writers commit at one instant | 232 / 328 | p50 60 s; 95 unfinished after 85 s | 228 unfinished after 85 s |

`peers-plans.json` raises the plan rate from 10 to 160 a second on a table without writers. In two runs, Iceberg served 160 at 41 / 120 and
34 / 125, with a p99 of 114 to 212 at the lower rates, so its ceiling is higher and is not known. Started at 160 a second with an empty
manifest cache, it saturated its cores and finished almost no plan, in three runs.
