# Group commit without a server

## Problem

A direct writer took one log object for each commit, and a conditional PUT takes 64 ms, so the log could not pass about 15 commits/s. At 30
commits/s from 300 processes, the losers' probes and retries grew without bound. Beside a busy server, a direct writer asked for a pause through
`log_yield`, which cost every other writer its latency.

## Options

| Option | Verdict |
|---|---|
| Unique keys that the committer lists | Not built. A listing takes 250 ms at the median and 1 s at p99, and commits would depend on it. |
| A dense queue of slots, each created if absent | Not built. Writers would race for slots as they did for log objects. |
| Every competitor reads all slots before its attempt | Not built. The reads would grow with writers times slots. |
| **The last winner offers a number of slots, and only it polls them. Writers overwrite a random one.** | Chosen. It uses at most 128 keys, and an overwritten request is stored again. |

Appends are idempotent by their batch ids, but a writer also opens leases, and a cleaner has its own records. Without yielding, all of them must pass a busy
server. So the log holds a receipt for each stored request, which makes any record land at most once and tells the writer its lease id. A copy expires
after 64 objects, which bounds the search for receipts.

Some answers are reversible, such as the error for a commit that needs format version 2. A writer therefore stores only what its own state accepts,
and a copy is void once the definition changes.

## Measurements

`testing/verification/run-direct.sh` runs in virtual time with the latencies of `s3-standard`, for 40 s after a warm-up. Latencies are p50 / p99 of the commit call, in ms.
Yielding is the code just before this change, under the same driver. Rows have one seed unless they list several.

| Load | Yielding | GETs, conditional PUTs a second | Inbox | GETs, conditional PUTs a second |
|---|---|---|---|---|
| 1 writer, 1/s | 70 / 97 | 0, 1 | 70 / 97 | 0, 1 |
| 8 writers, 4/s | 127 / 357 | 139, 4 | 141 / 328 | 140, 5 |
| 8 writers, 8/s | 159 / 666 | 154, 14 | 366 / 606 | 353, 7 |
| 8 writers, 16/s | 302 / 2,172 | 204, 43 | 364 / 884 | 552, 7 |
| 300 writers, 30/s | 4,180 / 39,484; 3,866 / 39,224; 6 to 7% unfinished | 19,400, 532 | 504 / 977; 522 / 1,083; 513 / 1,112 | 1,940, 6 |
| 300 writers, all at one instant every 10 s | not run | | 1,517 / 2,852 | 2,443, 69 |
| 8 direct writers at 4/s, beside a server at 300/s | 452 / 2,024 | 196, 32 | 430 / 751 | 534, 17 |
| That server's own commits | 124 / 647 | | 100 / 196 | |

The inbox loses at the median under moderate contention, where a second race would often have won.

On separate machines, `direct-writers.json` gave 571 / 1,259 with a maximum of 1,906, and the store got 2,260 GETs a second. The first release left 54% of those appends unfinished.

## What I got wrong

I expected the slots to dominate the requests. The first version sent 7,900 GETs a second, mostly because each writer probed the 60 objects that it had missed
with windows of 32 and 192 keys. Catching up through the hint and the packs cut that to 1,930 by itself, and the latency from 561 / 1,100 to 504 / 977.
For a backlog of 2 s, its extra round trips raised the median from 141 to 174 ms, so it applies only from 4 s on.

The simultaneous burst misses a p99 of 2 s, because 300 requests need several passes through 128 slots. No variant reached it:

| Variant | Burst | 8 writers, 4/s |
|---|---|---|
| As built: a first offer of 24 slots, at most 128 | 1,517 / 2,852 | 141 / 328 |
| A first offer of 128 | 1,202 / 2,513 | 144 / 639 |
| At most 512 | 1,486 / 2,319 | 141 / 328 |
| At most 512, and a first offer of 96 | 1,460 / 2,178 | 145 / 544 |
| The same, after one lost race instead of two | 1,211 / 2,185 | 338 / 657 |

512 slots look free here only because clients have unbounded processors. One process would send about 3,000 GETs a second, so I kept 128.

## Mixed releases

The first release ignores offers and receipts, and never reads a slot, so it cannot land a copy. Neither release makes room for the other's direct writers,
which may time out beside a server that is never idle. Keeping `log_yield` for the length of an upgrade was not worth a second mechanism at first, but [servers now honor it](../bugs/0.1/log-old-direct-writers-starve.md).
