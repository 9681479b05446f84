# Many machines, and a long run

These runs use `tablelog bench` with its history check, against `storage-node` and `server` processes
on separate virtual machines (AMD EPYC, 4 GiB for each core). Their traffic went through tunnels that
use the machines' own cores, so the network was slow and processor speeds varied. No run that reached
its history check broke a promise. After the first section, each row is one run, and none failed an append.

```sh
tablelog storage-node --node-index I --endpoints http://HOST:9000,... --bind-address 0.0.0.0 \
    --data-directory DIRECTORY --bucket tablelog --profile s3-standard
tablelog server --bind 0.0.0.0 --insecure --advertised-address HOST:7400 --no-cleanup
tablelog bench testing/workloads/kobalt.json --report report.json
```

Servers and clients get the cluster from `TABLELOG_WAREHOUSE`, `TABLELOG_SERVERS`, `TABLELOG_S3_ENDPOINTS` and the `AWS_*` variables.

## Overload and recovery

[These scripts](../../experiments/machines/README.md) ran the current code and the first release on the same machines, and on the same simulator where it had its own machine. One
storage node and each server had a 4-core machine, and the servers had default settings. The clients shared an 8-core machine, with JVM options that
limit their own overhead. The workloads with 300 evenly spread writers used 40 client processes, and the others 2 to 4. Cells list each run; there are fewer than three of most, and they are of
several recent builds. *Recovery* is the time from the first restarted server's readiness until the p99 of every half second is under 500 ms.

| Workload | Figure | Target | Current | First release |
|---|---|---|---|---|
| `steady.json`: 30 commits/s | Append p99, in p99s of one PUT | 1.4 | 1.30, 1.44 | 1.82 |
| `aligned-bursts.json`: 300 writers at one instant | | 1.4 | 1.18 | 1.27 |
| 3,000 writers, whose machine sent the last calls 150 to 180 ms late | | 1.6 | 2.97 | 3.29 |
| `restart.json`: both servers restart at 30 commits/s | Recovery of appends (s) | 3 | 6.9 | 34, 21, 26 † |
| `restart-peak.json`: all three restart at 2,000 commits/s | Recovery of appends (s) | 10 | 6.9, 6.0, 13.7 | over 50, over 50 † |
| | Recovery of plans (s) | | 15, 15, 16 | |
| | Unfinished appends | 0 | 0, 0, 0 | 1,990, 2 † |
| `server-faults.json`: the committer is killed | Slowest append (ms) | 500 | 464 | 330, 308, 320 † |
| The committer is paused | | 500 | 454 | 665, 622, 659 † |
| The committer's credentials expire | | 500 | 253 | as long as the fault † |
| A storage node is paused | | 500 | 296, 250, 222 † | 276, 200, 234 † |
| `direct-writers.json`: 30 commits/s, no server | Append p99 (s) | 2 | 1.26, 1.29, 1.29 † | 54% and 50% unfinished † |

† From another series, with three storage nodes, two client machines, and a simulator that applied writes earlier. Its current code was `509f5ca` to `c4ffa93`.

For the next runs, the only server had one core and a 2.8 GB heap. Throughput is the mean while the backlog drains.

| Workload | Figure | Current | With G1 and a quarter of the window | First release |
|---|---|---|---|---|
| `commit-overload-3x.json`: 18,000 writers offer 36,000/s | Commits/s | 13,900 | 9,000 | 16,500 |
| | Append p99 of another table (s) | 2.0 | 2.2 | 2.2 |
| `commit-overload-10x.json`: 60,000 writers offer 120,000/s | Commits/s | not run | 8,800 | 18,900 |
| | Append p99 of another table (s) | not run | 4.7 | 19 |

Throughput does not fall as the overload grows, and every append finished. A saturated core still [commits less](commit-capacity.md) than in the first release.

One 8-core server held 20,000 commits/s of `commit-ceiling.json`, with a p99 under 500 ms in 26 of 30 half seconds, and finished about 28,000 when offered more. That one run was stopped before its history check.

With every process on one 8-core machine, `burst-many-tables.json` finishes all appends, the slowest in about a minute, and cleanup falls behind.
[The journal](../bugs/0.1/log-burst-beside-many-tables.md) has the runs.

## Faults

Six storage nodes and four servers, with 2 cores each, and a load generator with 6 cores ran `kobalt.json` at commit `58a0321` through
this sequence of faults. All 9,000 batches and 40 merges committed, the one conflicting merge was refused, and cleanup deleted all garbage.

| Fault | Slowest append (s) | Slowest plan (s) |
|---|---|---|
| Two servers cut off from everything for 12 s | 0.3 | 0.4 |
| The other two cut off from storage only, for 12 s | 1.5 | 2.1 |
| All servers' replies to the clients lost for 10 s | 12.3 | 17.2 |
| One node of each replica group cut off one way, for 12 s | 1.9 | 0.1 |
| Three servers' clocks wrong by +1 h, -1 h and +20 s, from then on | 0.3 | 0.2 |
| Power loss on all storage nodes, with unsynced writes dropped; restart after 2 s | 11.1 | 14.8 |
| Power loss on all servers; restart after 3 s | 6.1 | 4.4 |
| One storage node's disk full for 25 s | 0.7 | 0.3 |
| One storage node replaced by an empty machine | 1.3 | 0.6 |

While no server answers, the load generator's one process loads the file index for direct mode, which adds to the third and seventh
rows. Only the servers' clocks were skewed. [The journal](many-machines.md) has two earlier runs.

## Cluster size

These runs are of commits before `7cd8d20`, and were not repeated. The load is 300 writers and 2,000 dashboards on one table. Other client machines each run a small
workload on a table of their own, with their own history check.

| Machines | Storage nodes | Servers | Other clients | Append p50 / p99 (ms) | Plan p99 (ms) | Cores that each server used | Random kills |
|---|---|---|---|---|---|---|---|
| 9 | 6 × 2 cores | 2 × 8 cores | 0 | 115 / 1,528 | 1,152 | not recorded | none |
| 100 | 93 × 1 core | 2 × 4 cores | 4 | 106 / 250 | 141 | not recorded | 9 storage nodes, both servers |
| 95 | 93 × 1 core | 1 × 4 cores | 0 | 112 / 263 | 114 | 0.5 | none |
| 95 | 93 × 1 core | 1 × 1 core | 0 | 626 / 5,431 | 8,202 | saturated | none |
| 976 | 939 × 1 core | 2 × 4 cores | 34 | 103 / 216 | 81 | 0.5 | each storage node with probability 2% |

- Latency does not grow with the number of nodes, and one 4-core server holds the load.
- The first four rows ran `kobalt.json`. The last ran its streams and dashboards for 100 s on 500,000
  files, with four compactions and no large merge, so it is not directly comparable. Its history checks were
  read from the main generator and 30 of the other clients.
- In the first row, the load generator itself stalled for up to 3 s.
- Server processor use is the process's mean, start-up and preload included. With 93 storage nodes, the
  median machine was 14% busy. The 976-machine run has no such reading.

## Soak

`testing/workloads/soak.json` runs the main job for 61 minutes at real time: 20 merges of 40 minutes, three
writers paused for 20 minutes, a storage node's restart, and compaction and cleanup each minute. Leases and checkpoints have their
default settings, and retention is 2 minutes.

```sh
TABLELOG_JAVA_OPTS="-Xms8g -Xmx8g -XX:+AlwaysPreTouch" ./tablelog bench testing/workloads/soak.json --time-series soak.csv \
  --server-jvm-option={-Xms4g,-Xmx4g,-XX:+AlwaysPreTouch}
```

One run of `58a0321`, on 8 cores of a shared host, checked 110,060 commits and about 732,000 reads. Over the whole run, appends took
91 ms at p50 and 165 ms at p99, one PUT 61 and 143 ms, and plans 35 and 74 ms. The slowest merge took 0.84 s.

| Sixth of the run | 1 | 2 | 3 | 4 | 5, when the merges commit | 6 |
|---|---|---|---|---|---|---|
| Append, median of the half-second medians (ms) | 90 | 88 | 89 | 89 | 91 | 89 |
| Slowest append, after the first minute (ms) | 256 | 254 | 278 | 318 | 440 | 254 |
| Slowest plan of one partition (ms) | 146 | 123 | 136 | 123 | 206 | 129 |
| Largest server heap after a young collection (MB) | 1,270 | 1,295 | 1,335 | 1,365 | 2,233 | 1,296 |

- After a full collection at the end, the servers' heaps held 749 and 746 MB. With direct buffers that is 164 bytes per file, against
  about 140 after five minutes. The cache of log objects grows up to a sixteenth of the heap, which is 256 MB here.
- Cleanup had deleted all but 14,325 of 1.2 million overdue files; a run of 13 minutes left 12,166. A removed file waits until its writer's
  lease is replaced, every 10 to 15 minutes, which the checker does not allow for. After one more pass, a full sweep found nothing.
- The three storage nodes grew from 4.5 to 5.6 GB in all. They keep the log, and a record of each deletion.
