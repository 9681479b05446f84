# Spark connector

Timings are from `experiments/connectors/compare_peers.py` on a heavily loaded shared machine.
`docs/spark.md` has the current table.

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

A scan of one file remains about 0.1 s slower than Iceberg's: in 10 alternating runs, planning took 0.106
against 0.098 s, and execution 0.63 against 0.53 s. So the two head reads that Spark makes for each query,
my first guess, are not the cause. I have not profiled it. Spark's reader decodes a dictionary string for
each row, and we evaluate the partition filter on rows, where Iceberg removes it.

## Finding the read set

Passing predicates from the row-level scan to its write is not enough. Spark rewrites a MERGE with only
`WHEN NOT MATCHED` to an anti-join and a plain append, and two such statements would both insert a key.
`INSERT ... SELECT` from the same table has the same form. Sharing state through the `Table` object fails
too, because Spark reloads the tables of a query before planning. So a write walks its optimized plan, and
records every scan of its table, at the oldest version among them.

## The merge procedure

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
