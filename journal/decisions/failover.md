# Failure detection and failover

**Problem.** The slowest append must stay under 1 s when the committing server is killed or paused. A kill closes the connection; a
pause says nothing. Two servers that both commit compete for the same log keys, so a false alarm is expensive.

## Options

1. **Send the request to the next server after a timeout of about 300 ms.** Not built. A healthy append has a p99 near 210 ms on
   `s3-standard`, and 0.2% of storage requests stall for longer, so this would start a second committer many times a minute, and for every
   request in an outage. Staged commits would need their own timeout.
2. **Ping a silent server (chosen).** After 100 ms without any answer from a server that has pending requests, the client pings it. The
   ping uses no storage. After 300 ms of silence all pending requests move at once. A server that answers pings but holds a request gets
   2 s plus four times the usual latency, and then exactly one more server is tried. The detector counts its own timer ticks, not elapsed
   time, so a pause of the client suspects nobody.
3. **Continuous heartbeats.** Not built: 23,000 mostly idle clients would send more heartbeats than requests.

Reads stay on one server per table handle. With a server per request, a handle would often carry a version that the next server has not
seen, and a bounded-staleness read would wait for storage. This is reasoned, not measured.

## Measurements

All runs: real processes, `s3-standard`, three servers, 300 appends/s, 500,000 files, on a shared 32-core machine with a load average of
27 to 140. Each row has three faults of each kind. No append failed.

| Version | Driver | Slowest append, pause (ms) | Slowest append, kill (ms) | Slowest plan, kill and restart (ms) |
|---|---|---|---|---|
| The standby only follows the log | a scratch open-loop driver | 664, 914, 546 | 470, 404, 457 | |
| It also checks the store and searches the batch runs; detection at 300 ms instead of 350 | `bench` | 450, 416, 470 | 381, 444, 556 | 438, 627, 1625 |
| Reads return to a restarted server after 4 s of warming copies | `bench` | 421, 427, 537 | 509, 497, 618 | 356, 369, 306 |

The first two rows differ in two changes and in the driver, so the gain of each change is not known. The `bench` rows use
`testing/workloads/failover.json` with the smaller table and six server faults, and had no violation. SIGTERM gave 459 to 688 ms in the first row.
The compile warm-up before readiness and the standby itself were not measured against their absence.

Through a 30 s outage of storage, no append failed, no server was suspected, and the slowest append took 31.9 s.

## Wrong guesses

- A server that answers pings is not ready for reads: it has not loaded the table. That caused the plan of 1.6 s.
- Rotating the append lease only when it is known to hold orphans would save log records. But cleanup deletes nothing under an open lease,
  removed files included, so the lease rotates once per timeout. With 3,000 writers and 30 s leases, cleanup then lists about 75 closed
  leases per second.
- Nothing tied a client's warehouse to its servers'. A client with another location would have committed paths of files that it wrote
  elsewhere. Each call now carries the location. Two stores with the same bucket name behind different endpoints still look alike.

## The paused server, again

All runs are `failover.json` on 6 cores of a shared 32-core host, with a load average of 30 to 190 and up to 21% stolen time. The noise is
larger than most changes, and other changes landed between the builds, so no single gain is established.

The pause comes about 13 s after the other server has restarted. That server still loads its index and runs uncompiled code when it inherits
all commits and plans. It then stays silent for 300 to 700 ms, repeatedly, and the clients have no unsuspected server left.

| Build | Slowest append, pause (ms) |
|---|---|
| Earlier: baseline; `433d39f`; `68355cb`; two runs of a variant | 702; 492; 8,673; 2,122 and 681 |
| `d92bc89` on this host | 4,488 |
| Binary search of the writers' batch maxima, which each writer's first commit had scanned in every run | 2,918 |
| Plans leave the transport threads | 5,695, and a stall of 15 s while the restarted server loaded its index |
| The same with pre-touched heaps, as in all later runs | 736; 604 at a later commit |
| `144f343` | 2,802; 1,401; 1,298 |
| Two spare scheduler threads, and requests go to the last server heard while all are silent (`8046e11`) | 412; 398; 37,240; 26,038 |

In the last two runs the generator was seconds late throughout, also outside the faults. Two runs of `hot-partitions.json` with that
build collapsed as well, the second while the host ran out of memory. With 10 cores and free memory, three runs of `failover.json` and one of
`hot-partitions.json` at `4fee845` held; earlier-performance.md has them.
The remaining bottleneck is processor time on a cold server.

### A server that is cut off from storage

The stall timeout was 2 s because the second server always committed, and so competed with the first. The same happened after every outage,
when both held each request. The client now names the first server as slow, not unreachable, and the second one redirects while the first is
writing the log. That makes a timeout of 0.5 s safe. `BusyServerTest` bounds the slowest commit at 1 s on virtual time; real processes were
not measured.

### The backlog of an outage

| Build | Drain time (s) |
|---|---|
| `d92bc89` on this host; 20 s on the earlier machine | 11 |
| Bounded plan queue, and no competing second server | 14; 19 with a profiler; 16 |
| A second server without storage gets only two copies a second | 13; 29 on the saturated host |
| The same without dashboards, on a small table | 5 |
| `4fee845` with dashboards, on 10 cores of a quieter host | 6.5 |

On 6 cores, no gain is measurable with dashboards: the 12,000 waiting plans compete for the same 6 cores in the generator and the servers. Without them,
the first 3,000 commits end after 0.7 s, and the server's queue stays short while each writer opens a lease and commits six batches in turn.
