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

Not built: a cache of plans. At 15 versions a second, a cache by version would hit an estimated 15% of this workload. One that lasts for a
checkpoint would hit about half and save about 25 µs a plan, but its entries would survive young collections, whose pauses set the stale p99.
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

The overload runs are in [performance.md](../docs/performance.md#plans-under-overload).

## Remaining bottlenecks

- **Goodput under overload is not steady.** One core finished 3,300 to 12,200 linearizable plans/s in different 5 s periods. The JIT
  compiler took 20 to 26% of that core, and the scan waits mostly for DRAM on a shared host; neither was isolated as the cause.
- **Scaling to 8 servers is not shown.** One-core servers reached 3,100 to 6,200 plans/s each, where the 8-core server's CPU cost predicts
  9,000. They were measured 7 s after being pinned, probably while still compiling, and the host withheld about one core during that round.
- **One window covers all servers of a table**, so a congested server slows a client's reads from the others. That may be why 8 servers,
  at 0.8 cores each, served no more than 4. A window for each server is the next step.
- **Long scans bypass the queue.** They run on the background threads, and only the window and the count of pending requests bound them.
- **Many separate client processes** were not measured: the generator's dashboards share four catalogs.
- **Head probes** cost about 230 GETs/s for each server at any plan rate, because each probe reads two keys every 10 ms.
