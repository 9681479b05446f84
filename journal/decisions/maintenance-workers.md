# Maintenance workers

## The problem

Nothing compacted by default, and a table of real rows reached 3,600 files in two minutes. Rewriting rows inside a server would put a decoder of users' files, and its
garbage, beside the commit loop. So the work runs in a child process, and any number of such processes must share a table.

## Sharing partitions

| Design | Why not, or why |
|---|---|
| Hash partitions over the server list | Workers on other machines are not in it, and a dead server's partitions have no owner. |
| Heartbeat objects, and rendezvous hashing | It adds a kind of object and a listing, and a worker that is alive but cannot work, for lack of a right or of disk, keeps its partitions. |
| **Declare a batch's partitions in its transaction's lease** | It reuses a record that compaction already honoured, costs one log write a batch, and covers `compact` and Spark's procedure too. A faster worker simply takes more. |

Only the third was built. Its cost is that every worker scans every changed partition's file list. A worker declares, reads the leases, and withdraws from any partition that another
has declared. Letting the lower lease id win instead is wrong, since the higher one may have checked before the lower one declared. If both withdraw, they retry after a random delay.

A compactor also checks the declarations before it commits, to spare an overwrite. It would then discard its finished copy because of another worker's brief second declaration, so it looks again
after a second. The lease has a timeout of one minute, because with the catalog's hour a killed `compact` would block its partitions for that long.

## Progress

A compaction used to give up a group after 30 refusals, so frequent statements could starve it, and a reservation that only delayed it was never counted. It now reserves a turn after five
refusals or 15 s. The turn doubles from 10 s until it outlasts the older turns of statements. In `SharedTableTest` a delete overtakes every catch-up, and the first step still commits.

A file that kills the process would be chosen again after each restart. So a worker's first batch has one partition, and batches then grow fourfold. The dead worker's lease hides the bad partition from its successor for a minute.

## Reservations

A step had one transaction and waited for its commit, so a statement's turn on one partition stopped the worker's whole table for up to 30 s.

| Design | Why not, or why |
|---|---|
| Skip reserved partitions | The compaction never reserves its own turn, so consecutive statements starve it. |
| One transaction for each partition | A batch of 1,000 partitions would need 1,000 leases and commits. |
| Only move a slow commit to the background | The other partitions of its batch still wait, and those are usually all streamed ones. |
| **A second transaction for the reserved partitions, which waits in the background** | It costs one more lease, and only while a reservation exists. |

Only the last was built. A transaction commits once, so a partition that is reserved during the copy loses that copy. Its next copy goes to the second transaction and is kept.
A step leaves a commit behind only after it has seen a reservation in the leases, so a slow store does not make it open more transactions.

## TLS and tokens

Two servers with a private certificate authority and a `write` token compacted at once, and so did a server with no token. A single server without `TABLELOG_CA_FILE`, which it never
needed before, did not: its worker could not verify it, failed every 40 s, and published no metric. Trusting the server's own certificate would fix only that cause, and not an advertised address that the
server's machine cannot reach. So the server pings its own address as the worker would, and the worker commits directly until a ping has succeeded. The token was also checked only when a worker
started, so revoking it would have stopped maintenance until a restart. It is now checked every minute.

## Memory

The first sizing allowed a thread for each 192 MB of heap, and a smallest heap of 256 MB. One imported file of 293 MiB with 30 columns then exhausted even 512 MB. I blamed the sort buffer
and halved it, which did not help. A class histogram showed 258 MB of byte arrays and 188 MB of long arrays, which fits pages as large as their column chunks, each held fetched, decompressed and decoded.
That file is rewritten with 1 GiB. Tablelog's own files of the same rows are sorted with 512 MiB.

A server's worker first ran with `-XX:+ExitOnOutOfMemoryError`. One oversized file then ended it about once a minute, with all other copies, and the server dropped its metrics each time.
The supervisor could pass the files of a crashed batch to the successor, but finding one file among a thousand would take ten more crashes. Instead, the copier catches the error and bisects the batch, as for a damaged file.
The error can also reach another thread, so a supervised worker halts if any thread dies. A library that swallows the error and never completes a request would not be detected.

Bisecting a damaged file and one neighbor also committed the neighbor's copy, which saves nothing and would have been repeated every ten minutes. Such a copy is now dropped.

## Throughput

`experiments/maintenance/run INSTALLATION WorkerScaling ...` gives each worker one core of an 8-core machine, and 490 MB in files of 1 MB. One storage node with the `s3-standard` profile and a
server shared a 4-core machine, behind a tunnel that uses both machines' cores. Cells are MB/s of input in consecutive runs; the first of each includes new processes' compilation.

| Workers | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| One thread each | 9, 11, 11, 11 | 17, 18 | not run | not run |
| Two threads each | 12, 15, 16 | 27, 25 | 37, 36 | 47, 47, 48 |

No copy was discarded in any run, so declarations do keep workers apart. With one thread, a worker's core was idle for a large part of the time, while it waited for a download or an upload. A second
thread gained 40%, and is now the default. The copier alone reaches 43 MB/s on a core. Of that worker's first 130 s of processor time, the compiler took 21 s, the S3 client 16 s and the collector 12 s.

With eight workers, about half of their machine was idle, and 10 to 14% of its time was stolen by the host.
Over loopback on one busy machine, one, two and three workers reached 13 to 15, 29, and 37 to 42 MB/s, which is nearly linear.

To find the cause of the plateau, `StoreThroughput` made the same downloads and uploads without decoding, on a second pair of such machines.

| Load | MB/s in each direction, in consecutive runs |
|---|---|
| Eight workers, through the tunnel | 44, 66, 61 |
| Transfers only, through the tunnel | 49, 27, 30, 79 |
| Transfers only, on the storage node's own machine | 65, 211, 283 |

The third run through the tunnel had 32 concurrent groups, and the others had 16, as eight workers do. Neither machine's processors were saturated. The workers' machine counted 202,000 retransmitted
TCP segments and 10,180 retransmission timeouts in eight minutes, and in the two slowest runs both machines were at times idle while transfers were pending. So the limit is the tunnel, which loses packets,
and neither the workers nor the storage node. I had suspected that eight workers kept declaring the same partitions, but a program with no declarations is as slow. More workers on a faster network are not measured.

## Append latency

`StreamedTable 100 6` ran 30 appends a second on a default cluster of three storage nodes and two servers, all on one 8-core machine, with maintenance on and off in turn.

| Maintenance | p50, ms | p99, ms | Most files in the partition with 15 appends/s | With 2 appends/s |
|---|---|---|---|---|
| on | 210, 211, 215 | 357, 354, 352 | 201, 188, 194 | 52, 48, 39 |
| off | 202, 206, 205 | 325, 335, 326 | 1,520, 1,526, 1,500 | 207, 221, 207 |

Compaction wrote 0.7 times the appended bytes, but runs of 100 s fill only the first tier; [compaction-tiers.md](compaction-tiers.md) has the long run.

## Sharing one partition

A declared partition had one batch at a time, so its new files waited for every large merge. Compactors now declare files, as a predicate on their first row ids. That needs no new record, and an earlier release reads it as the whole partition.
Fixed size classes with one owner each were rejected: each class needs its own file budget, and a backlog of tiny files would still have one worker.

Opening and declaring a transaction takes two log writes, about as long as the copy and its commit. A short batch therefore also declares all later files, and takes those that have arrived. Workers that follow the same commits
would choose the same files at the same moment, so the one that committed the previous short batch keeps that job. The check after a copy now ignores other compactors, so its wait of a second is gone.

## Idle tables

Every worker polled every table, with about 28 requests for each poll.

| Design | Why not, or why |
|---|---|
| Every writer stores a marker at the warehouse's root | A direct writer's role covers only its table, and earlier releases write none. |
| The server tells its worker through the pipe | Workers on other machines hear nothing. |
| Keep due times only in memory | Each restart opens every table. |
| **Servers publish their active tables; each table stores its due time; budgeted probes find the rest** | One request checks a table, and every object may be lost. |

Only the last was built. Its cost is that a direct writer's table, if no server reads it, waits hours for its first compaction among 10,000 tables.
Cleanup still makes a daily pass over each table that has had a commit, but now on one server instead of all, and spread over the hour.

## Measurements of both changes

These are single, model-made runs on 8 shared cores with the `s3-standard` profile and two servers' default workers. The host's load average was 40 to 130 on 32 cores in all runs except the earlier build's two of the engine benchmark, and workers have a low priority.
Times therefore say little. The earlier build is `bb195c95`, and the later ones include other changes. The gains of the policy, the step rate and the prefetch of 256 files were not measured apart.

| Load | Figure | Before | After |
|---|---|---|---|
| `HotPartition 45 10000`: 15 appends a second | Files, p50 / p90 / maximum | 102 / 169 / 200 | 17 / 23 / 29 |
| | Compactions, each one PUT and three log records | 5 | 42 |
| | Rewritten, and so retained, bytes for each appended byte in those 45 s | 0.70 | 2.16 |
| Its backlog of 10,000 files | Files a second | 278 | 448 |
| Engine benchmark, `--streams-only`, 4 million rows, 60 s | Spark's files, p50 / maximum | 83 / 396 | 30 / 59, in a run whose Flink jobs did not finish in time |
| | Trino's requests, p50 | 32 | 24, in that run |
| `--preset upserts --upserters 100` | Spark's files, p50 / maximum | 22 / 43 | 12 / 23; with the pipelined sequencer, 20 / 35 |
| | Upsert p50, ms | 743 | 1,359; 1,153 |
| `--other-tables 3000 --active-tables 50` | Idle requests a second | not run | 8 |

The target of 3,000 files a second is missed, and the maximum exceeds 20 files. Whether the slower upserts come from the host or from the compactions' holds is not known. The other tables were empty, and the idle window of 25 s has no daily cleanup.
