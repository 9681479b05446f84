# The encoding of the file index

## Problem

A server holds up to 50 million files in at most 150 bytes each, loads 5 million in 5 s, and answers
10,000 plans a second on 8 cores. That leaves 800 µs of CPU per plan, the RPC included, and a plan of
30 partitions returns 3,750 files. An object per file fails the memory limit and lengthens
collector pauses, so the choice was between rows and columns of bytes.

## Options

`experiments/index-encoding/run` encodes 5 million files with statistics on four columns into parts
of 19,000 files, and checks that every part decodes to its input. It runs the encodings alternately,
three times, on one thread. Values are uniformly random, which compresses worse than real data. The
host was shared, with a load average of 30 on 32 cores. Times give the range of the three runs.

| Encoding | Stored (B/file) | Memory (B/file) | Encode (s) | Load (s) | Cold partition: one part | Warm partition (µs) |
|---|---|---|---|---|---|---|
| Rows | 110 | 114 | 0.1 to 0.3 | 0.2 to 0.4 | 2,081 KB, 0.7 to 1.4 ms | 7 to 11 |
| **Rows, Zstandard level 1** | 78 | 114 | 2.0 to 2.3 | 0.8 to 1.1 | 1,481 KB, 3.2 to 4.0 ms | 5 to 6 |
| Byte planes, Zstandard, kept as columns | 56 | 81 | 5.4 to 6.1 | 0.7 to 0.9 | 1,065 KB, 2.7 to 3.2 ms | 55 to 65 |
| Byte planes, Zstandard, converted to rows | 56 | 114 | 5.2 to 5.7 | 2.8 to 3.0 | 1,065 KB, 10.7 to 11.3 ms | 4 to 6 |

The two row encodings serve plans with the same code, so their difference in the last column is noise.

Parquet was not built. It would put Parquet and Hadoop classes into every client and into the cold
start, and its values would still need conversion to rows.

## Decision

Compressed rows. Columns are 28% smaller, in storage and in memory, but gathering a plan from them
is ten times slower: 1.8 ms for 30 partitions, which is over the budget for that plan. Converting
them on load keeps the storage gain at three times the load CPU, and needs a second codec that
handles every mix of statistics. With rows, the log, the parts, the heap and the wire share one
encoding. A removal is matched by comparing bytes, and a digest hashes bytes that already exist.

## Details

- **The bytes sort as the partitions do.** Partition values are escaped instead of length-prefixed.
  A key range is then a pair of byte strings, and every comparison is one `Arrays.compareUnsigned`.
- **A data key is stored as two varints and its packed id**, 14 bytes instead of about 40. Without
  that, a file with a bounds index would be at the memory limit.
- **Blocks are 128 KiB.** G1 gives an array of half a region or more whole regions, so one 2 MiB
  array per part would take 4 MiB on an 8 GiB heap. This was reasoned, not measured. With blocks, the
  measured heap is 3% above the cache's own count.

## Point predicates on statistics

A predicate on a statistics column matches 0.01% of the files, spread over all parts. Each part
builds an interval tree for a column on first use, at 8 bytes per file. The figures are medians of
`FileIndexBenchmark` at 5 million files, one run each, on a host with a load average near 10.

| Change | Key lookup | 30 partitions |
|---|---|---|
| Interval tree with groups of 4 files | 5.5 ms | 391 µs |
| Groups of 8 with one-byte bounds per file, and no search for the ends of a part that is scanned whole (not measured apart) | 2.6 ms | |
| Touching each cache line of a slice before merging it (removed) | | 376 µs, within noise |

The profile showed cache misses in `FileList.get`, so I expected the last change to help. It did not.
What remains of a key lookup is about 10 µs per part, spread over many misses.

A profile of a loaded server then showed the evaluator's own dispatch. With 2 million files, 8 threads
and a partition range in the predicate, three alternating runs gave this CPU time per lookup:

| Change | CPU (ms) |
|---|---|
| Before | 1.57 to 1.68 |
| Dispatch on classes instead of interfaces | 1.35 to 1.50 |
| Also evaluate statistics before partition conditions | 1.32 to 1.37 |

A scan whose parts exceed the cache builds no tree, because it would be evicted before its next use.
