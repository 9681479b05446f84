# Comparing the baseline and the peers on one machine

## Problem

The figures in performance.md came from six commits and from machines of different sizes and loads, so its columns were not comparable. One
hour of a dedicated 32-core machine was available, for about three hours of runs.

## Method

Runs share the machine on disjoint cores, through `experiments/workloads/run`. Both commits get the same JVM options, since the baseline's
launcher would give the generator ZGC. Each uses its own generator and simulator.

| Rounds | Concurrent runs, with their core counts |
|---|---|
| Six, baseline and `b2143c6` in turn | `plan-peak` twice (12); `commit-peak`, `aligned-bursts` (10); `failover`, then one of `large-batches`, `transactions` and `hot-partitions` at `b2143c6` (10) |
| Three | `peers` on each system (8 each); one of `direct-ladder`, `outage` and `many-tables` (8) |
| Three | `commit-ceiling` or `commit-ladder` (16); two of `peers-burst`, `peers-plans` and `outage` (8 each) |
| One | Three copies of `peers-plans`, changed to start at 160 plans/s and to end at 640 (8 each) |

## Findings

- The baseline holds 10,000 commits or plans a second too. The gains since then are in p99 of appends, aligned bursts and cleanup. Its stale
  plans are faster at p99, 3.8 to 4.2 ms against 4.5 to 4.7; the cause was not investigated.
- The baseline's earlier figures (p99 of 26 PUTs with 300 aligned writers, and 0.7 s for a killed server) did not recur with pre-touched heaps
  on this machine.
- Commits level off near 40,000 a second, half of the limit. Over the whole ladder the server used 2.2 cores and the generator 4.2, and no
  profile was taken, so the bottleneck is not known. The second run's process hit the script's timeout after it had written its report.
- After one of two outages, the plans' backlog took 14 s, and plans that were due later than 10 s after the outage raised the steady p99 to 1.4 s.
- The guess that Iceberg saturates below 160 plans a second was wrong. The second attempt started at that rate with an empty manifest cache
  and collapsed at once, so neither found its ceiling.

## Earlier runs

p50 / p99 in ms.

### Latency against load

| Workload | Commit | Append |
|---|---|---|
| `commit-peak.json`, alone on 32 cores | `4fee845` | 123 / 234; 122 / 227; 121 / 222 |
| | `d92bc89` | 131 / 246; 134 / 269; 131 / 251 |
| `commit-ladder.json` at 20,000/s, on three machines | `a42b1b2` | 244 / 597 |
| `direct-ladder.json` at 8 and 10/s, on a shared host | `144f343` | 272 / 1,214; 285 / 1,282 |

### Faults

The slowest append of `failover.json`, at 300 commits/s. All processes share some cores of a 32-core host that runs other work, with
pre-touched heaps of 3 GB for each server.

| Commit | Steady appends | PUT | Server killed and restarted | Server paused | Storage node paused | Storage node killed and restarted |
|---|---|---|---|---|---|---|
| `4fee845`, 10 cores | 94 / 164 | 61 / 149 | 236 | 411 | 206 | 192 |
| | 99 / 168 | 62 / 136 | 240 | 391 | 218 | 213 |
| | 97 / 168 | 62 / 178 | 268 | 412 | 280 | 397 |
| `8046e11`, 6 cores | 96 / 165 | 64 / 136 | 290 | 412 | 414 | 189 |
| | 107 / 219 | 66 / 174 | 466 | 398 | 219 | 201 |
| The same, saturated host | 20,521 / 34,378 | 79 / 319 | 28,160 | 37,240 | 32,692 | 13,973 |
| | 7,060 / 24,178 | 84 / infinite | 11,744 | 26,038 | 22,808 | 4,262 |
| Baseline, on 8 cores of its own | | | 668 | 702 | 241 | 259 |

On the saturated host the generator's own timers ran 6 and 3 s late at the median. No append failed in any run.

After the 60 s outage of `outage.json`, the backlog of 18,000 commits and 12,000 plans drains in 6.5 s (`4fee845`, 10 cores, one run). On 6 cores
of a busy host it took 13 s, and 29 s when that host was saturated. No append fails.

### Other workloads

One run each unless stated. The runs at `68355cb` and `dd6a274` had 8 cores, and an earlier cleanup; [the journal](ten-times-load.md#low-deleted-shares-in-short-workloads)
explains the low deleted shares.

| Workload | Commit | Result | Deleted |
|---|---|---|---|
| `aligned-bursts.json`, 10 cores, two runs | `4fee845` | 300 writers: 83 / 126 and 104 / 165. 3,000 writers: 219 / 334 and 198 / 336. | 100% |
| The same, 6 cores of a busy host | `144f343` | 300 writers: 104 / 140. 3,000 writers: 266 / 529. | 100% |
| The same, saturated host | `8046e11` | 300 writers: 172 / 721. 3,000 writers: 400 / 618. | 100% |
| `hot-partitions.json` | `4fee845` | 300 commits/s on four partitions: 95 / 171. | 100% |
| The same, saturated shared host | `8046e11` | The generator ran 2.4 s late at the median, and 2,422 appends did not finish. | 94% |
| `large-batches.json` | `68355cb` | 2 files: 105 / 288. 1,000 files: 122 / 322. 20,000 files: 368 / 531. | 0% |
| `transactions.json` | `68355cb` | Read, then write: 242 / 366. Twenty writers on four partitions: 268 / 1,826, and 6 of 800 were refused ten times. | 62% |
| `many-tables.json` | `dd6a274` | 1,000 tables: append 66 / 170, plan 39 / 145. | 64% |

### Peers

`peers.json`, with the [configuration](../../docs/reference/workloads.md#peers) that favours the peers. Their 300 writers share a dedicated 8-core machine with the simulator.

| | Tablelog `68355cb` (1 run) | Iceberg 1.12.0 (3 runs) | Delta Kernel 4.4.1 (3 runs) |
|---|---|---|---|
| One writer, p50 | 70 | 286 to 314 | 91 to 95 |
| 300 writers offering 30/s: commits/s | 30, at 104 / 214 | 5.1 to 5.3 | 1.8 to 2.0 |
| One idle reader's plan, median of three | 93 | 177 to 203 | 14,900 to 19,300 |
| New process: plan | 0.8 s | 0.7 to 1.2 s | 33 s (1 run) |
| New process: all files | 3.8 s | 9.8 to 12.2 s | 37 s (1 run) |
