# Change batches and the sequencer

## The problem

A stream that changes tags had to run each micro-batch as a merge. Each merge scanned every key of its partitions, and each commit made all other merges redo a round. On 10 million rows, 16 streams reached 0.54 commits/s,
and 300 streams committed 1 batch of 600.

## The design

The batches of a process wait in one queue. One thread takes all of them, finds the old rows, and commits an ordinary transaction whose members are the batches. The log's conflict check makes a stale or second sequencer harmless.
The options below were compared by reasoning, unless a number is given.

| Question | Chosen | Rejected |
|---|---|---|
| How the index follows other writers | Each group scans its snapshot for files. The index caches keys by path and vectors by identity, so appends, merges, compactions and restores need no code of their own. | Applying log entries needs a case for each kind of commit, and one missed entry deletes a wrong row. It would save the scan, which is 2% of a cycle. |
| Layout of the index | One chained hash table over all cached files. A search unlinks the deleted rows that it passes. | A table for each file costs a probe for each key and file. Open addressing takes quadratic time to load a key with many duplicates, which appends allow. |
| A working set above the memory limit | Files that do not fit are read for each group. | Evicting the least recently used file would miss on every file, because each group visits them in a cycle. |
| Delete markers | Rows of a data file whose vector deletes all of them. Readers, the export, restore, cleanup and erasure already treat such rows correctly. Only the compaction planner and a statement's removal of whole files had to learn to keep them. | A new file attribute would have to be filtered by every reader, where a mistake shows a deleted key, and included by erasure, where a mistake keeps one. |
| Encoding of a batch | Parquet with field ids. It is stable, and the existing reader adapts it to a later schema. | `BatchCodec` is faster, but uncompressed, positional and free to change. |
| A batch that is invalid only after earlier members | The group ends before it, and it is judged on the next committed version. | Rejecting it at once is wrong if the log then refuses one of those members. |
| A key on nullable columns | The alteration reads `IS NULL` in a transaction, and the log checks the statistics of later files. | Refusing them would exclude nearly every imported table. |

## Measurements

`experiments/upserts/UpsertStreams.java` sends 1,000 distinct keys from each thread every 10 s: 900 by Zipf's law, and 100 new. The key has three columns, and the table has four partitions. The simulator ran `s3-standard` on one node, with one server and its
default compaction. The client had four cores of a 32-core host that other builds kept at a load of 22 to 60, so the times are pessimistic. Each run checked every final row, and omits its first 20 s.

| Rows | Threads | Sequencers | Batches in commits | p50 | p99 |
|---|---|---|---|---|---|
| 10 million | 300 | 1 | 900 in 89, 92 and 91 | 0.52, 0.48 and 0.51 s | 1.11, 1.09 and 1.12 s |
| The same, with a profiler and a host load of 90 to 120 | 300 | 1 | 1,200 in 96 | 0.63 s | 1.35 s |
| 10 million | 1 | 1 | 5 in 5 | 0.30 s | |
| 2 million | 300 | 4 | 900 in 56 | 3.2 s | 7.9 s |

The first batches took up to 2.6 s, while the index loaded. An earlier figure of 12 s was the benchmark's own fault: it loaded 300 table handles after starting its clock.

This misses the goal of 0.3 s and 0.6 s. A cycle takes 0.33 s, and a batch waits for half a cycle before its own. Samples of the sequencer's thread divide the cycle as follows:

| Share | Work | Possible remedy, not tried |
|---|---|---|
| 33% | The slowest of five concurrent PUTs | Overlap them with the previous group's commit. |
| 28% | The commit | |
| 16% | Confirming the head before the group | Read the sequencer's own last version instead. Only a rejection needs a confirmed head. |
| about 10% | Probing the index, mostly the test of each row against its file's vector | Compare a stored hash first. |

On local disk with a 2 GB heap, `tablelog upsert` took 17 s to insert 5 million CSV rows, 14 s for 5 million partial updates and deletes, and 2.2 s for 1,000 rows on that table. `lookup` took 0.9 s. These are single runs, and include the start of the JVM.
