# Reading a range of the change feed

## Problem

The feed of a hot keyed table was slower than its writers: 25 s and 27,000 GETs for 10 s of upserts to 10 million rows. Each commit changes a few rows of nearly every large file, and each split read those pages
again: once for the values, and once more as the counterparts of the new rows. It also read both vectors of each file whole. Spark's default limit of 1,000 files counted each file that got positions, so a micro-batch held two such commits.

## Choice

- `SplitGroups` joins consecutive small splits, up to an estimated 64 MiB of rows. `SharedRows` takes the union of their positions in each file, decodes it once on 32 threads, and serves every split from memory. The splits and their order are unchanged, so one test compares both paths.
- The log's sizes are compressed ones, so the decoded rows have a hard limit too. A group that exceeds it is read in halves, down to the streaming path.
- Positions come from the parts in which two vectors differ.
- Without preimages, old rows need only their key and lineage. An update of the key becomes a delete and an insert, because a reader that applies changes by key would otherwise keep the old key for ever. A table without a key is refused.
- A Spark task takes whole groups, and a group of upserts counts only its new files towards a micro-batch.

## Measurements

`experiments/feed/run` reads 10 s of 30,000 changes a second, of which 5% are deletes, in 8 partitions and four narrow columns. Keys follow the square of a uniform number, which touches nearly every page. Each GET takes 25 ms more than the local disk.
The runs alternated. Other builds shared the 32 cores, and saturated them during the later runs, so compare processor time and requests. Both versions gave the same digest of all rows in order.

| 100 million keys | Reads | Seconds | Processor seconds | GETs |
|---|---|---|---|---|
| 0.2.1 | one of 10 s | 98; 104; 207 | 111; 112; 97 | 27,900; 27,900; 27,500 |
| Groups | | 1.4; 1.3; 4.0 | 6.8; 6.9; 6.8 | 1,072; 1,111; 1,060 |
| Groups, without preimages | | 1.2; 1.2; 3.3 | 4.4; 5.1; 5.0 | 752; 789; 775 |
| 0.2.1 | five of 2 s | 100; 238 | 115; 103 | 27,900; 27,500 |
| Groups | | 3.6; 23.3 | 18.7; 18.7 | 2,937; 2,876 |
| Groups, without preimages | | 2.3; 10.0 | 9.4; 7.7 | 1,452; 1,432 |

With 10 million keys, one run each: 20.4 processor seconds and 8,820 GETs before, 4.9 and 710 with groups, and 3.6 and 709 without preimages. The gain of reading only differing parts was not measured by itself, and neither was Spark or Flink.

A reader that polls every 2 s needs 1.9 cores with preimages and 0.9 without, so four cores should keep its lag near 3 s. That is an estimate from these figures, and no run beside live writers.

## What stands in the way

Each read still decodes nearly the whole table, or its key and row id columns, so its cost follows the table's size: at a billion keys or 30 columns it falls behind again. Without preimages, old rows are read only to tell a delete from an update, and an insert from an update.

| Idea | State |
|---|---|
| A new row whose id lies outside its file's range is an update | Wrong: the sequencer gives reserved ids to inserts, and a restore brings old ids back. |
| Store the deleted keys beside the positions | Rejected on paper: that object lives as long as any file uses one of its parts, which a filtered purge would have to learn. |
| Let a group of upserts declare which positions are deletes, and which of its rows are inserts | Not built. It holds no values, and the feed would read only the pages of real deletes. |

Flink's source reads groups too, but has no form without preimages, and reads the keys of postimages in a second pass.
