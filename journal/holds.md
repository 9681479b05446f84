# The last round of a statement

## Problem

Beside 30 conflicting appends a second, a statement never finds a quiet moment in which to commit. The first release let it log a reservation, and three such merges stalled appends for 12.6 s.
The target is a median hold of 0.2 s, 0.2 s more at p99 for conflicting appends, and 1 s for the slowest.

## Designs

`verification/run-holds.sh` runs the real client and committer in virtual time, with the latencies of S3 Standard. Each row is 200 statements on seed 1, with two servers. Every round reads the new files, computes for 10 ms and writes one
object. Without statements, appends take 98 ms at the median and 183 ms at p99. A hold is timed at the holder, from the grant to the acknowledgement. Times are in ms.

| Design | At once | Median hold | Appends, p99 | Slowest | Median time until all have committed |
|---|---|---|---|---|---|
| `reserveRows` after the refusal, then advance | 1 | 316 | 425 | 689 | 2,182 |
| The committer logs a reservation with the refusal | 1 | 249 | 364 | 588 | 2,051 |
| The committer holds in memory | 1 | 233 | 274 | 545 | 1,946 |
| `reserveRows` | 20 | 323 | 7,568 | 7,904 | 10,189 |
| Logged | 20 | 229 | 406 | 533 | 19,637 |
| In memory | 20 | 232 | 369 | 538 | 14,740 |

If the last round has nothing to write, as when the appends share no key with the statement, the in-memory hold lasts 164 ms, and p99 is 218 ms against 272 ms for the logged one.
Appends to other partitions stayed between 178 and 192 ms at p99 in all of these runs.

The in-memory hold is the default, and the logged one follows two losses, because a direct writer or a second server cannot see memory. The targets for appends are met. The median hold misses its target
by 33 ms when the last round writes: it is one GET, one PUT, the wait for the object in flight, and the commit. Sending the holder each object's files while that object is still being written would remove some of this, and is not built.

In direct mode, at 3 conflicting appends a second, holds are always logged. One statement at a time moves p99 from 383 to 509 ms. Twenty at once move it to 1,420 ms, with 2 s for the slowest, which misses the target. Appends to other partitions
reach 1,103 ms too, so most of that is competition for the log. With `reserveRows`, p99 was 19.9 s.

## What each change gained

- **Confirming the head first.** I expected memory to win by one log write, and it won nothing: p99 was 352 ms, against 340 ms logged. A refusal needs a confirmed head, so it waited for its round's PUT while the hold already ran.
  The committer now confirms the head before it decides, and decides first in the round. That alone gave 273 ms.
- **The budget.** Holds get a fifth of the time, with 300 ms between them. It is the main difference between the fourth and fifth rows: twenty statements take twice as long, and no append waits for more than one.
  My first workload hid this. Its statements added no files, so they committed under each other's reservations, and the slowest append took only 989 ms.
- **Verifying only what was amended.** Virtual time has no processor cost, so I timed a statement that replaces the vectors of 50,000 files of 30 columns, on a memory store and a saturated host. Its lists were already staged, yet the last round took
  0.8 to 1.3 s, nearly all of it the committer verifying them again. It would have lost every short hold. The committer now keeps a transaction's last attempt for 15 s, and checks only the paths that differ, since totals, uploads and
  liveness all add up by path. The client stopped visiting each file too (110 to 12 ms). The last round takes 55 to 98 ms, and 153 ms when cold.

## Telling a delayed writer

The plan was to answer a delayed request at once, so that its client does not fail over and break the hold. But the client must then poll, and misses the holder's log object, or needs a second kind of request that waits.
Instead the committer keeps the request for 150 ms, well below the time after which a client tries another server, and then has it sent again at once. The request is nearly always in the queue when the holder commits,
and clients of the first release need no change.

## When rounds do not shrink

A hold is denied above 64 unexamined files, and lasts 0.6 s. A statement whose rounds take 4 s meets neither limit, and would never finish. So the fourth denial waives the first limit, and logged holds double.
That statement commits under its fifth hold. Appends then wait as long as its round takes, up to the limit that the caller set.
