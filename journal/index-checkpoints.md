# Incremental checkpoints of the file index

## Problem

A checkpoint is written about every 10 s, for 140 KB of log. The index has 0.5 to 5 GB, and the
checkpoint may write 10 times the log bytes. Even that short tail touches 400 partitions, and a
preload touches all of them. A cold plan must read few objects, and removed files must leave memory.

## The index is a sum

Each part adds and removes files, and a file is live when its count is 1. The log guarantees that a
removed file is live, so the parts have no order. Any parts can be merged over any key range, and a
restore needs no sequence numbers. The digest is a sum as well, so each checkpoint is checked against
the log without reading the parts that it keeps.

The cost is that pruning must treat an addition and its removal alike. Summaries and bounds indexes
therefore only narrow the input of the one evaluator, and files with inverted bounds are refused.
`FileIndexPropertyTest` compares random predicates with a plain set for this reason.

## Options

Only the chosen policy was built. The others were rejected on these estimates.

| Policy | Estimate |
|---|---|
| Rewrite each touched partition range | 3 parts of 2 MiB for the hot partitions, 40 times the log; the whole table for uniform appends |
| Leveled merging | 15 to 25 rewrites per byte for a uniform preload of 5 GB |
| Size tiers of whole runs | Few rewrites, but one merge of the whole table, and a merge job's removals wait for it |
| **Size tiers of overlapping parts, plus merges where removals are dense** | One rewrite per tier, in jobs of at most 128 MiB |

A credit bounds the total: each byte of the tail allows 4 bytes of large merges. When merging falls
behind, more parts overlap, and a merge of more parts removes more overlap per byte.

Checkpoints copy staged file lists instead of referring to them. That costs one rewrite. In return, a
list that spans all partitions adds no permanent overlap, and cleanup needs no exception.

The manifest has one level, at 215 bytes per part. A second level would shrink it at 50 million files
and add a round trip to every cold plan.

## What went wrong

`FileIndexTest.reclaimsTheSpaceAndMemoryOfRemovedFiles` replaces the oldest 0.5% of the files, in all
partitions, at each checkpoint.

| Policy for removals | Index size / live bytes |
|---|---|
| Merge the first dense range, with whatever credit there is | over 1.6 |
| Merge the densest range, and wait for the credit of a full job | over 1.6 |
| Also give a removed byte twice the credit | 1.11 to 1.20 |

I first blamed starvation of the high keys. The real cause was credit: about half of each job
rewrites parts that cross the ends of its range.

With one such job per checkpoint, 200 merges of 50,000 files left a table of 50 million files at 148
bytes per file after 30 more checkpoints. A checkpoint now runs up to four. At 5 million files, that
cut the index right after the merges from 700 MB to 578 MB, of which 551 MB are live.

Saved credit was at first spendable all at once, and one checkpoint of a 50-million-file preload took
8.8 s. A checkpoint now spends at most 512 MiB of it.

## Measurements

`FileIndexBenchmark`, on a local directory, one run each on a shared host. The ratio is stored
checkpoint bytes, manifests included, over the stored bytes of the entries' file sets. That is stricter
than the ratio to whole log objects. Depth is the most parts that cover one key.

RESULTS

The last phase spends the credit of the merges before it. The bound is amortized, and does not hold for
every window.
