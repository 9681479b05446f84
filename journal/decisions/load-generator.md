# The load generator, and what it found

## Problem

At ten times the main job there are 23,000 clients, 60 million files and 600,000 plans to check, and the generator must not add to the
latencies that it measures.

## Design

| Choice | Alternative | Reason |
|---|---|---|
| Clients are state machines on a few event loops. A paused client's timers are held. | A process or a thread per client | Does not fit one machine. The cost: clients share connections, a heap and its pauses. |
| A plan is kept as a count and a sum of path hashes; a file as 20 bytes. | Stored file lists | 2,000 plans/s of about 900 files each. |
| The change feed only orders the recorded attempts. | Acknowledgements alone | They do not show which attempt of a batch committed after a lost answer. |
| Servers load the index before the clock starts. | A cold start at time 0 | Appends took up to 20 s for the first 25 s, past the warm-up. The cold start has its own measurement. |

## Garbage collectors

One run each on separate 8-core virtual machines, where page faults are slow: 300 commits/s with dashboards, then 10,000 commits/s. The
machines differ and were noisy, so only the large differences mean anything.

| Generator | Servers (G1) | p99 at 300/s (ms) | p50 at 10,000/s (ms) |
|---|---|---|---|
| ZGC | small pages | 3,180 | 7,795, with 16,625 unfinished |
| G1, huge pages | small pages | 867 | 9,270 |
| G1, huge pages | huge pages | 1,420 | 163 |
| G1, huge pages, 3 GB pre-touched | huge pages | 3,262 | 4,457 |
| Shenandoah, huge pages (chosen) | huge pages | 244 | 208 |
| Shenandoah, pre-touched | huge pages, pre-touched | 367 | 329 |

ZGC was the first choice and the worst. It also grew to its 34 GB limit before collecting, and with other work exhausted a 125 GB machine.

For the server alone, p99 of `commit-peak.json` with all processes on 8 cores was 3.6 and 6.9 s with small pages; 0.47, 11.5, 4.6 and
0.72 s with huge pages; and 5.4 s and a collapse with Shenandoah. The launcher enables huge pages for `server`, on this weak evidence. With
the generator and storage on other machines, p99 was 0.29 s. Servers that `cluster up` and `bench` start get the option too.

## Faults found in the product

| Symptom | Cause | Change | Gain |
|---|---|---|---|
| The preload slowed to about 3,000 commits/s. | Each commit skipped an upload number, so a lease's consumed ranges grew, and every commit copied them. | Allocate a staging upload on first use. | About 20,000 commits/s |
| Append p99 of 2 to 4 s during cleanup | Bulk deletes blocked the simulator. | One consensus round per request. | With the generator's changes, 203 to 246 ms in four runs |
| Cleanup deleted 75% of the garbage. | It listed a merge's 50,000 files page by page before it deleted anything. | List ranges in parallel, beside the deletions. | 100% |
| A paused server cost 8.6 s. | The other server stalled for 300 ms under the added load, and every client fell back to direct mode. | Wait 3 s for silent servers. | 2.1 and 0.7 s. Two earlier runs without the change had 0.5 and 0.7 s, so the gain is not established. |
| 1,000 tables caused 11,500 GETs/s and a collapse. | A read probed up to 32 log keys if the table had changed at all since the last read. | Widen only at 2 objects/s or more. | 51 to 30 GETs per commit on 200 tables; p99 170 ms on 1,000 |

A wrong guess for the last one was the standby's polling: a higher threshold for it gave 51 to 44, and was not kept.

## Remaining bottlenecks

| Target | Bottleneck and attempts |
|---|---|
| Ten times the load: the slowest merges, and deleting 10 million files in a minute | [ten-times-load.md](../measurements/ten-times-load.md) |
| Aligned bursts of 3,000 commits: about 70 ms of processor work beside a PUT of 870 KB, and the first burst's batch lookups | [commit-latency.md](commit-latency.md) |
| Plans when one process overloads eight servers | [plan-path.md](plan-path.md) |
| The backlog of an outage | [failover.md](failover.md) |
| A new process without a class data archive | [cold-start.md](cold-start.md) |

## A soak that failed

The second run of `soak.json`, at `4fee845`, gave no result. Other benchmarks exhausted the host's memory, and all processes froze for nine
minutes from the run's first minute. Afterwards the generator, with an 8 GB heap, sent the backlog of about 108,000 plans, ran out of memory
and never recovered. The servers' heaps held 1.3 GB.

A histogram had 7.6 GB of byte arrays, 21,269 read responses and 10,242 finished plans that waited for their digest. The generator's queue for
the digests of large plans had no bound. [plan-path.md](plan-path.md#a-backlog-that-exhausted-the-heap) has the reproduction and the fix.
The mistake was to share a host without a memory limit for each benchmark.

## Runs of kobalt.json at earlier commits

One 8-core machine unless stated; p50 / p99 in ms.

| Commit | Append | PUT | Plan | GET p99 | Merge p50 / max | Append p99 during merges | Slowest append, server killed | Deleted |
|---|---|---|---|---|---|---|---|---|
| `dd6a274` | 101 / 316 | 62 / 258 | 37 / 135 | 169 | 629 / 769 | 309 | 304 | 100% |
| | 110 / 1,219 | 66 / 713 | 42 / 581 | 456 | 699 / 2,440 | 1,197 | 1,173 | 100% |
| | 106 / 1,246 | 64 / 714 | 40 / 443 | 512 | 644 / 4,909 | 2,722 | 2,293 | 100% |
| `0726edd`, on an overloaded host | 108 / 444 | 64 / 199 | 42 / 271 | 170 | 1,009 / 2,078 | 656 | 1,308 | 100% |
| | 111 / 551 | 66 / 369 | 43 / 366 | 296 | 1,736 / 2,292 | 653 | 726 | 100% |
| A variant, not kept, with fewer concurrent listings in cleanup | 103 / 211 | 63 / 150 | 38 / 85 | 124 | 705 / 1,072 | 222 | 368 | 100% |
| | 103 / 247 | 63 / 188 | 37 / 114 | 149 | 644 / 1,492 | 827 | 316 | 100% |
| `68355cb`, with sequential listings | 103 / 246 | 63 / 160 | 38 / 105 | 134 | 690 / 1,160 | 604 | 245 | 75% |
| | 100 / 215 | 63 / 153 | 36 / 83 | 133 | 613 / 827 | 341 | 242 | 75% |
| The same, with Shenandoah in the servers | 104 / 203 | 63 / 143 | 39 / 89 | 127 | 821 / 1,878 | 225 | 417 | 66% |
| | 102 / 218 | 62 / 150 | 37 / 81 | 129 | 617 / 711 | 428 | 429 | 75% |

Commit `4fee845` alternated with the baseline on a dedicated 32-core machine. Its append p99 during merges was lower than that of `58a0321`
(184, 181 and 234 ms). Each figure is about the seventh slowest of 650 appends, and those runs were not alternated. So I alternated the
two commits on one idle host, with 150 commits/s and the 20 merges committing over 38 s: 175, 173 and 182 ms for `4fee845`, and 185, 169 and
192 ms for `58a0321`. The ranges overlap. The slowest merges took 601, 808 and 1,057 ms, and 868, 874 and 772 ms.

| Commit | Append | PUT | Plan | GET p99 | Merge p50 / max | Append p99 during merges | Slowest append, server killed | Deleted |
|---|---|---|---|---|---|---|---|---|
| `4fee845` | 93 / 171 | 61 / 141 | 36 / 75 | 118 | 480 / 548 | 164 | 211 | 100% |
| | 93 / 168 | 61 / 138 | 36 / 76 | 117 | 496 / 746 | 166 | 318 | 100% |
| | 95 / 164 | 62 / 135 | 37 / 75 | 115 | 498 / 668 | 161 | 184 | 100% |

In the first five runs of the first table, plain PUTs are slow too. The cause was cleanup's bursts of listings; see cleanup.md.

At `9d50fda`, each run on its own 8-core machine with growing heaps, and with all garbage deleted:

| Append | PUT | Plan | GET p99 | Merge p50 / max | Append p99 during merges | Slowest append, server killed |
|---|---|---|---|---|---|---|
| 103 / 239 | 63 / 151 | 38 / 94 | 121 | 657 / 1,298 | 272 | 256 |
| 107 / 292 | 64 / 176 | 39 / 140 | 151 | 735 / 1,128 | 252 | 713 |
| 104 / 220 | 62 / 145 | 39 / 85 | 133 | 752 / 1,128 | 301 | 259 |
| 102 / 221 | 62 / 160 | 37 / 84 | 135 | 595 / 781 | 272 | 295 |

`commit-peak.json` had a p99 of 286 ms on three machines at `a42b1b2`. With everything on one 8-core machine, earlier commits had 465, 716,
4,579 and 11,491 ms.
