# From rows in hand to the acknowledgement

An append needs two sequential PUTs, one for its file and one for the log. The targets are 1.2 times that in Java and 1.5 times in Spark, 1 s for the
command, and 5 ms of processor time for 200 Java rows.

`experiments/streams/run` measures all of them on the `s3-standard` profile with one server. The program had four cores of a virtual machine,
and the store and the server four others. Two unhedged PUTs took 126 to 138 ms at the median. Each cell has three alternating runs. "Shared writer" is
the state after the [new Parquet writer](parquet-writer.md), and before the changes below.

## Java

| Median, ms | Previous release | Shared writer | Now |
|---|---|---|---|
| One writer | 215, 204, 203 | 179, 184, 172 | 159, 151, 158 |
| 30 appends a second | 253, 257, 254 | 207, 205, 207 | 183, 176, 169 |
| Processor time at 30 a second, appends 601 to 1,050 | 63, 64, 62 | 18, 12, 18 | 20, 23, 22 |
| Processor time at 200 a second, the next 2,000 | 43, 28, 45 | 8.8, 7.8, 9.3 | 10.0, 10.5, 11.2 |

The largest gap was the lookup of the batch, which confirms the head with a GET. We first meant to drop it, since the commit detects a duplicate anyway. But the
lookup also refreshes the schema: after another process drops and adds a column, rows would silently go to the old one. So a small collection is now written
during the lookup, and written again if the definition has changed. Files and other iterables still wait, because reading them twice may be slow or impossible.

One writer now takes 1.09 to 1.19 times two PUTs. At 30 appends a second it is 1.27 to 1.35, because a commit waits for the log object in flight.

**The processor time is missed**, and the move to the AWS SDK's client in the same period added about 2 ms. Encoding, the roofline, takes 0.4 ms in compiled code.
In a profile of a process's first 3,400 appends, the JIT compilers had about 45% of the samples, the S3 request 20%, the two gRPC calls 17%, and converting and encoding 9%.

| Attempt, one run each | At 30 a second, ms | At 200 a second, ms |
|---|---|---|
| No lookup at all, to see whether a schema check in the commit would pay | 19.6 | 10.8 |
| No optimizing compiler, which a library cannot choose | 9.8 | 6.6 |
| No change, but a run of 20,000 appends | 6.5 afterwards | 6.3 |

So a process that has finished compiling needs about 6.4 ms, mostly in the two RPC libraries.

## Spark

A micro-batch's `addBatch` takes 224, 219 and 222 ms with a local checkpoint, against 244, 232 and 230 before. That is 1.5 times the nominal limit of 150 ms, and
**1.65 times the two PUTs that we measured**. In a wall-clock profile of 209 ms, the upload took 68 ms and the commit 71. Spark's job around the upload took 40, and its bookkeeping the rest.

The first micro-batch of a run compares the checkpoint with the table, and opens a lease. Those now overlap, and a new query skips one lookup. In a warm
application, the first `addBatch` of three queries fell from 718, 620 and 572 ms to 483, 484 and 477.

## The command

These are medians of nine appends of one row, with all processes on four cores.

| Seconds | Previous release | Shared writer | Now |
|---|---|---|---|
| With a server | 1.31, 1.31, 1.33 | 1.09 (one run) | 0.95, 0.92, 0.94 |
| Direct | 1.07, 1.10 (two runs) | | 0.81, 0.78, 0.68 |
| Parquet input, with a server (one run) | 1.33 | | 0.94 |

The command wrote three log objects, to open its lease, commit, and close the lease. Its commit now closes the lease. Two is the minimum, because a file must be
written under an open lease. It also opens its storage connection while it loads the table, and reads small Parquet input without DuckDB. We expected much from
these, but together they only offset the start of the AWS SDK's client, which arrived at the same time: 1.64 to 1.88 s against 1.86 to 1.90 s before, on a slower machine.

The roofline of the requests is about 0.25 s. The rest is the initialization of 7,000 classes. We tried the following, with seven rounds in rotation. The
virtual machine was then much slower than for the table above, **and there the command misses its target even with all of them**.

| Variant | Median, s | Kept |
|---|---|---|
| With Netty's flight recorder events | 1.98 | |
| Without them, which is the base of the other rows | 1.82 | yes |
| Three threads load the archive's classes | 1.80 | no |
| A thread appends to a table in memory | 1.62 | yes |
| Also a gRPC call and an S3 request to a local socket | 1.60 | no |
| No optimizing compiler | 1.58 | for one input file under 4 MiB |
| All warm-ups, and no optimizing compiler | 1.44 | |
