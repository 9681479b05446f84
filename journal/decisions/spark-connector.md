# Spark connector

Timings are from `experiments/connectors/compare_peers.py` on a heavily loaded shared machine.
`docs/reference/spark.md` has the current table.

## Reading without a Hadoop file system

Stock pyspark has no S3A, and the jar has to work with it. The options were to require S3A and reuse
`ParquetPartitionReaderFactory`, to register a Hadoop `FileSystem` over `ObjectStore`, or to give Spark's
vectorized reader a stream and a footer directly. I chose the third without timing the others: it needs no
HEAD request, since the log has the size, it can fetch column chunks concurrently, and it cannot inherit
`ignoreMissingFiles`, which would make a copy-on-write statement lose rows.

Spark's matching by field id looks at names first, so it is wrong after two columns exchange names.
`FileProjection` renames the request for each file instead. Parquet filters are applied only to columns
that the file stores under the same name and type, and never to floats, whose statistics omit NaN.

A differential test against Spark's own evaluation found a lost row: `day = DATE'1582-10-08'`. Spark's
conversion to Parquet filters goes through `java.sql.Date`, whose calendar lacks that day, so the page
was skipped. The conversion now uses `java.time`.

| Change | Before | After |
|---|---|---|
| Prefetch the next file's first row group, and balance tasks instead of next-fit packing (measured together, in separate runs) | full scan 1.17 times Iceberg's time (one run) | 0.85 times |
| `count(*)` from the snapshot's total | 2.1 times Iceberg's time (one run) | 1.1 times |

## The scan of one partition

It took 1.18 s against Iceberg's 0.91 s. I logged every HTTP request and task of that query, on one file of
10.8 MB with one row group, with 4 threads. These are the milliseconds of one warm run of each:

| Phase | Tablelog, before | Iceberg, without its manifest cache | Delta, without a staleness limit |
|---|---|---|---|
| Until the first scan task | 163: two head reads | 121: one manifest | 997: a HEAD, three listings and a job |
| Until the data has arrived | 100: the tail, then both columns at once | 155: four requests in sequence | 265: a HEAD, two footer reads, then the columns |
| Decoding and aggregation | 913, in one task | 810, in one task | 356, in two tasks on two files |
| Final stage | 71 | 72 | 62 |

So our data requests were already the fewest, and the time was CPU in one task. We planned three tasks, but a
row group went to the split with its midpoint, so two read only a footer.

| Option | Outcome |
|---|---|
| Write smaller row groups | Not tried: it does nothing for existing files, and repeats dictionaries for every reader |
| Give each split a share of the rows, and read only their pages | Chosen. Spark's decoder accepts row ranges, but its source of row groups is a package-private interface, so it needs a proxy |
| Reuse the first head read for Spark's refresh before planning | Rejected: a catalog cannot tell that refresh from the later execution of a kept DataFrame, which must see new commits. `max-staleness` is an explicit option instead; it lowered the medians of the three shortest queries by 60 to 90 ms |
| Remove every partition filter that the log decides | Only from 100,000 rows: Spark prunes a join's partitions at run time only if a filter remains on the dimension side |
| `min` and `max` from the log | Rejected: bounds need not be values of the column |

Row splits, equal task costs and the pushdown of limits and partition filters were measured together. The scan
of one partition went from 1.08 times Iceberg's time (the trace above) to 0.65 times (the median of 9 pairs).

Row splits introduced a wrong answer, which a model-made review found: Spark's decoders of the `DELTA_*`
encodings return wrong values or throw after a skip. Page filters on imported files made the same skips. Such row
groups are now read whole. A differential run on pyspark 4.1.2 then matched Spark's own reader for 40 columns,
with nulls, nesting and widened types, on files from Tablelog, Spark and pyarrow with both page versions.

A second wrong answer hid behind a remark that Spark's own reader misread the test's file. Spark's `DELTA_BYTE_ARRAY` decoder
copies from `buffer.array()` at `buffer.position()` and ignores `arrayOffset()`. Decompression returns a new array, so only
uncompressed pages are affected, and only if their buffer is a slice. Stock Spark gets slices from Hadoop's vectored reads: with
`parquet.hadoop.vectored.io.enabled=false` it reads the file correctly. `RangeInputStream` returned slices of its first request,
which holds a whole file of up to 2 MiB, or the last 128 KiB of a larger one. The test's file had 50,021 rows and was too large
to show it. With 5,003 rows, strings, binaries and wide decimals came back wrong, without an error. The stream now copies
those ranges. The decoders' other uses of `array()` add the offset, or read Spark's own vectors.

An attempt to run the comparison on an idle 32-core machine gave nothing for the new code: I set a
timeout of 570 s for a script that prints its table only at the end, and all three runs exceeded it. The old code,
without peers and with 8 threads, had these medians there, in milliseconds, in three runs:

| Full scan | One partition | One key | `LIMIT 10` | Append 20 million rows | `MERGE` |
|---|---|---|---|---|---|
| 1,408; 1,388; 1,466 | 617; 688; 708 | 245; 243; 238 | 264; 239; 235 | 8,329; 7,355; 7,770 | 7,020; 6,264; 7,927 |

## Finding the read set

Passing predicates from the row-level scan to its write is not enough. Spark rewrites a MERGE with only
`WHEN NOT MATCHED` to an anti-join and a plain append, and two such statements would both insert a key.
`INSERT ... SELECT` from the same table has the same form. Sharing state through the `Table` object fails
too, because Spark reloads the tables of a query before planning. So a write walks its optimized plan, and
records every scan of its table, at the oldest version among them.

## The merge procedure

The planner has since replaced this design; see [spark-row-changes.md](spark-row-changes.md).

SQL MERGE is one fixed plan, so it cannot redo part of its work. The procedure supplies Spark jobs to the
engine-independent `RewriteLoop`.

- The source is written to data files first. A cached source would be recomputed after an executor is
  lost, and a query that is not deterministic would then give other rows.
- Regenerating all inserted rows in each round would make the reserved round as long as the source is
  large. The inserted files start as the source files, and a round rewrites only those with newly matched
  keys. They start over only when a concurrent commit removes a matched file.

In the fault test the merge committed in 4 rounds, beside four streams that append its keys. In one run on a local
directory with 6 threads, a merge of 6 million rows into 20 million took 24 s and 4 rounds. A writer that kept
appending its keys waited at most 1.7 s.

## Batch ids in SQL

A session setting that stays set makes the next statement a silent duplicate. Each write therefore unsets
the batch number. Empty batches are committed too: otherwise a rerun, whose input may differ, would commit.

## The fault test with job manager faults

With seed 1, all 158,315 rows were exact after 39 faults in 311 s, among them two kills and two pauses of
Flink's job manager. The merge committed in 4 rounds. A later run with seed 2 reached no row check: it ran in the
idle scheduling class, and all of its processes, ZooKeeper included, got almost no CPU for ten minutes. Both Flink
clients then exited on the lost ZooKeeper connection. The host was out of memory at that time. With the same seed and commit
(`4fee845`) on 10 free cores, all 152,908 rows were exact after 37 faults in 290 s, and the merge again took 4 rounds.

With seed 7 at `58a0321`, on 12 cores, all 154,592 rows were exact after 30 faults in 270 s, among them two kills and one pause of the
job manager. The merge took 4 rounds.

## COUNT(DISTINCT constant)

`SELECT count(DISTINCT 1)` returned the table's row count, and so did a distinct count of a view's constant column. Spark 4.1 translates
the count of any literal to `CountStar` and drops `DISTINCT`, so a source cannot tell the two apart. A comparison of such queries with
Spark's own Parquet source found it.

| Option | Outcome |
|---|---|
| No pushdown | Not timed. A count would open every file. |
| An optimizer rule, which sees `DISTINCT` | Not tried. It needs a SQL extension. |
| Partial pushdown with one row | Still wrong, by reading: Spark completes it with `SUM(DISTINCT n)`. |
| Chosen: partial pushdown with the rows 1, n - 1, n - 1 and 1 - n | The sum is n and the distinct sum is 1. Spark runs a job to add them. |

On a local warehouse, with 4 threads at idle priority, the median of 40 warm counts was 52, 45 and 48 ms before, and 65, 78 and 75 ms
after, in alternating runs. The comparison with the peers was not repeated.
