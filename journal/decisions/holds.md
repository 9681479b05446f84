# The last round of a statement

## Problem

Beside 30 conflicting appends a second, a statement never finds a quiet moment in which to commit. The first release let it log a reservation, and three such merges stalled appends for 12.6 s.
The target is a median hold of 0.2 s, 0.2 s more at p99 for conflicting appends, and 1 s for the slowest.

## Designs

`testing/verification/run-holds.sh` runs the real client and committer in virtual time, with the latencies of S3 Standard. Each row is 200 statements on seed 1, with two servers. Every round reads the new files, computes for 10 ms and writes one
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

The in-memory hold is the default, and the logged one follows two losses, because a direct writer or a second server cannot see memory. The targets for appends are met. The median hold missed its target
by 33 ms when the last round writes: it is one GET, one PUT, the wait for the object in flight, and the commit. [Shortening the hold](#shortening-the-hold) closes that gap.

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

## Shortening the hold

Virtual time flattered the design. Once servers exported the durations, the engine benchmark on separate machines had a median of 313 ms over 37 holds, and three expired.

**Roofline.** A hold must contain the upload of the last round's output, the wait for the log object in flight, and the holder's own log object: 60 + 30 + 60 = 150 ms. With nothing to upload, it is 90 ms.
Reading the last files need not be in it, because the committer knows an append about 90 ms before that append is durable.

**Profile.** We traced every request of the Spark drivers in a small engine benchmark on one saturated machine, and read the code between them. Four things were in a hold that the simulation lacked:

| In the hold | Change |
|---|---|
| The driver's first round: building the source's index or downloading a stored source, and deserializing expressions | A hold is requested only after a round in the driver |
| A statistics lookup for every vector that was not staged, at every attempt, and possibly the staging of a list | Descriptions are kept, and lists are staged before the hold |
| Spark jobs, after two released holds or for a large retraction | Tasks run on the driver's threads during a hold |
| Six or seven uploads instead of one, since a merge writes a file for each streamed partition | Each request is sent twice |

The first three were not timed separately. The table has the median hold and the conflicting appends' p99 in virtual time, in ms, for one statement at a time. Without statements, p99 is 185 ms.

| Design | No upload | One upload | Seven uploads |
|---|---|---|---|
| `reserveRows` | 247; 381 | | 351; 457 |
| Logged with the refusal | 168; 269 | 237; 347 | 276; 392 |
| In memory | 174; 215 | 246; 281 | 277; 310 |
| With a preview | 128; 196 | 195; 236 | 223; 261 |
| With uploads sent twice | 128; 196 | 181; 224 | 196; 242 |
| With reads sent twice too | 117; 200 | 164; 211 | 190; 227 |

On separate machines, the engine benchmark had a median hold of 206 ms and a slowest append of 928 ms with all of these changes except the requests sent twice.
[The long merge](../measurements/long-merge.md) found one more cost, which grows with the number of files.

**Pipelining.** The original idea was to let the holder evaluate a log object that is still in flight, and to have every committer verify the checksums of the objects that it assumed. A lost PUT would then have to be undone in a result
that took 40 minutes to compute. The preview pipelines only the reads: files are immutable, so reading one that never commits is harmless, and no check in the log changes. We did not build the speculative form. By calculation it would move the
upload out of the timed hold, but the appends behind it would have to be cut off earlier by nearly as much, and would gain only the difference between a PUT and a GET.

The benchmark's logged design had silently become the in-memory one, because its proxy matched a method signature that had changed. We noticed because the two rows were identical.

## Telling a delayed writer

The plan was to answer a delayed request at once, so that its client does not fail over and break the hold. But the client must then poll, and misses the holder's log object, or needs a second kind of request that waits.
Instead the committer keeps the request for 150 ms, well below the time after which a client tries another server, and then has it sent again at once. The request is nearly always in the queue when the holder commits,
and clients of the first release need no change.

That answer first went through a round like any other, and so waited for up to two PUTs. During the second, the request was not in the queue and could miss the holder's object. The client could also hear nothing for about 330 ms, and with slow PUTs for the 500 ms
after which it tries another server. Under an in-memory hold the timer now answers directly. A logged reservation still takes a round, because only the log tells whether it has ended.

## When rounds do not shrink

A hold is denied above 64 unexamined files, and lasts 0.6 s. A statement whose rounds take 4 s meets neither limit, and would never finish. So the fourth denial waives the first limit, and logged holds double.
That statement commits under its fifth hold. Appends then wait as long as its round takes, up to the limit that the caller set.
