# The batch map on storage

## Problem

The map from batch id to version is exact and never expires: 78 million records a month, and possibly millions
of writer ids that are used once. A retry must be answered in a few sequential GETs, memory must not grow with
history, and a checkpoint runs about every 10 s, also during a preload at 200,000 records/s.

## Options

| Option | Outcome |
|---|---|
| Size-tiered runs, each merge done within one checkpoint | Rejected without building: the largest merge rewrites the whole history, and the log tail grows meanwhile. |
| A cap on the run size | Rejected: the number of runs, and so of GETs, grows with the table's age. |
| Size-tiered runs with merges that continue across checkpoints | Chosen. A merge advances by twice the new records, rounded up to one 8 MB segment. Its inputs and its partial output are all searched, which is harmless because records never change. |
| A Bloom filter of writer ids in each segment | Not built. It would save one round trip on a one-use writer's commit, but it is 2 bytes of cache per writer, forever. |
| Each writer's last record in the segment's index, if there are at most 8,192 writers | Chosen. A new batch of a known stream is then decided from the indexes alone. |

The fan-in is 4 and not 8: a record is 4 bytes beside a log entry of hundreds, so write amplification matters
less than the number of runs. Blocks use prefix and delta encoding and no general compressor, so a cold
appender loads no native library.

A checkpoint merges only runs of the previous manifest. Merging the new run at once would write an object that
no manifest names, under an upload that is consumed, which the regular cleanup pass would never find.

## Measurements

`BatchRunsBenchmark` on a local directory, one run each, 4 cores of a loaded AMD EPYC, 2 GB of heap. Bytes and reads are
exact; times are noisy. The warm cache is 32 MB. All reads of a lookup are in two sequential rounds: index, then block.

| Records | Per checkpoint | Writers | Records/s | Slowest checkpoint | Stored B/record | Written B/record | Largest manifest | Reads, cold retry | Reads, warm retry | Reads, warm new batch |
|---|---|---|---|---|---|---|---|---|---|---|
| 78,000,000 | 2,000,000 | 300 | 2,700,000 | 964 ms | 4.2 | 10.5 | 3.5 KB | 14.2 | 3.2 | 0.0 |
| 10,000,000 | 100,000 | one per record (UUID) | 770,000 | 356 ms | 42.3 | 131.8 | 6.0 KB | 23.6 | 8.8 | 8.7 |
| 2,600,000 | 300 | 300 | 110,000 | 175 ms | 4.0 | 31.3 | 1.7 KB | 18.4 | 0.6 | 0.0 |

The weak case is the second: each one-use writer costs about nine parallel 16 KB reads.

## End to end

`experiments/scale/run-batch-history` repeats the retries through the client, a server and the simulator, at
78 million batches. [scale-runs.md](../measurements/scale-runs.md#retries-of-old-batches) has the figures. Its table takes under ten minutes to
write, because it bypasses the commit loop, where each one-use writer would cost a search of the runs.

The first counter reported chains of up to 6 GETs, where the code allows 2. It counted a hedge as a later
read, and a hedge of the previous retry as an earlier one. Counting each distinct read once gave 2.
