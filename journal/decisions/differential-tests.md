# Differential tests of the row layers

## Problem

The history checks compare files and simple rows under faults, and had found nothing for a long time. Reviews still found silent wrong
answers in the layers above: Spark's pushdown, its decoders, and the input readers. So those layers were compared with plain Spark and plain
DuckDB on generated rows and statements. The comparisons are model-made, ran on a local warehouse, and their harnesses are not kept. Each fix
has a regression test.

| Layer | Compared | Faults | The worst |
|---|---|---|---|
| Spark | 4,200 predicates, 630 row changes, 150 split layouts, about 145 other statements | 6 | A dynamic overwrite of an invalid UTF-8 partition value deleted another partition. A cached table kept its old rows after `CALL merge`. |
| Flink | 24 type conversions | 5 | Numbers were rounded, or read as days or microseconds. |
| Command line | 4,335 operations and 23,000 queries; about 590 input files | 11, and 3 number forms | An unterminated quote dropped the rest of a CSV file. Under a locale that is not installed, a delete with a non-ASCII literal deleted every row. |
| Iceberg filters | 22,000 | 1 | Files with the largest float were pruned. |

Random predicates and row changes found almost nothing. Nearly every fault was in what a library does silently at an edge, and one more pass
of this kind would probably find others.

## What the CSV fixes cost

Appending 5 million rows on 8 cores, in seconds; the commits alternate three times.

| Input | `58a0321` | `462fb45` | Reason |
|---|---|---|---|
| One file | 1.6 to 1.8 | 1.7 | |
| One file with line breaks in fields | 1.6 to 1.7 | 4.9 to 6.1 | The parallel reader refused 38 of 60 valid files of this kind. The serial one drops rows after an unterminated quote, so a copy with a sentinel row is read first. |
| 100 files | 2.3 to 2.5 | 5.5 to 6.6 | One scan of many files switches to that serial reader, so each file now has its own scan. |

## Left

- A multi-line quoted title, followed by a blank line that `--skip-lines` does not cover, can make the header a row.
- The malformed CSV field `"x" "y"` loses its quotes.
- DuckDB's optimizer can evaluate `TRY_CAST(x AS t) IS DISTINCT FROM NULL` wrongly, with or without Tablelog.
- Infinite date and timestamp literals print as extreme dates.
- The Flink sink does not check for map keys that become equal after conversion. That was seen in the code, and not tested.
- `versionAsOf` on a Spark stream fails with an internal error of Spark.
