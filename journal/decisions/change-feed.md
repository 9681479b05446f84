# The row-level change feed

## Problem

One UPDATE stopped every downstream stream, and nothing could follow a table that streams upsert into. The feed had to give inserts, deletes and both images of an update, and cost the writers nothing.

## Options

| Option | Result |
|---|---|
| Change files at write time, as Delta has | Not built. Each writer, the sequencer included, would write every updated row three times. In the run below, Delta's table took 468 MB and Tablelog's 219 MB. |
| Compare the values of the removed and the added rows | Not built. It cannot tell an update from a delete and an insert, and reads every column of both sides before its first row. |
| Deletion vectors and row ids | Chosen. A file that is removed and added gives the difference of its vectors. The two sides match by row id: no match is an insert or a delete, another update version is an update, and the same version is a copy. |

## Measurements

Spark 4.1 on three cores of a busy host, local disk, 5 million rows in ten partitions. Delta 4.4.1 had its change data feed and deletion vectors enabled. Each query aggregated a hash of all columns by change type, and both formats gave equal results.
The table has the range of three alternating runs after a warm-up, in seconds. Java is `readChangedRows` on one thread, and includes its cold run. The command line ran once, with JSON output.

| Commits | Feed rows | Spark | Spark on Delta | Java | Command line |
|---|---|---|---|---|---|
| Append | 5,000,000 | 1.27 to 1.66 | 2.83 to 3.53 | 1.7 to 3.0 | 14.7 |
| Update of 10 rows | 20 | 0.34 to 0.44 | 0.50 to 0.66 | 0.08 to 0.15 | |
| Merge of 1% of the rows | 95,000 | 0.96 to 1.09 | 0.44 to 0.61 | 0.53 to 0.77 | 2.2 |
| Update of 60% of the rows | 5,990,000 | 5.67 to 6.06 | 3.20 to 3.29 | 7.9 to 9.9 | |
| 30 small appends | 300 | 0.22 to 0.23 | 0.66 to 0.72 | 0.02 | |

Delta reads the feed of a large change about twice as fast, because its writer has already collected those rows. Tablelog decodes every page that has a changed row, and the lineage of both sides.

`ChangeCursor` opens up to 32 splits ahead. With 25 ms added to each request, the 30 appends took 808 to 828 ms one after another, and 41 to 55 ms with the cursor. Both made 30 requests.

## What failed

- A file that cleanup deleted during a read was reported as a missing object. Java and the command line now report the expired version. A Spark task still reports the file, and the next plan the expiry.
- The first retention check used the head's oldest retained version, which never precedes an undrop. A stream that resumed across one failed although its versions were retained.
- A new Spark stream of appends with `starting-version=0` began at the undrop, whose restore a resumed reader omits, and so lacked all earlier rows. The start is now bounded by the table's first creation. No release had undrop.
- `CatalogV2Util.structTypeToV2Columns` has another signature in Spark 4.2.

## Limits

Each split reads the lineage of the whole other side, so a side has at most 64 splits, and a very large rewrite opens each file up to 65 times. A file is never divided between tasks.

## Tests

`ChangeFeedModelTest` compares every kind of commit with a model that has no files or row ids. All three seeds fail if copied rows count as updates. `CatchUpTest` follows migrations through the feed.
