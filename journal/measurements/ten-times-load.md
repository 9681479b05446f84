# Ten times the load

## Problem

`kobalt-10x.json` did not finish in one run of two, and the other had an append p99 of 18.6 s and deleted 49% of the garbage. Plain storage
requests took up to 5.7 s, and nobody had isolated the cause.

The workload concentrates its bulk work. Two hundred merges commit between 180 and 240 s, and the last of them pins every removed file until
240 s. Cleanup must therefore list 10 million outputs and delete 10 million inputs in the last minute, which includes a 5 s outage: about
250,000 keys a second. The table's disks take 14 GB, so it runs on one storage node, and that node's restart at 120 s is a 15 s outage.

## Method

Each run recorded CPU and memory per process and second, safepoint logs, and async-profiler samples in 20 s files. The runs in this section
had 14 cores of a 32-core virtual machine that other work kept at a load average near 65. A run takes ten minutes, so each has several
changes. The gains below are those that a change's own counter or profile shows; none was confirmed by alternating runs.

## Causes

| Symptom | Cause | Change | Gain |
|---|---|---|---|
| Plain requests took seconds once merges staged their lists. | The storage node had the serial collector and a heap of about 100 MB, so it ran a full collection every few hundred milliseconds. | G1 in clusters of up to 24 nodes. The heap grows to 2 GB, and shrinks when idle. | Paused for 1.3 to 5.5 s of each 10 s before, and at most 0.27 s after |
| The generator paused for up to 3.2 s. | A transaction kept five objects per file: 90 million for 200 merges. | `FilesByPath` keeps encoded blocks and one table of longs. | Live heap at 120 s: about 7.6 to 4.6 GB |
| An outage cost the generator 0.5 cores for 40 s afterwards. | Each 10 ms started another thread that retried its file creations. | At most four calls at a time. | Not measured alone |
| Plans stayed unanswered for 60 s after a server's restart. | Reads returned to it after 4 s, and it needs 20 to 40 s to load 50 million files. | Reads stay away while their copies lag by over 1 s. | Not measured alone |
| One pass took 67 s, and the next started at 270 s. | A pass made one retention decision, and then waited for its listings and for the lease grace. | The decision and the deletion repeat every 5 s meanwhile. | Deleted ratio 0.05 to 0.84, with half of the dashboards in the second run |
| Steps of 100,000 files ran one after another. | Each is about ten round trips, which bounds a pass near 90,000 files/s. | Eight steps overlap, with 64 requests in flight. Progress is still recorded in order. | 210,000 files/s, limited by the simulator |
| DeleteObjects cost 19 µs per key. | Both Paxos phases read each key, one JNI call at a time, and the response repeated every key. | One multi-get in the prepare phase, none in the accept phase, quiet responses, and four batches at a time. | About 12 µs per key, compaction included |
| Deletion began 15 s after the last pin ended. | The garbage chain was read in windows that each waited for their slowest request. | A sliding window, and more entry points. | Not measured alone |
| Nearly every pass lasted 17 s. | With 30 s leases, a pass marks some live lease, and it waited for the whole grace after the renewal. | The wait ends once all marked leases are renewed. | Passes of `hot-partitions.json` take 2 to 5 s |
| Appends stalled for 0.9 to 1.6 s at 50 s. | Forty compactions in one round each validated and hashed the inline lists of the others. | Trust verified lists, and compare with the removed range first. | Slowest append of that second: 0.3 to 1.2 s, by host load |
| Deletions fell to 50,000 keys/s while listings ran. | Each Paxos phase queued behind the scans. Chunk reads also ran on the network threads. | Separate threads for both. | 260,000 to 290,000 keys/s in the final runs that had idle cores |
| A merge's commit spent 80 to 450 ms in one step. | A regular expression per added path, and a hash set of the removed files. | Read the upload from the encoding, and keep the sorted list. | That step: 66 to 163 ms before and 16 to 38 after, once compiled; 264 to 454 and 31 to 165 in the first seven merges |
| Half of the merges spent 80 ms more in the history check. | The search for the read version stepped past the cached log objects, and then searched the whole log. | Bisect the cached objects first. | Not measured alone |

The bounds on plans in progress and the faster key lookups arrived during the same runs; see the journal entries on plans and on the index.
Before them, the 30,000 plans that queue during the 15 s outage kept both servers saturated for over 40 s.

## Wrong guesses

- **RocksDB write stalls.** The headers moved to universal compaction with higher level-0 limits before any run had reached the deletions.
  No run's log shows a stall, with either setting, so that change has no measured gain.
- **A pause goal of 10 ms for the storage node.** G1 shrank the young generation, and each of 25 pauses a second still copied the same
  responses in transit: up to 2.4 s of each 10 s. The default goal pauses less.
- **Shenandoah for the generator at this size.** It pauses less than G1 while cores are idle. Without them it cannot keep up with 1.2 GB/s or
  more of allocation, and its degenerated collections take up to 2.5 s. All six runs with it fell behind and did not
  recover, against one of five with G1. The runs differ in commit and host load too. The launcher's default is still Shenandoah, which suits `kobalt.json`.
- **Pacing cleanup against foreground latency.** Not built: the delays came from the simulator's collector, not from the number of requests.
- **Heaps of 21 GB.** Until checkpoints cancel them, removed and added files are all in the index: up to 70 million, or 9.5 GB. That is the
  whole part cache of such a heap, and the restarted server kept decoding parts until the run ended. Those runs also lacked CPU time,
  so the cache is not established as the cause.

## Runs

p50 / p99 in ms. [earlier-performance.md](earlier-performance.md#ten-times-the-load) has the final runs.

| Run | Workload | Generator | Append | Result |
|---|---|---|---|---|
| `dd6a274`, 32 idle cores, 28 GB heaps | full | Shenandoah | 183 / infinite | 4,231 appends unfinished |
| The same | full | Shenandoah | 117 / 18,558 | 49% deleted |
| Start of this work | full | Shenandoah | | Saturated after the outage; stopped at 200 s |
| Compact lists, overlapping steps | no storage restart | Shenandoah | | Stalls of up to 6 s from 180 s; unchecked |
| Storage node on G1, bounded plans | full | Shenandoah | 138 / 2,770 | 19,669 plans unfinished; 5% deleted |
| Repeated sweeps, longer warming, 22 GB heaps | 10,000 dashboards | G1 | 110 / 300 | 84% deleted |
| Sliding window, 21 GB heaps | full | Shenandoah | | Saturated from 180 s; unchecked |
| Cheaper merges, 21 GB heaps, load average 130 | 10,000 dashboards | Shenandoah | 117 / 1,585 | Plan p99 of 32 s; unchecked |
| Separate scan threads, load average 80 | full | G1, 10 GB | 146 / 3,799 | Plan p99 of 61 s; unchecked |

Five runs of `4fee845` on 16 cores of a shared host, with G1 in the servers, and in the generator except in run 1. The merge column
excludes the window of the server's restart.

| Host's load average | Append | PUT | Plan | GET p99 | Merge p50 / max | Append p99 during merges | Slowest append, server killed | Deleted |
|---|---|---|---|---|---|---|---|---|
| 110 | 136 / 1,898 | 74 / 489 | 60 / infinite | 432 | 1,976 / 21,355 | 2,242 | 2,203 | 23% |
| 44 | 113 / 518 | 68 / 253 | 48 / 514 | 223 | 1,581 / 3,874 | 745 | 1,405 | 100% |
| 36 | 100 / 205 | 63 / 146 | 39 / 88 | 124 | 536 / 951 | 268 | 478 | 100% |
| 74 | 102 / 283 | 64 / 167 | 41 / 178 | 152 | 573 / 1,684 | 398 | 621 | all but 8 files |
| 20 | 102 / 301 | 64 / 190 | 41 / 203 | 153 | 722 / 1,836 | 374 | 612 | 100% |

## The tail while merges commit

Append p99 rose by 24% to 41% during merges in those runs. I matched each slow half second of one profiled run with the garbage collection
logs, and found three causes.

| Cause | Evidence | Change |
|---|---|---|
| Forty compactions that commit together put 5 MB of inline lists in one or two log objects. | The slowest append of those five half seconds took 332, 321, 266, 389 and 296 ms, and PUTs were normal in them. | `LargeRequestBudget`. Then 210, 210, 210, 258 and 223 ms. The cost: the compactions' p50 rose from 298 to 461 ms. |
| G1 paused the generator 21 times for 26 to 83 ms, and the servers 15 times for up to 108 ms, in the 65 s of the merges. | Their logs. | Shenandoah in both. |
| A merge's lookup of its removed files, and the client's sorting and encoding, queued behind key lookups and checkpoints for up to 1 s. | The code; a test with a delayed background queue shows it. | They use the urgent executor. The generator's scheduler had also dropped that priority. |

One run each, on 20 or 24 cores of the shared host; only the first checked its history. The second changes the budget, the collector and
the JDK together, and only the compactions' half seconds above separate the budget's gain.

| Configuration | Append | PUT p99 | Append p99 during merges | Merge p50 / max |
|---|---|---|---|---|
| `b2143c6`, G1, Java 17, profiler on | 102 / 230 | 154 | 312 | 548 / 1,646 |
| Budget, generational Shenandoah, Java 25 | 98 / 193 | 149 | 228 | 530 / 1,237 |
| Budget, Shenandoah, Java 17 | 100 / 208 | 150 | 248 | 596 / 1,743 |
| The same, with the urgent executor | 98 / 211 | 153 | 284 | 534 / 1,399 |

The urgent executor's gain is within the noise of these runs.

- **ZGC on Java 25** was abandoned. Its heap is shared memory, which has no huge pages here, and a server had not committed its 23 GB after 63 s.
- **G1 stays the server's default.** Not every JDK has Shenandoah, and the overload limits of small heaps were measured with G1.
- **The baseline commit** gave no report at this size. Plans began to exceed their 120 s timeout 152 s into the run, and I stopped it 110 s
  after the load's end, with 8 GB of the host's memory left. It had 20 cores, shared with a load of about two.

## Remaining bottlenecks

- **The slowest merges** fall between 232 and 240 s, when the restarted server loads and indexes 60 million files with six to eight cores.
  Plain PUTs to the one storage node then take up to twice their usual time too.
- **Cleanup** has 60 s, with a 5 s outage, for 10 million files, and the one storage node deletes at most about 290,000 a second. On the
  dedicated machine it finished in one run of three, the one that used the least processor time. That machine's speed varies too: the same
  work took 3,925 to 4,585 processor seconds, and append p99, merge times and the deleted share all follow that figure.
- **A merge's median** of 530 ms is, by estimate, 325 ms of storage requests (the slowest of seven PUTs, the slowest of seven GETs, and the
  commit) and 175 ms of processor time, of which no step takes more than 35.

## Low deleted shares in short workloads

| Workload | Before | Now | Explanation |
|---|---|---|---|
| `hot-partitions.json` | 73% | 100% of 7,337 | Real. Passes waited for the lease grace, so closed leases were listed only every 20 to 30 s. |
| `large-batches.json` | 0% | 6 of 8 | The only garbage is a few reruns. The checker assumes that their shared lease ends 30 s after the attempt, but it rotates after 30 to 45 s and at the next use. This is inferred from the code. |
| `many-tables.json` | 64% | Not rerun | A pass starts every 60 s, and the checker allows 30 s. |

A pass that once failed with `VersionUnavailableException` was most likely a full sweep, the only part of a pass that reads a version: a
concurrent pass can expire that version. The sweep now continues from a later head.
