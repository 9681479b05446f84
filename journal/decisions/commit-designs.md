# One entry for each object, group commit, or pipelining

## Roofline

A commit needs one conditional PUT: 60 ms at the median and 137 ms at p99 on `s3-standard`, with
0.2% of requests stalled for 0.3 to 1.5 s. The mean is about 64 ms.

| Resource | Limit |
|---|---|
| Sequential objects | 1 / 64 ms = 15.6 a second, whatever they hold |
| Latency with group commit | the rest of the PUT in flight (about 36 ms) plus one PUT, so about 97 ms at the median |
| Upload bandwidth | 45 MB/s / 320 bytes = 140,000 entries a second, with unbounded latency. With objects capped at 4 MiB (153 ms each), 85,000 a second |
| The loop's one thread | at 10,000 commits/s, 100 µs for each commit; time between two PUTs adds directly to latency |

## Measurements

`experiments/commit-designs/run` sends opaque 320-byte entries in an open loop (Poisson arrivals)
through each design, against a three-node simulator, with the product's S3 client and hedging. It
reads the log back and checks every acknowledged version. The five designs ran at the same time, for
90 s, three times, on a busy shared host. Cells list the three runs.

| Design | Offered | p50 (ms) | p99 (ms) | Objects for each commit |
|---|---|---|---|---|
| (a) one entry for each object | 30/s | 45,000; half never finish | unbounded | 1.00 |
| (b) group commit, no hedging | 30/s | 100, 99, 101 | 1246, 967, 1132 | 0.43 |
| (b) group commit | 30/s | 98, 96, 97 | 209, 201, 207 | 0.46 |
| (c) pipelined, 2 slots | 30/s | 81, 82, 80 | 165, 171, 172 | 0.68 |
| (c) pipelined, 6 slots | 30/s | 71, 71, 71 | 155, 149, 153 | 0.95 |
| (a) one entry for each object | 300/s | 95% never finish | unbounded | 1.00 |
| (b) group commit, no hedging | 300/s | 101, 102, 102 | 943, 955, 660 | 0.05 |
| (b) group commit | 300/s | 98, 100, 101 | 193, 200, 208 | 0.05 |
| (c) pipelined, 2 slots | 300/s | 87, 88, 88 | 177, 181, 177 | 0.08 |
| (c) pipelined, 6 slots | 300/s | 84, 85, 85 | 166, 168, 175 | 0.22 |

Design (a) commits about 15 a second at either load. Hedging by itself cuts p99 by a factor of 3 to
6, and costs about a tenth more PUTs, which the last column does not count. I expected stalls to put
the unhedged p99 near 700 ms. It is worse, because one stall delays every commit queued behind it.

The pipelined writer measures the write path only: it has no competing writer and no conflict
checks. Its protocol is checked separately by `experiments/commit-designs/pipelined.pml`, with the
product model's actors and assertions for P1 to P5. All five scenarios hold (4.6 to 23 million
states, with one reservation of two slots). Two seeded bugs are caught: ignoring the record in
flight, and a direct writer that puts a record in a reserved slot.

## Decision

Group commit with hedging stays. Pipelining should not replace it:

- It gains 26% at 30/s and 15% at 300/s, for 2 to 4 times the PUTs. Even two slots exceed the budget
  of 0.6 log writes for each commit at 30/s.
- The gain shrinks under load, since an acknowledgement waits for the slowest earlier PUT in flight.
- It weakens "saved exactly when its entry exists": an entry can exist behind a hole, with no version
  yet. A failover must first fill the dead server's slots, which costs another round trip.
- A record must be valid with and without each record in flight, so a transaction cannot use a lease
  or a file from the last few objects.

Pipelining would be worth another look on a store with a much slower PUT, where latency matters more
than the request count.
