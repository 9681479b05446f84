# Statistics by column

## Problem

Every published figure was for four columns, and the index kept all statistics in each file's record: 116 bytes with 4 columns, and 690 with 30. On a default server with 4 cores and
16 GB, 5 million files of 30 columns did not fit in the cache. Plan p99 rose from 90 to 260 ms, a lookup by statistics took 9 to 14 s, and the first Iceberg load took 134 s.

## Columns or a plain bound

`experiments/statistics-layout/run` builds both for a million files without row ids, and checks a lookup against the input. Rows return all their statistics, as format version 1 does.
Memory is the cache after a lookup on one column. Times are the range of three alternating runs on four cores of a saturated host.

| Columns | Layout, bound | Stored (B/file) | Memory (B/file) | Checkpoint CPU (s) | Load CPU (s) | 30 partitions (µs; KB) | Lookup (ms) | Files of a lookup on column 20 |
|---|---|---|---|---|---|---|---|---|
| 4 | rows | 77 | 118 | 2.7 to 3.1 | 0.5 to 0.6 | 277 to 302; 406 | 0.44 to 0.55 | |
| 4 | **columns** | 79 | 73 | 4.9 to 5.1 | 0.3 to 0.4 | 201 to 213; 144 | 0.56 to 0.67 | |
| 30 | rows, 4 | 77 | 118 | 2.6 to 2.9 | 0.5 to 0.6 | 265 to 284; 406 | 0.41 to 0.48 | 1,000,000 |
| 30 | rows, 32 | 497 | 640 | 7.0 to 8.3 | 2.1 to 2.8 | 634 to 766; 2,358 | 1.2 to 1.5 | 85 |
| 30 | **columns, 32** | 516 | 73 | 11.9 to 12.5 | 0.4 to 0.6 | 187 to 223; 144 | 0.58 to 0.89 | 85 |
| 200 | rows, 32 | 529 | 680 | 8.1 to 9.4 | 2.5 to 3.1 | 694 to 931; 2,508 | 1.1 to 2.0 | 94 |
| 200 | rows, 200 | 3,471 | 4,117 | 24 to 28 | 12 to 17 | 4,789 to 6,383; 15,371 | 5.3 to 7.4 | 92 |
| 200 | **columns, 32** | 549 | 73 | 11.2 to 13.1 | 0.3 to 0.5 | 172 to 214; 144 | 0.56 to 1.1 | 94 |
| 200 | columns, 200 | 3,392 | 80 | 41 to 50 | 0.5 to 0.6 | 190 to 218; 144 | 3.4 to 5.6 | 92 |

A bound alone must choose between memory and pruning: at 4 it returns the whole table for any other column, and at 32 it takes nine times the memory. Columns alone leave the log and the
checkpoints unbounded. So the product has both, and pays 1.4 to 2 times the processor time for checkpoints.

[The first comparison](file-index-encoding.md) rejected columns because gathering a plan was ten times slower. Here identities stay rows, so a plan by partition gathers nothing, and a lookup gathers one
column for its candidates.

## Details

- **One object for a part.** An object for each column would multiply PUTs and garbage by 30. The column directory is in the part's body, not in the manifest, which every new process reads. That costs a cold
  plan by statistics one more round.
- **Parts are sized by files.** A lookup pays for each part, and 2 MiB holds only 3,000 files of 30 columns. The cap of 12 MiB bounds a merge's memory, and explains the last row's lookups.
- **Removals are no longer selected by statistics.** They have none, so a lookup would have merged every removal in the table. A scan now selects additions, and searches the removals for each.
- **An addition in the log is always complete.** The alternative was to let a file with a new vector inherit its statistics. Terms of the index merge in any order, so a merge could cancel the only copy, and each scan would need
  a join. Instead the writer looks them up before it stages its list. That is one more request, and the log repeats the statistics for each vector.
- **Conflict checks look a removal up** in the head, whose parts keep the addition until a merge cancels it, and otherwise in the version before the entry. That happens outside the commit loop. Reservations do not
  look anything up, so they may delay a removal that would not conflict.
- **The log tail stays whole.** The next checkpoint needs all of it, and 16 MiB triggers that checkpoint. The trigger had assumed 128 bytes for a staged file, and now uses the real size.
- **Iceberg manifests** cannot know their readers' filters. The two loads above imply a second for each million statistics, so an export has a budget of 4 million, and never fewer than four columns.

Two mistakes. The check of a removal's remaining statistics compared it with any addition of its path, and refused a live file whose earlier identity was still in a part; the upgrade test found that. And
merges left their complete inputs in the cache for two more checkpoints: with 750,000 files, a heap histogram showed 762 MB of byte arrays on one server and 214 MB on the other. They are now freed once read.

## Winning back the cost of the identity

`FileOperations`, in the same experiment, gives milliseconds for 200,000 files, as the best of 15 rounds in each of three runs on the saturated host.

| | `667468c` | With row ids | Parsed once | As a plan now returns them |
|---|---|---|---|---|
| Validation, which a client does for each plan | 23 to 25 | 101 to 128 | 32 to 39 | 22 to 23 |
| Digest | 6 to 8 | 53 to 70 | 39 to 51 | 27 to 39 |
| Sort, by whole encodings in all four | 224 to 308 | 284 to 349 | 282 to 351 | 204 to 326 |

No identity is a prefix of another, so sorting whole encodings gives the same order without parsing. The host's noise hides any remaining difference. A digest stays six times slower, which is 10 ms for 50,000 files.

## What is missed

This was the state at `9c45bd9`; [a later entry](index-memory-and-merges.md) takes up both misses. Appends and one-partition plans were within 5% of `667468c`.

- **Merges commit 12% slower with four columns, and servers use 13% more processor time.** Since `667468c`, each staged file is also hashed and rewritten for its row ids, and checkpoints transpose. The shares were not measured apart.
  With 30 columns the slowest commit exceeds 1 s; its list is 32 MB, which is compressed, read back and validated. The slowest plan also grows with the width, and I did not find why.
- **A server takes 119 to 128 bytes per file, not 100.** By arithmetic, an identity with row ids, its content hash and its offset take 54, the column 24 and its search tree 5: 83 in all. The 23 bytes that were outside the part cache
  before remain, and I attribute the rest to uncancelled removals and the merges' second column. The two attempts were this layout, and freeing the inputs of merges. Next would be moving the content hash to its own
  section (10 bytes), since only writers need it, and sampling a column's offsets (3.5).
