# Index memory, and the commit of a large merge

## Problem

[Statistics by column](statistics-by-column.md#what-is-missed) left a server at 119 to 128 bytes per file against a target of 100. Merges of 50,000 files were 12% slower than at `667468c`, and took 1.35 s
with 30 columns. The slowest plan took 1.8 s instead of 0.24. [scale-runs.md](../measurements/scale-runs.md#wide-tables) has the final runs.

## Memory

A heap histogram at the end of the main job had 89 bytes per file in byte arrays, and 13.5 in integer arrays. Two thirds of the latter were the offsets of files and of their statistics.

| Change | Bytes per file |
|---|---|
| Before, with 4 columns | 119, in one run |
| Cached files and columns are front-coded, with an offset for every 16th | 103, in one run |
| Cached files leave out the omission marker (2 bytes), and a server retains 512 versions instead of 2,048, each with its sorted tail. These were not measured apart. | 96 to 99 |

The stored format is unchanged, and packing on load takes about 3% of the processor time of a cold full scan. Moving the content hash out of the body would save 8 more bytes, but any planned file may be
removed, which needs it. I also wrote a rule that prefetches only the columns that were read since they were loaded. It dropped a column after its first use, so I removed it.

**With 30 columns, the target is missed: 116 to 118.** One earlier run on another machine gave 101, and this is its committer's memory:

| Content | MB |
|---|---|
| Files | 223 |
| The dashboards' column, and its search trees | 93 and 26 |
| The merges' second column | 28 |
| The rest of the heap, with 19 of recent changes | 111 |
| Direct buffers | 25 |

The index with one column thus takes 68 bytes per file. I have no histogram of the final runs, so their further 80 MB is unexplained. The candidates hold whole descriptions of 690 bytes: the preload's
tail in the log cache, and staged lists of 35 MB each, which repeated plans keep in use.

## Merges

The limit is 0.33 s of storage requests. A profile showed that each accessor parsed a file from its start, that the client copied the whole list twice before its first PUT, and that the
server hashed all files and decoded 100,000 paths on one thread.

`MergeCommits`, in `experiments/statistics-layout`, commits through a store in memory. These are its median commits in ms, on three cores of a saturated host.

| | 4 columns | 30 columns |
|---|---|---|
| `667468c` | 217 to 230 | |
| Before | 326 to 391 | 543 to 577 |
| Fields are located once; one task copies, sums and checks each part; removed paths are decoded only when a hash matches (one run, beside 202 for `667468c`) | 218 | 322 |
| Additions are also checked by part, beside the sums for row ids | 156 to 186 | 236 to 287 |

The ranges are three alternating runs. With its checkpoint, a merge of 4 columns takes 631 to 759 ms of processor time, against 861 to 965 before and 530 to 549 at `667468c`.

On four cores, commits, scans and checkpoints shared two threads with three priorities. A priority cannot interrupt a task, and a checkpoint's two merges each process up to 128 MiB in one. Each kind
now has its own pool, and the priority queue is gone. I found this by reading the code and did not measure it alone. The slowest plan fell from 0.33 to 0.62 s to 0.25 to 0.29 with 4 columns.

## What is missed

- **The slowest merge of 30 columns takes 1.2 s.** Its 32 MB take 0.6 s of processor time, of which Zstandard is the largest item, and then 1.2 s more in the checkpoint that they trigger. In a profiled run,
  the four merges over 1 s each began within 1.5 s of another, and the others took 0.55 to 0.89 s. Staging parts while a transaction collects its files would take the client's half off the commit, but
  staged parts must not overlap. Ten times the load was not run again.
- **Servers use 14 to 16% more processor time than at `667468c`.** Storage requests, mostly head probes, rose from 11% to 25% of the samples when the AWS SDK replaced our client, which is about the whole difference.
- **A new process starts 0.2 s later, and its full scan takes 0.4 s longer.** That scan allocated 14 times the size of its files. I removed two copies of each page, and did not measure that alone.
- **Append p99 is 4 to 11% higher, and plan p99 4%.** I did not isolate the cause.
