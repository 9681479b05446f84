# Simulator storage: keeping bulk work away from small requests

The simulator must add nothing to the latency that it injects, or benchmarks measure it instead of Tablelog. Twice it did. All figures are single runs
with three nodes on `s3-standard` (PUT median 60 ms), on a 32-core virtual machine shared with builds.

## Large uploads

Chunks were first RocksDB values, in blob files. Eight clients sent 2 KiB PUTs while 32 others uploaded 16 MB objects.

| | Small PUT p50 | 1 GB uploaded in | Bytes written per node for 2 GB |
|---|---|---|---|
| Chunks in RocksDB | 526 ms | 6.5 s | 4.5 GB |
| Chunks as files, on their own peer connection, with uploads read at the profile's rate | 74 ms | 3.8 s | 2.1 GB |

RocksDB's log showed write stalls, and each small write shared its `fsync` with megabytes of chunks. The three changes were made together, so their
separate gains are unknown. After such a burst an idle node stays at 180 to 230 MiB.

## DeleteObjects

A full benchmark showed PUTs of 2 to 4 s during cleanup: each key ran its own Paxos round on the network threads. The figures have 33 requests of 1,000 keys
in flight, at a load average of 65 to 120.

| Step | Keys/s | Small PUT p50 |
|---|---|---|
| One round per key | 14,000 to 17,000 | 1.7 to 2.6 s |
| One round per request, two at a time per node, disk reads outside the replica's lock | 33,000 | 89 to 96 ms |
| The same with four at a time (rejected) | 34,000 to 36,000 | 107 to 122 ms |
| Two at a time, with a memtable Bloom filter and an uncapped young generation | 51,000 to 54,000 | 84 to 91 ms |

The machine was less loaded in the last row, so part of that gain is noise; CPU time for disk reads fell from 41 to 32 µs per key. A wrong guess: that the
Java binding's `get` is slow for a missing key, and `multiGet` is not. Switching changed nothing (41 against 45 µs). The profile showed the memtable's skip list.

[ten-times-load.md](../measurements/ten-times-load.md) has the later changes, which include four requests at a time.

## CPU per request

Summed over three nodes, with `wrk` at saturation, a conditional PUT costs about 450 µs and a GET of a missing key 70 µs. At 500 to 900 requests/s they cost
2.3 and 0.7 ms, because nothing is batched and each thread wake-up is expensive in this virtual machine.

| Option | PUT, GET at saturation | Decision |
|---|---|---|
| Two network threads | 364 µs, 72 µs (network and disk threads only) | Kept: a large transfer leaves the other thread free. |
| One network thread | 317 µs, 61 µs | A small gain that halves the ceiling. |
| One thread, C1 compiler only | 559 µs, 123 µs; 10 to 20 MiB less memory | Used above 24 nodes, on the assumption that a node then gets too few requests to repay C2. Not compared at that size. |

## 200 nodes

The first run warmed up for 25 s, about 20 requests per node, and `s3-standard` medians were 71 and 38 ms: most code was still interpreted and most of the
40,000 node pairs were not yet connected. After 120 s of warm-up they were within 3% of three nodes. `s3-express` stayed 30 to 70% above; its budget of
2 to 10 ms is less than the scheduling delay of a machine at that load. The figures are in `simulator-runs.md`.

## The moment at which a write applies

An operation used to start after a third of its drawn latency. The commit loop reads back a slow PUT, so it always found the object long before the response, which no real store promises.
The moment is now uniform over the latency, for reads too. Three alternating pairs of 100 s runs, with 300 writers and 2,000 dashboards on a small table and everything on one four-core machine, gave:

| Moment | Append p99 (ms) | In PUT p99s | Append p50 (ms) |
|---|---|---|---|
| After a third | 166, 184, 181 | 1.22, 1.21, 1.18 | 97, 97, 100 |
| Uniform | 185, 197, 196 | 1.30, 1.42, 1.26 | 95, 100, 102 |

So the old model flattered the p99 by about 15 ms, or 0.12 PUT p99s, and one run of three now exceeds the target of 1.4. The read-back still helps whenever the write has applied, and the hedged PUT covers the rest.
