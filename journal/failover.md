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
`workloads/failover.json` with the smaller table and six server faults, and had no violation. SIGTERM gave 459 to 688 ms in the first row.
The compile warm-up before readiness and the standby itself were not measured against their absence.

Through a 30 s outage of storage, no append failed, no server was suspected, and the slowest append took 31.9 s.

## Wrong guesses

- A server that answers pings is not ready for reads: it has not loaded the table. That caused the plan of 1.6 s.
- Rotating the append lease only when it is known to hold orphans would save log records. But cleanup deletes nothing under an open lease,
  removed files included, so the lease rotates once per timeout. With 3,000 writers and 30 s leases, cleanup then lists about 75 closed
  leases per second.
- Nothing tied a client's warehouse to its servers'. A client with another location would have committed paths of files that it wrote
  elsewhere. Each call now carries the location. Two stores with the same bucket name behind different endpoints still look alike.
