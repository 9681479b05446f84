# Bursts, the tail and fairness in the commit loop

The runs share the noisy host of failover.md. Old and new were not alternated three times. `a / b` is p50 / p99 in ms.

## Aligned bursts

A burst's first request took a PUT alone, and the rest waited for two. A fixed delay would cost every lone writer, so only a table that has
had a burst waits. It continues while a step's arrivals save more time than the waiting requests lose.

| `aligned-bursts.json` | 300 writers | 3,000 writers |
|---|---|---|
| `68355cb`, on 8 cores of its own | 164 / 211 | 220 / 460 |
| `d92bc89` | 170 / 214 | 324 / 863 |
| Gathering, read-back and faster batch lookups | 146 / 336 | 270 / 482 |
| Also the next state computed during the PUT, and pre-touched heaps | 104 / 140 | 266 / 529 |
| `8046e11`, on a saturated host | 172 / 721 | 400 / 618 |

A trace of a good burst of 3,000: 65 ms until all gRPC calls have arrived, 17 to decide, 6 to encode, 95 for the PUT of 870 KB, and 29 to
answer. Applying the object, 12 ms, now overlaps the PUT. The target of 155 ms leaves 75 ms for all processor work, and the client's
profile is flat. Deciding requests while they arrive would save 17 ms at most, and is not built. Batched calls would help only a generator
whose writers share connections. The cap of 4 MiB for an object does not bind.

On 20 idle cores, warmed bursts of 3,000 take 137 to 183 ms at the median, of which the server's trace shows 22 to 31 for arrival, up to 10 for the last
gathering step, 13 to 24 to decide, 4 to encode, 71 to 112 for the PUT and 10 to 17 to answer.

| Tried or considered | Result |
|---|---|
| 32 connections instead of 4 | No gain: p50 166 ms with both. Arrival took 36 to 54 ms, and the answers 27 to 53. |
| A faster decision | Its profile is flat, and mostly the first touch of each request and lease. |
| Compressed log objects | Not built. By estimate it saves 12 ms of the PUT, and costs a format version. |
| The first burst | It takes 214 to 251 ms, because the server must first look up each writer's highest batch, in code that is not compiled yet. `aligned-bursts.json` has six bursts, so that one alone sets p99. |

## The tail

A hedged PUT cures a slow request. When only the response is slow, the hedge gets ALREADY_EXISTS and then needs a GET. The writer now sends
that GET when the PUT passes its 75th percentile, which costs no log write. At 300 commits/s, p99 was 1.21, 1.35, 2.48 and 5.6 times a PUT's
p99 before the last failover change, and 1.21 and 1.26 after it, without the two saturated runs. One run at `d92bc89` had 1.88. Log writes per
commit are 0.50 at 30/s and 0.05 to 0.06 at 300/s.

The simulator applies a write after a third of its latency, which favours the read. On S3 the gain may be smaller. Reading earlier would also
lower the median there, but by my estimate it would shorten the rounds beyond 0.6 log writes per commit.

## A writer behind a busy server

| Option | Verdict |
|---|---|
| Forward to the address in the log | The client would trust a host that the user never configured, and has no token for it. |
| The server commits requests from an inbox in the store | Control records have no id, so a repeated one cannot be recognized. |
| The server always leaves gaps | Costs every table latency. |
| **The loser asks for a gap in `log_yield`** | One GET for eight objects on a busy table. |

Beside 300 commits/s, a direct writer opened leases for 35 s. Before: 10 records, in 0.5 to 19.5 s each, on busier cores. After: 34 records,
in 0.1 to 1.3 s, with the server's appends at 114 / 378. Several direct writers race for the same gap, so their bound is only statistical.

## Direct mode

A trace of eight saturated writers shows 14.3 objects a second, near the limit of 15.6; the ladder has no step between 10 and 16. A queueing
model gave nothing for merging the winner's read into the probe, or for a wider probe. It predicted a 25 to 45% lower p99 if the backoff
starts after five losses instead of one. Measured p99 at 10 commits/s: 3,128 and 2,504 before, 1,282 after, for 3.3 instead of 3.0 PUTs per commit.

Uploads over 4 MiB remain unhedged. They carry only data files; staged file lists are plain PUTs, which are hedged.
