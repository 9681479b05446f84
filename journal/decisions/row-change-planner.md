# One planner for merges, updates and deletes

**Problem.** Three implementations of a merge already disagreed in details, and all rewrote whole files. A SQL merge was refused
whenever a stream appended. The other two redid whole files after a conflict ([merge-redo.md](merge-redo.md)), and needed an
opt-in reservation that stalled appends for seconds.

## The decomposition

A target row's action depends only on that row and the source. An insert depends only on whether its source row has any
match. So the result can be maintained incrementally from two kinds of event, a row that appears and a row that vanishes, plus
a count of matches for each source row. The first round is the case in which every row appears. UPDATE and DELETE are merges with no source.

The starting assumption was that only a merge with an equality in `ON` decomposes. That was wrong: without one the key hash is a constant, and
the same code is merely quadratic. Only a statement that reads its target a second time must run again.

## What an engine supplies

| Option | Outcome |
|---|---|
| Engines join, and the planner only tracks files | The old design. Each engine needs its own retractions, and a round cannot run in the driver. |
| Engines encode output rows, compute partitions, carry row ids and write files | The first interface. Dropped before any engine used it: the planner would have needed a second partitioning buffer, and each engine its own lineage code. |
| Engines hash keys, evaluate a condition on a pair of rows, and append a row's values to a column batch | Chosen. |

The planner sees only 64-bit hashes, and the engine evaluates all of `ON` for each candidate pair. Collations, casts and NaN therefore
keep the engine's meaning. The price is that the key pages with a match are decoded twice, about 12% of the profile's samples for small statements.

## The driver's state

| State | Rejected, by calculation | Chosen |
|---|---|---|
| Which source rows a target row matched | A source index for each match: 400 MB for 100 million | Nothing. A vanished row is joined again from its file, which is immutable and pinned. |
| Matches of each source row | An array of counters | Bit-sliced bitmaps: one bit for a unique key, and tasks' counts are summed with XOR and AND. |
| Where an output row came from | A pair of positions for each row | Outputs keep their inputs' order, so a bitmap of origins and a first position suffice. |

Bitmaps are kept serialized, and equal ones are shared. A file of 3 million rows with 2,000 updated ones takes 4,862 bytes under Java
serialization, class descriptors included. That extrapolates to under 250 MB for 50,000 such files. [The long merge](../measurements/long-merge.md) had as many files, but small ones.

## Sources that do not fit

Spark's own shuffle would have needed a second implementation for the command line, and a lost executor would lose a source that may not be repeatable.
The planner instead exchanges sorted runs through the table's store. The two were not timed against each other. The store costs much: 8.8 million source rows
took 24 s and wrote 2.9 GB, where 2.2 million in memory took 5.4 s. Varints in the row encoding came after that run, to keep more sources in memory.

Two versions ran out of a 512 MB heap on 10 million source rows. The first had blocks of 32 MB whatever the heap. The second gave a task all
source rows that match one file. Requests are now numbered by slices of a file, and a task loads a block of slices at a time. That merge then
took 23 s on four threads, with no full collection.

## Speed

The roofline is a scan of the key columns. On four cores of a saturated host, plain DuckDB scans those of 10 million rows in about 0.12 s. A
one-user delete takes about six times as long, and a 1% merge eleven times. In the profile, Zstandard has the most samples, and then the Bloom filter.
[docs/reference/row-changes.md](../measurements/component-timings.md#row-changes) has the current figures. These steps were each measured on a merge of 2.2 million rows into 20 million:

| Change | Java API | Command line |
|---|---|---|
| First version | 5.3 to 5.5 s | 32.5 s |
| Read ahead only from remote stores, and count cores by the process's affinity | 4.3 to 4.7 s | 9.0 s |
| Hash tags in the index's slots; filter probes, slot reads and row copies in batches | 2.9 to 4.1 s | 8.6 s |

The first version ran 32 tasks with 16 prefetching threads each on four cores. The threads were meant to wait for storage, but from a local disk all were runnable.
A warm process lost little, so the likely cause is that the JIT compiler hardly got a core. After that, index lookups and filter probes took a third of the
samples, in cache misses, which loops without dependent branches overlap.

The widest gap between interfaces is a source that Spark must store and `DataEngine` still holds in memory: Spark's rows are larger, and it gets a sixteenth of the heap against a sixth. With 10 million source rows, 25 million target rows
and a 4 GB heap, `MERGE` took 2.4 times as long as the Java API. Sorting runs had 25% of its samples, and answering the buckets' requests 15%, mostly in cache misses. These are three alternating runs on four shared cores, in seconds:

| Change | Before | After |
|---|---|---|
| A radix sort that writes each record to its position, and batched lookups in the buckets (`MERGE`) | 15.5, 15.8, 14.3 | 14.1, 12.6, 12.6 |
| Loading a batch's slots before inserting into the index (Java API); reverted | 6.7, 6.3, 6.0 | 7.2, 6.1, 6.5 |

`CALL merge` also shuffles and sorts its source in Spark to find repeated keys, which took about a third of its samples. The planner's buckets could find them, but that is not built.

Still open: the partition column of a key is decoded although it is constant, one file is one task, and a cold JVM takes two to five times as long as a warm one on large merges.

## Finishing beside other statements

A hold is granted only when no other statement's change is unexamined, so a slow merge beside fast ones would never get one. It therefore reserves a turn that delays
statements and compaction, but not appends. `ConcurrentJobs merges 5` starts five merges of the same 200,000 keys beside 30 appends a second, a small merge every 2 s and compaction.
One run of each policy, with all processes on four cores:

| Policy | All five committed after | Slowest small merge | Slowest append |
|---|---|---|---|
| Keep the turn until the commit | 74 s | 29 s | 4.6 s |
| Give it up when the backlog grows fourfold | 51 s | 9 s | 1.9 s |

The second run also had a warm server, so only the small merge's gain should be credited to the policy.

A statement that reads its own target first ran again in a new transaction. Three concurrent sessions then refused each other in about one test run of three, because
each new reservation queued behind the others again. Reruns now share one transaction.

The first policy relied on holds alone. A test with ten allowed rounds then failed, because denied holds used them up, whereas the previous release
had reserved after one conflict. The last allowed round now always takes the full reservation.

## A livelock in the serial execution test

A long run of Spark's `SerialExecutionTest` with a stored source once exceeded 330 s. With 60 statements for each session and seed 2, it did so again. No thread was deadlocked. But the history showed no statement
for the last 140 s and gaps of 25 s between appends, while two statements kept running Spark jobs.

Two things combined. The test's broadcast limit of 100 bytes gave blocks of one row, and a shuffle's requests grow with the square of its block count, so a round on a few hundred rows outlasted any hold. Its small task size
also kept every round off the driver, and after two released holds the planner ran those Spark jobs inside its holds. Users could meet the second cause with large appended files.

Now a hold contains no task of the engine, the driver takes rounds of up to 1 GiB once three rounds of tasks have not shrunk, and Spark's blocks have at least 4 KiB. We made these changes together. The same case,
with the test unchanged, then took 74 s, against 48 and 50 s for the two others.

## Checks

The serial equivalence check found one real bug in its first run: copying an uncommitted file, to retract rows under copy-on-write, dropped its row ids,
because the copier looked for lineage in attributes that only a commit assigns.

Seeds did not replay at first. Lease ids and the names that a deserialized allocator draws changed the order of files. Files are now examined by age, and the test keeps its allocator.
Seeds 1000 to 4999 then passed with 71,599 statements. After the change to slices, 4,000 seeds passed with 71,696 statements and 131,731 rounds.
Each of 17 seeded bugs is detected within the first 14 seeds.
