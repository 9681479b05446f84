# The plan path, and overload

## Problem

One 8-core server must answer 10,000 one-partition plans a second. At `d92bc89` some runs did, and in others throughput fell far below the
offered rate and never recovered. The suspect was the clients' fall back to direct mode.

## Cause

The fall back is a late effect. With CPU time measured by thread, a collapse has a trigger and a mechanism that sustains it.

- **The trigger is any short loss of capacity.** Here it was page faults: the first touch of a gigabyte costs 0.55 s in these virtual
  machines, and a generator whose heap grew spent 2.2 of its 5 cores in the kernel. With both heaps touched in advance, `d92bc89` holds
  10,000/s. On 8 cores for everything, the generator is the limit and not the server: it needs about twice the server's CPU.
- **Nothing bounded the reads in progress.** The backlog sat in socket buffers and executor queues, where no limit saw it, and each answered
  read held 12 KB in the client until its turn. The generator's collector then took 1.2 to 2.1 cores while the server was half idle.
- **Plans ran ahead of commits and pings**: stale ones on the transport threads, linearizable ones in the commits' task queue. Clients
  then found the server silent and began to load the index themselves.

## Roofline

A plan has about 125 files, or 12 KB, so 10,000/s is 1 Gbit/s. The limits are estimates, and cycles assume 2.6 GHz.

| Step | Limit (µs a plan) | Measured in a profile at 10,000/s, on a loaded host |
|---|---|---|
| Server: search the parts and tail segments that overlap the partition | 4, for 40 DRAM accesses | 18 |
| Server: merge their files and copy them once | 3 | 26 |
| Server: the rest of the scan | 1 | 20 |
| Server: HTTP/2, two more copies, three system calls | 12 | 80, half of it in the kernel |
| Client: three copies, and validation at 20 ns a file | 6 | 20 |
| Client: HTTP/2, system calls, thread wake-ups, timers | 15 | 180 |
| Generator: a path string and a hash for each file | 5 | 20 |

The server's limit is thus about 400 cycles a file, and it uses 3,100 to 3,800 at 10,000/s. At 35,000 to 39,000/s, where system calls are
shared, it uses 2,200 (105 to 110 µs a plan). The path is five times or more from its limit on both sides.

## Changes

These are single runs on a shared 32-core host, with 3 cores for the server and 5 for the rest, or 1 and 7 for overload. A sleeping thread
there lost 4.5% of its time in stalls over 3 ms, so its tails mean little, and its speed varied by a factor of two.

| Change | Gain by itself |
|---|---|
| `PlanQueue` on the server and `ReadWindow` in the client, with digests computed in the callback. They were not measured apart. | No collapse, and no append unfinished. But new plans took 370 to 1,600 ms while the backlog drained, with p99 of 1.5 to 6.5 s, because the server's queue stayed full and refused them. Server CPU rose from 146 to 193 µs. |
| A plan runs on the transport thread unless plans took half of that thread's recent time. | With the next row, 193 to 166 µs. |
| `KeySamples`: a search reads one array of sampled keys first. It costs 0.25 bytes a file. | The search fell from 24 to 16 µs. |
| The `congested` mark, and newest-first order after 250 ms instead of 1 s | While the backlog drains: 105 to 135 ms, with p99 mostly 170 to 320. |

The window sits above retries and routing. A waiting read therefore has no timer and is never duplicated to a second server, and a refused
one keeps its slot during its backoff, which bounds the retry rate.

Not built: [a cache of plans](#no-plan-cache).
A streaming RPC would remove the per-call headers and deadlines, but needs its own draining, authentication and buffer accounting.

## Results

`experiments/plan-path/run` on a dedicated 32-core machine, alternating the commits. Heaps were touched in advance, the server had 8 cores
and the rest had 24. Each cell has three runs of 10,000 plans/s, measured for 20 s after 30 s of warm-up.

| | `d92bc89` | `d8a98df` |
|---|---|---|
| Stale p99 (ms) | 3.1, 2.6, 3.1 | 2.8, 3.3, 3.0 |
| Linearizable p99 (ms) | 71, 70, 68 | 69, 67, 69 |
| Server CPU a plan, stale (µs) | 189, 180, 185 | 170, 184, 165 |
| Server CPU a plan, linearizable (µs) | 168, 190, 179 | 165, 148, 152 |
| Generator CPU a plan, stale (µs) | 354, 337, 340 | 309, 349, 298 |
| Generator CPU a plan, linearizable (µs) | 288, 308, 289 | 281, 261, 271 |
| The server's young collections (ms) | mostly 4 to 5 | mostly 8 to 9 |

So the old commit meets the target too when nothing disturbs it, and the CPU gain is 6 to 15% at the median. The commits also differ by
other work, and the longer collections are unexplained. With growing heaps on 3 + 5 cores of the shared host, `d92bc89` collapsed in four
runs of four. The new code finished every plan in three of three, with p99 of 54 ms, 2.7 s and 23 s.

The overload runs are in [earlier-performance.md](../measurements/earlier-performance.md#plans-under-overload).

## No plan cache

This section is about a cache on the server. Clients later got one, for [repeated plans](repeated-plans.md).

async-profiler sampled one server on 3 cores for 15 s of `plan-peak.json`: 10,000 linearizable plans/s, 132 µs each, 3,413 samples.

| Work | Share of the server's CPU |
|---|---|
| gRPC, with its system calls | 44% |
| The scan, which is all that a cache saves | 26% |
| JIT compiler | 12% |
| Storage client | 9% |

| Cache | Hit rate, computed from the workload's Zipf distribution | Most that it saves |
|---|---|---|
| By version, at 15 versions and 10,000 plans a second | 15% | 4% |
| By version, at the main job's 200 plans a second | 1% | 0.3% |
| The 4,000 hottest partitions (50 MB), if no commit ever invalidated one | 59% | 15% |

The last row is out of reach, because the writers change the 400 hottest partitions, which get a third of the plans. Such a cache would also
test each commit against its predicates, where a mistake returns wrong files, and its entries would lengthen the young collections that set the
stale p99. What is expensive to derive is cached already: decoded parts, key samples and bounds indexes.

## A backlog that exhausted the heap

A soak [failed](load-generator.md#a-soak-that-failed) on a backlog of 108,000 plans. `plan-backlog.json` leaves one of 60,000, and heap histograms
of a 2 GB generator were taken every few seconds while it drained. One run each:

| | `b2143c6` | `97c4704` |
|---|---|---|
| Finished plans that wait for a digest | 4,418 and growing | at most 71 |
| Live byte arrays | 1,665 MB and growing | at most 66 MB |
| Result | no report; killed | every plan finished |

The digest queue held the memory. It now has 64 entries, beyond which the delivering thread computes the digest. The guess that the client held
pages of unfinished plans was wrong for this workload: there were about as many file lists as finished plans. It was possible for larger plans,
so `ReadWindow` now prefers continuations and limits the expected response bytes. Only unit tests cover these two changes. Strict priority was
rejected, because a few full scans would then occupy a small window and starve all other reads.

## Long scans

Key lookups and full scans went directly to the background threads. Now the first step of each waits in a second `PlanQueue`. A limit on
concurrent scans was rejected, because scans that wait for storage would hold its slots. Marking every response was rejected too: one client's
full scans would shrink the other clients' windows to one read. `lookup-overload.json` on one server and 8 shared cores, one run each:

| | `97c4704` | `e6fbdf1` |
|---|---|---|
| Reads pending in the server while the backlog drains | 3,200 to 4,096 | 66 to 252, after a peak of 1,050 |
| Appends, p50 / p99 (ms) | 124 / 382 | 96 / 205 |
| The steady dashboards, p50 / p99 (ms) | 137 / 19,200 | 54 / 17,200 |
| The slowest lookup (s) | 20.8 | 17.8 |

The steady dashboards share catalogs with the lookups, so their p99 is still that of the client's backlog.

## Followers

The first measurement gave 3,100, 7,000, 24,800 and 24,900 plans/s for 1, 2, 4 and 8 one-core servers. The causes, from single runs on a
shared host whose speed varied by a factor of two:

| Finding | Evidence | Change |
|---|---|---|
| **Repeated reads.** A handle discards an answer that is older than one it has delivered, and reads again. Each dashboard planned every 50 ms, so its plans overlapped. | One warm server answered about 8,000 reads/s while 4,350 plans finished; over half of its scans were repetitions. With one read connection instead of two, 10 to 30% of the reads still were. | Dashboards plan every 0.5 s, and there are 8 times as many. With the next row: 9,700 plans/s for 9,900 reads/s. |
| **Starvation.** Found by reading that code: a plan that takes longer than the interval between versions is repeated without end while faster reads use its handle. | `UnreliableServiceTest` | Repetitions pass the waiting reads. From the third on, `HeadReadGate` delays the handle's new reads and commits. |
| **The generator's collector.** | With two servers, Shenandoah took 1.35 cores and the servers were 40% idle, on a saturated host. | The measurement uses the parallel collector. Its gain was not isolated. |
| **One window for all servers.** | At 90 ms a read, four catalogs with 1,024 reads each cannot exceed 45,000 plans/s. | A window for each server. With two servers no gain shows: 18,900 and 11,600 plans/s, against 18,600 and 14,600 with one window; the second runs had a saturated host. |

The repetition could be dropped if P2 covered only a call that starts after another has returned, which is what the history checkers test. It
stays, because P2 as written also covers overlapping calls. A plan of several pages is ordered by its first page only.

## Remaining bottlenecks

- **Eight one-core servers** finish 40,000 to 45,000 plans/s of 48,000 or 64,000 offered, but 4,500 to 28,600 of 128,000, while they idle for
  half of the time. At 64,000 no thread of the generator was busy for more than a third of the time. At 128,000 it holds a backlog of about a
  million plans. Its collector paused it for about a tenth of the time in the one run that logged pauses, which does not explain the loss. The
  two worst runs have no such log. Whether the generator or the client's flow control is the limit is not known.
- **Goodput under overload is not steady.** One core finished 3,300 to 12,200 linearizable plans/s in different 5 s periods. The JIT
  compiler took 20 to 26% of that core, and the scan waits mostly for DRAM on a shared host; neither was isolated as the cause.
- **Overlapping reads on one handle** are still repeated under overload. The time that a call waits at `HeadReadGate` is outside its request timeout.
- **Scans of at most 64 parts with over 1 MB of files** merge on the background threads without passing the long scans' queue.
- **Many separate client processes** were not measured: the generator's dashboards share four catalogs.
- **Head probes** cost about 230 GETs/s for each server at any plan rate, because each probe reads two keys every 10 ms.
