# One pipeline for a keyed table's newest rows

## The problem

The sequencer of 0.2.1 computed one group at a time. It scanned the file list twice for each, decoded batches into boxed rows, and opened a lease for each group.
It overlapped a group with the previous commit only by guessing that commit's row ids, and gave that up beside other writers.
Its groups, combined appends and the workers' compactions of its small files refused each other: in the brief's job, 69 groups committed while the log refused 3,036 commits, on machines that were 63% idle.

## The design

One order holds groups of upserts, combined appends, merges of the sequencer's own small files, and announced appends of other writers. Each is computed from a committed file list and the edits of its predecessors.

| Question | Choice | Rejected, and why |
|---|---|---|
| How does the index roll back? | It never changes. It caches key columns by path, and a lookup takes the file list as an argument, so a rollback discards edits. | One hash table from key to position, as in the prototype, needs an undo log, and 21 bytes a key instead of 5 to 15. It probes once instead of once for each file, which the bounded index should adopt for the newest files. |
| How does a successor get the row ids of its predecessor's inserts? | A commit numbers every position of a new file, but an updated row stores its old id, so that number is never used. The sequencer gives those numbers to later inserts. Without enough of them, a dependent group waits for one commit. | A log record that reserves a range needs a format feature, and a round trip when it runs out. The unused ids appear exactly when there are updates, and work on tables of 0.2.1. |
| Where is a chain checked? | In the round, against the entries after the read version, so a whole chain can share a log object. The committer copies the lineage of the files that a predecessor adds. | Holding a request outside the loop until its predecessor is durable costs two log objects for each link. Sending after the acknowledgement does too; tables without the feature do that. |
| How are other writers' appends announced? | The committer holds the append, and names its files in its next response to the sequencer. A later group admits it. | A call from each writer needs changes in Spark, Flink and the Iceberg catalog, and a writer that dies would stall the order. |
| What is redone after a conflict? | Lookups in the new files, the vectors that changed, and the rows of the keys whose result changed. Their outdated rows get a vector. | Joining all groups in flight into one is simpler, but writes every row again. |
| How do groups take a lock? | The groups that one conflict rolls back, and the batches that have waited, are one job of the commit driver. They share one redo right and one exclusive phase. | With a right for each group, only the first would pass between two merges. |
| Which files do workers leave alone? | Those of up to 8 MiB under a sequencer's open lease that was renewed within 5 s. | A declared predicate would need a log record for each change of the partitions. |
| When does a group start? | After half of the usual time from a group's start to the end of its upload, and at least 1 ms for each file of the last one. That estimate falls fast and rises slowly. | A fixed interval fits one store only. |

## The new records

| Concern | `preceding_attempts`, announcements | Reused row ids | `first_read_version`, the lease kind `SEQUENCER` |
|---|---|---|---|
| Checkpoints, `verify`, `repair`, backup, promotion | They are not logged. | They are ordinary stored ids, below `next_row_id`. | An annotation outside the digests; an enum value that old readers keep. |
| Conflicts | Only the named entries are exempt. | | |
| Restore, revert, the feed, the Iceberg export | A restore is never exempt. | All match rows by id, and none infers an insert from a null. An insert's id can be below those of older rows. | |
| Cleanup, erasure | The lease pins no version. A file that has gone fails the computation, which confirms the head and runs again. | | A purge uses the version as it uses a transaction's pin. |
| Drop, rename, schema and partition changes | An alteration is never exempt, and rolls back every step. | The ids belong to one incarnation's sequencer. | |
| Direct mode | The same code. A chain passes through the inbox as a feature request. | | |

## Measurements

`experiments/upsert-pipelines` with `design=today`: 20 million keys in 8 partitions, 5 columns, the profile `s3-standard`, 40 s of warm-up and 20 s of measurement. The store, the server, the sequencer and the driver share 4 cores of a busy host.
Each row is one run, after which every key matched the model. Rows with different load averages are not comparable, and the gains of the single steps were not separated.

| Load | Sequencer | Load average | Upserts, p50 / p99 | Appends, p50 / p99 | Rows/s |
|---|---|---|---|---|---|
| 100,000 rows/s | 0.2.1, with a worker | 13 | 1.03 / 2.07 s | | 103,000 |
| | pipeline, without one | 19 | 0.34 / 0.51 s | | 100,000 |
| 300,000 rows/s | pipeline, under a profiler | 19 | 1.31 / 2.82 s | | 296,000 |
| 100,000 rows/s, 30 direct appends/s | 0.2.1 | 21 | 26.6 / 32.2 s | 0.30 / 3.54 s | 50,000 |
| | pipeline, before the last two fixes below | 28 to 55 | 1.50 / 3.94 s | 1.01 / 3.56 s | 105,000 |
| 100,000 rows/s, merges of 1,000,000 rows | the same | 58 | 1.02 / 3.94 s | | 100,000 |
| 30,000 rows/s, 30 direct appends/s, merges of 1,000 rows | pipeline, before the last fix | 159 | 2.48 / 6.41 s | 1.62 / 5.58 s | 32,000 |
| | pipeline | 152 | 1.52 / 3.24 s | 1.10 / 4.35 s | 28,000 |

The runs of the pipeline without other writers used a development build that had no filters for unsorted segments. At 300,000 rows/s, probes were 49% of its samples.

In the full-size job on a cluster, with 20 merges that overlap the streams' files, the pipeline before the last two fixes gave upserts 2.1 / 8.3 s and appends 1.8 / 6.4 s.
An earlier run with the lock queue and the serial sequencer, and with other options, gave 0.92 / 7.1 s and 0.53 / 2.9 s. Every merge, delete and worker's compaction rolls back the groups in flight, and the appends behind them wait.
So the gain is shown only for streams without such jobs.

Lower latency costs requests. At 100,000 rows/s the pipeline commits 11.6 groups and 4.2 merges a second with 135 PUTs, where 0.2.1 committed 1.8 groups with 25 PUTs.
Processor time is equal, at 12.7 µs a row against 12.9 for the sequencer and the worker, and the table has 80 files instead of 156.

## Limits

- Threads share a group's probes and columns, but one thread decides its keys.
- A direct append beside a busy stream waits for the next group, so it takes about as long as an upsert.
- A combined append waits up to 1 s behind delayed groups, and then up to 1 s more as a direct one.
- Appends that another job's exclusive phase has delayed exceed their 1 s, and land during the redo. The groups then conflict again and take an exclusive phase themselves.
- The simulation has chains and announcements, but neither reused row ids nor the pipeline's own code. `PipelineTest` compares those with a model.

## What went wrong

- With a shared lease, a purge took every masked output and marker file of a sequencer for an earlier deletion, because it dated vectors by their transaction's pin. A group that only adds markers had also left the garbage chain. An existing test found the second, and reading its cause the first.
- A group that was delayed across a complete purge committed its earlier file, with a deleted row that still held the purged value. The log now refuses a `first_read_version` below the erasure baseline. A model-made review found it.
- A group whose response was lost never completed if the follower read its entry before its predecessor had an outcome. The same review found it.
- A filter for every segment raised a sorted file's index above 8 bytes a row. Only unsorted ranges have one.
- A release after a lock's last entry left its logged form in effect, which stalled another direct writer for 3 s. The randomized model test showed it as a timeout.
- A worker's short compaction also takes the files that arrived after its plan, and took the sequencer's with them.
- A group that was redone under the sequencer's exclusive lock named announced appends that this lock delayed, and waited up to 1.3 s for its refusal. They now follow the lock's last group.
