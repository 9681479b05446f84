# The sequencer's cycle, index and vectors

## The problem

[The first sequencer](change-batches.md) took 0.5 s at the median and 1.1 s at p99. It confirmed the head before each group, needed 48 bytes of memory for each row, and wrote whole vectors. The turns of other jobs stalled it for seconds.

## The roofline

On `s3-standard`, the slowest of five to nine concurrent PUTs takes about 100 ms, and the log's PUT 65 ms. A batch first waits for half of a cycle. Without any computation, that gives a median of 0.25 s if groups run in turn, and 0.215 s if
uploads overlap the previous commit. Each millisecond of computation in a cycle adds 1.5. A compaction's hold adds a GET and two PUTs, and the sequencer's next attempt a GET and a PUT. With a compaction every 2 s, p99 therefore cannot fall much below 0.7 s.

## The changes

| Change | Its own effect |
|---|---|
| A group uploads during the previous commit, on a prediction of the file list. It then searches the real list, and keeps the uploads whose inputs are equal. | After a compaction it writes only vectors again. A group that updates a row which the previous one inserts must wait for its row id. |
| Only a rejection confirms the head. A sequencer's reads go to the committing server. | Taking the read version fell from 16% of the cycle to 2%. |
| The next lease opens after a commit. Opened directly before it, it took the log's PUT first. | The mean commit fell from 174 to 105 ms, holds included, between two runs at different host loads. |
| Rows are copied and encoded by column, and segments are probed, on several threads. | With 30 columns, one thread had been busy for about half of the time, and groups had grown to 1.4 s. Not measured alone. |
| The index consists of immutable, bit-packed segments, each with its own hash table. A sorted file has one for each page. | Under 8 bytes a row for a sorted `bigint` key. One key loads one page, and nothing is ever rebuilt. |
| A vector has up to four parts, whose sizes form a geometric series. | On a vector of 15,000 positions, 100 groups of 30 keys write less than 5 times its size, instead of 100 times. |
| A compaction computes a sorted copy's permutation before its hold, and reads only new parts during it. The committer tells the sequencer of its outputs after the first refusal. | Not measured alone. |
| Turns among statements exempt groups. | Beside two updates, of one row and of a million, the longest commit took 0.8 s. |

## Measurements

These are single runs of `experiments/upserts/UpsertStreams.java` with 10 million rows and 300 streams. The store, the server and the clients shared eight cores with other builds, at a host load of 20 to 60. They show no gain in latency.

| Build | Commits a second | p50 | p99 | Final files |
|---|---|---|---|---|
| Before, with the sequencer in the client and a compaction every 10 s | 3.3 | 0.46 s | 0.98 s | 104 |
| After, through a server, with more frequent compaction | 4.5; 5.0; 3.7 | 0.46; 0.42; 0.58 s | 1.03; 1.82; 1.33 s | 56; 18; 42 |
| The same beside the two updates, which saturated the cores | 1.6 | 1.6 s | 10.3 s | 25 |

In the second of those runs, a cycle took 214 ms: about 85 for uploads, 60 waiting for the previous group, 25 for requests to the server and reads, and the rest for computation.

Three runs of the engine benchmark on the same cores, before the change to leases, had medians of 2, 14 and 61 s, the last at a host load of 130. In the second, batches moved between the two servers' sequencers although neither had failed.

## Not built

- The sequencer could commit small compactions itself. It has their vectors in memory, so they would need no hold.
- The index has no cache on disk, so a billion active keys need a heap of at least 30 GB.
- A reservation delays a whole group, also the batches that it does not cover.
- Positions inline in the entry would save a PUT after a conflict, but each later description of the file would repeat them.
