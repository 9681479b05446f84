# Repeated plans

## Problem

At 200 plans a second of partitions with 13,000 files, plans took up to 2.8 s at p99, and the appends of the planning process took 1 s. Each refresh merged, sent and validated about 600 KB, or
1.5 MB in format version 1, although about 15 files had changed in its ten seconds. The roofline is the shared head probe and under 1 KB.

## Options

Only the last was built. The costs of the others are estimates.

| Option | Why not |
|---|---|
| The server scans as before, and compares digests of ranges with the client's | It saves the bytes, but the server still visits and hashes every file. |
| Subtract the index of the earlier version, skipping the parts that both share | It needs no new structure, but a checkpoint replaces the hot parts every 8 s, and the replaced ones would have to stay in memory. |
| Filter the change feed | A refresh would visit 150 log objects and 600 files, and 6,000 files at ten times the load. That costs more than a plan of 125 files. |
| **Index the recent changes by partition** | A refresh makes one tree search for each checkpoint and tail segment since its base. |

## Details

- **The history lives in the part cache.** A limit for each table would allow 32 GB at 1,000 tables. The first repeated plan builds each index, so commits do not pay for it.
- **The client never answers alone.** The server picks the version as it always did, so the order of reads needed no new argument. The simulation catches each of four seeded bugs in the difference within ten seeds.
- **A base carries its table's file digest.** Otherwise a long-lived catalog would apply the changes of a deleted and re-created warehouse to the files of the old one. The same check detects a gap in the history.
- **A result is blocks of 512 files,** which versions share. A change copies one block.
- **A read that its handle must repeat** has the discarded answer as its base, unless that had several pages.

Two mistakes. I first decoded each page before requesting the next, which took the overlap out of long scans; pages now decode on first use. And the property test first required equal bytes, but a file
whose statistics are all selected has the omission marker only if it comes from a columnar part. The test now compares identities and statistics.

## Results

[earlier-performance.md](../measurements/earlier-performance.md#plans) has the runs. They compare whole commits, so the gain of the difference is not separated from that of [the other index changes](index-memory-and-merges.md).
On the dedicated machine, `667468c` fell behind in only one run of three. On a slower 8-core machine with a profiler attached, one run each gave a p99 of 2,098 against 191 ms for large plans,
601 against 166 for small ones, and 716 against 227 for appends. The generator's dashboards share four catalogs, so they refresh each base more often than separate processes would.

## Throughput

A server's profile at 3,500 small plans a second, on a saturated host, had 6,871 samples.

| Work | Share |
|---|---|
| gRPC's transport, with its system calls | 28% |
| Storage requests, mostly head probes, which do not grow with the plan rate | 26% |
| JIT compiler | 13% |
| Whole scans | 7% or more |
| Differences | 2% or more |

At 50,000 a second, a plan takes the server 121 µs, against [a limit of 20](plan-path.md#roofline), and the generator 260 µs. That is no better than the 105 to 110 µs measured before: the higher rate comes from
loading the server with four client processes instead of one. In the run that missed, those used 16.7 cores and their timers ran 1.4 s late, while the server used 4.8.
Two changes to the scan were not measured alone: a merge of additions compares whole encodings, and a predicate that key ranges decide is not evaluated again. The largest remaining cost is one RPC for each plan.

**Eight servers give 6.3 to 7.0 times one.** With one client process, they had collapsed to 4,500 a second. Two things flatter the ratio or remain open:

- An overloaded one-core server finishes 7,000 plans a second and is idle for 30% of the time, where `58a0321` finished 7,700 to 10,100. I suspect the advertised window and the dearer head probes, and isolated neither.
- A client does not add read servers by itself. Beyond two, it needs `setReadServerCount`.
