# Spark's row changes on the planner

## Problem

Spark rewrites `MERGE`, `UPDATE` and `DELETE` into one fixed query. Such a query cannot examine only the rows that arrived while it ran, so any
conflicting append failed the statement after all of its work. The planner can catch up, but it needs the statement's clauses, which that rewrite dissolves.

## Getting the statement from Spark

These options were compared by reading Spark's analyzer. Only the last was built.

| Option | Result |
|---|---|
| Spark's delta-based row-level API | Writes vectors, but is still one fixed query, and joins the target |
| Recover the clauses from the rewritten plan | Three plan shapes for `MERGE` alone, and an insert-only one becomes a plain append |
| Replace the command before the analyzer runs | Repeats Spark's name resolution, and must not disturb other connectors' commands |
| Do not declare the row-level API | Chosen. Spark resolves the command and leaves it alone |

Spark then adds casts that match struct members by position. A rule removes them and calls Spark's own alignment by name. A second rule hides
the command from the optimizer, because each attempt must plan its source on its own read version.

We first let statements fail in sessions without the rules. But a planner strategy can be added to a running session, and the command's execution
still has the analyzed plan, so one release also ran them after `ADD JAR`. That was [withdrawn](spark-session-rules.md).

Three mistakes on the way:

- We pinned a table's version by replacing its relation with an equal one. Spark's transformations discard an equal replacement, so it needs an alias around it.
- We aligned a command as soon as it was resolved. Spark adds a hidden column to the relation one iteration later, so `_pos` was missing.
- Spark's own suites showed that a recursive `WITH` stays above the command, where our rule did not look.

## Subqueries

The general form is one query over the target that computes each row's new values, followed by a merge on `_row_id`. It is always right, but it reads the target a second
time, so it runs again after every conflicting append. `DELETE ... WHERE id IN (SELECT ...)` is too common for that. `IN`, `EXISTS` and `NOT EXISTS`
therefore become merges with the subquery as their source, and uncorrelated scalar subqueries become literals.

## Evaluating expressions

The planner calls the engine from its own threads. Catalyst expressions keep mutable state and read the session's settings lazily, so each
thread deserializes its own copy, and each call installs the settings. Conditions use generated code. Assigned values are mostly plain columns, which are copied
without evaluation. Each copy of `uuid()` gets a new seed, or all tasks would produce the same values.

## Deleted rows in scans

A scan keeps Spark's vectorized decoder, and maps row indexes past the deleted rows. Moving a batch's last rows over the deleted ones would avoid that indirection,
but it reorders rows and needs code for each nested type. We did not build it.

## Speed

The roofline of a one-user delete is decoding the key column: 4 million keys are 32 MB, or about 10 ms on four cores at 1 GB/s each. On the store it is at least six
sequential requests: the head, the lease, the footers, the keys, the vector and the commit. A merge adds the evaluation of its source, and the pages of its matched rows.

All runs used four cores of a host with a load average of 60 to 100, and a table of 4 million rows and 30 columns in 20 partitions.

In the first comparison on disk, the delete was the worst gap: 354 ms against Iceberg's 796. Its profile had 80% of the samples in the loop around the generated
predicate, and 2% in decoding. Each statement has a new literal and so a new class, which we think runs mostly before the JVM has compiled it.

| Change | Before | After |
|---|---|---|
| Test equalities and `IN` lists on column vectors, and show Spark only the survivors | 487 of 607 samples in the row loop | 15 of 184 in the filter |
| Pass jobs a class instead of calling `collect`, whose lambdas make Spark parse class files | 22 to 35 ms a job | absent from the profile |
| Look up the batch id once instead of twice | 13 ms on disk | 2 ms |

In alternating processes, the median delete took 981, 746 and 730 ms before these changes, and 486, 708 and 438 ms after them. These processes were less warm than the comparison's.

The engine benchmark's statement comparison gave these medians of five alternating runs, in milliseconds, for Tablelog and then Iceberg format 3.
The disk run preceded the three changes, and the store run had them.

| Operation | On disk | On the store | Bytes written, relative to Iceberg |
|---|---|---|---|
| One-user delete | 354, 796 | 830, 2,182 | 0.70 |
| 1,000-row upsert in one partition | 503, 4,439 | 1,093, 5,892 | 0.87 |
| 1,000-row upsert in all partitions | 783, 4,885 | 2,040, 15,969 | 1.02 |
| 1% merge | 2,143, 7,553 | 2,766, 16,745 | 0.89 |
| Clean scan | 449, 665 | 1,294, 1,600 | |
| Scan with 1% deleted | 447, 584 | 1,500, 1,906 | |

The delete misses the goal of a third. The two scans ran one after the other, and on the store their ranges overlap (1,055 to 1,574, and 981 to 1,616), so that pair does not settle the cost of vectors.

In a 1,000-row upsert, about two thirds of the time is Spark's analysis, compilation and evaluation of the source query, which the connector does not control.

## The one-user delete

With 10 million rows on an idle machine, the delete still took 249 ms on disk and 664 ms on the store: 0.40 and 0.48 of Iceberg's time, against a target of a third.

**Profile.** On disk, the equality filter had 91 of the 216 samples of reading files, and Zstandard 64. We suspected that its binary search mispredicts a branch for half of the rows. On the store, a trace showed seven sequential requests: the head, the batch id,
the lease, the footers, the keys, the vector and the commit. The statement read a 64 KiB tail and 3.6 to 3.8 MB of each 59 MB file.

**Roofline on the store.** One GET and three PUTs take 207 ms. The slowest of ten footers takes about 65 ms, and the slowest of twenty key ranges 100 ms. That is 372 ms, and the same statement on disk spends about 190 ms in Spark and in decoding,
of which only a part overlaps the requests. The target is 450 ms.

| Change | Its own effect |
|---|---|
| Test one bit of a hash bitmap for each row, instead of searching | The filter went from 1.4 to 1.1 times Zstandard's samples |
| Look up the batch id after opening the lease, which has confirmed the head | One request fewer, which had taken 26 to 69 ms. A rerun now opens a lease |
| Broadcast no empty source | 4 of the driver's 41 samples |
| Read a local range into one array, instead of in 8 KiB pieces | At most 22 of 255 samples |

Together they gave 194 ms on disk, or 0.29. **On the store the delete took 662 ms, or 0.49, so the target is still missed there.** The S3 client was replaced by one that needs more processor time between the two runs, which may hide the gain; we did not separate the two.

A cache of footers would save 65 ms in this benchmark, which repeats its statement on ten files, and nothing on a table of millions. We did not build it. The next real step is to read while the lease is being opened,
which needs tasks that get their file allocator late.

## Concurrent changes that failed a statement

**An added column.** Continuing with the old schema would be wrong, because an update would drop the new column's values in rows that were appended since. Analyzing the statement again is impossible, because only the resolved plan remains.
The statement therefore starts again with the columns spliced into that plan. It still fails where a new analysis could differ: if the source has a column of that name, or reads the target.
Our first version handled only a scan as the target, and missed that `CALL merge` and `TRUNCATE` use a local relation.

**An append during an overwrite.** The connector refused this on purpose, so as not to delete rows that the job had never seen. But an overwrite reads no row, the Java API already finished it, and beside streams it could never commit.
It now runs on the planner, which removes whole files unread. That also removed the connector's own code for finding those files.
