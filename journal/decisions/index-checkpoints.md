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

## Tier inflation

A cold plan of the real 50-million-file table read 20 parts, 27 MB. Its parts were in tiers up to 12,
where 9 holds the whole table. Merges took whole parts, so the outputs of neighboring jobs overlapped at
their ends. Those overlaps looked like extra runs and caused further merges that gained little.
`FileIndexTest.keepsDepthLowWhenRunsExceedOneMergeJob` reproduces this with small parts.

| Tier merges | Mean depth | Final depth | Highest tier | Bytes written / changed |
|---|---|---|---|---|
| Whole parts | 12.7 | 17 | 12 | 5.3 |
| Cut at exact keys between jobs, and where the credit ends | 11.8 | 15 | 11 | 5.0 |
| Also cut where the overlap begins and ends | 10.5 | 9 | 9 | 4.7 |

After a new preload, that plan made 44 to 46 requests in all instead of 58 to 61, and a table a tenth of
the size needs 42 to 46. Reading single blocks with range requests was not built: their offsets and
checksums would double the manifest.

## The cold start

A trace of a cold plan (`experiments/scale/ColdStartTrace.java`) showed two more costs.

- The hint was written only at checkpoints. A head over 32 objects past it cost 224 probes, each on a
  new thread and connection. The hint is now also written at every 16th object. Its gain in time was
  not measured apart.
- The S3 signer initialized after the HTTP client. Overlapping them brought the first response 17 to
  147 ms earlier in all of 8 alternating pairs, with no class data archive and a load average near 70.

About half of what remains passes before the first response, in class loading and client construction.

## Measurements

`FileIndexBenchmark`, on a local directory, one run each on a shared host. The ratio is stored
checkpoint bytes, manifests included, over the stored bytes of the entries' file sets. That is stricter
than the ratio to whole log objects. Depth is the most parts that cover one key.

| Phase | 5 million files: ratio, depth | 50 million, before the fixes above: ratio, depth |
|---|---|---|
| Preload, each commit over all partitions | 1.8, 2 | 3.2, 11 |
| 300 checkpoints of streams and compaction | 1.4, 6 | 4.2, 10 |
| Merges of a fifth of the table | 2.8, 6 | 1.9, 12 |
| 30 more checkpoints of streams | 12.7, 5 | 22.2, 13 |

The preload of 50 million files took 160 s, with generation, staging and checkpoints in sequence.

The last phase spends the credit of the merges before it. The bound is amortized, and does not hold for
every window.

## The ratio over a table's life

A 100 s run at 50 million files wrote 55.8 times its log bytes, and nobody had measured the amortized
ratio. `CheckpointBytesBenchmark` now does: 3.1 at 5 million files and 3.8 at 50 million, both after the
two changes below. I had expected the manifests to dominate, but they are about 0.7 of the 4.1 at full size.

| Change | Own effect |
|---|---|
| Tier merges spend at most 64 MiB of saved credit per checkpoint, not 512 MiB | The same 100 s run writes 16.2 times its log. The preload's pending merges are spread, not removed. |
| The trigger by object count waits until the tail is a sixth of the manifest | With one commit per object at 50 million files the ratio is 9.7. Without the rule, the manifest alone would be about 15 times the tail, by arithmetic. |

The second rule lengthens the tail that a new process reads on such a table, to about 350 objects. A
two-level manifest would avoid that, at one more round trip for every cold plan.

Evenly spread appends at 50 million files use all the credit, and the depth reaches 28. More credit would
lower it, but the phase of single commits has no room left under 10.
