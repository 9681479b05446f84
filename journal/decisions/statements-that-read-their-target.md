# Statements that read their target

## Problem

Incremental loads compare with `max(ts)` of their target or test `NOT EXISTS`, and type 2 dimensions join it. In 6a28fa52 such a merge ran again whole under a reservation,
which raised the appends' p99 from 0.3 s to between 3.8 and 5.4 s. Such an `INSERT` had one attempt, and always failed beside a stream.

## Options

| Option | Outcome |
|---|---|
| Run the source query again for the changed keys | Not built. It needs a Spark job inside a hold, which lasts 0.6 s. |
| Maintain the source as a view, with added and removed rows | Not built. A source row with a new key needs a scan of the target's key column, which fits in no hold. |
| Treat `ts > max(ts)` as an anti join | Not built. Without an equality, each appended row is compared with each source row. |
| Materialize every row that the source can have, and maintain each row's number of copies | Chosen. All keys are known after the first round. |

## Design

A row's number of copies is a product of factors. A join's factor comes from a match count, which `JoinTracker` maintains with the tasks and the backlog of an ordinary merge.
A threshold's factor comes from `ExtremumTracker`. Matches of the merge's own `ON` are counted for all rows, with or without copies, so a changed count affects only
the clauses of target rows that are already known. Their key hashes are kept in the driver, so a rising threshold takes updates back without reading the data file.

A source that copies columns from the joined rows, as dbt's snapshots do, has no finite superset. The same tracker then only tells whether a joined row changed.

The first run is the plain statement. Only a conflict starts the incremental form, so a quiet table pays nothing, and a large `INSERT` keeps Spark's write path. Beside a stream, that costs one wasted run.

## What failed

To fail early, a statement first gave up when four appends had landed during two runs. The serial equivalence test refuted that in 34 of 203 histories: a burst is not a stream. The limit is 32.

## Measurements

```sh
testing/engine-bench/run --preset target_reads --rows 800000 --days 8 --seconds 40 --grace-seconds 40 \
  --writers 90 --batch-interval 3 --writer-processes 1 --threads 1 --plans-per-second 1 --query-interval 60
```

That is 30 appends a second. All processes shared 8 cores of a saturated host, and builds overlapped the first run of each column. Times are in milliseconds.

| | `--streams-only`, two runs | Whole reruns (bb195c95), one run | Catching up, two runs |
|---|---|---|---|
| Statements committed, of 6 | | 3 | 6; 6 |
| All appends, p99 / maximum | 656 / 1,570; 726 / 2,371 | 10,327 / 14,447 | 1,040 / 2,594; 830 / 2,009 |
| Java writers, p99 / maximum | 599 / 765; 710 / 995 | 10,131 / 10,993 | 644 / 1,040; 579 / 912 |
| The faster `NOT EXISTS` insert | | failed | 13,014; 10,527 |
| The faster merge above the maximum | | 23,890 | 26,447; 16,328 |
| The faster type 2 merge | | 26,376 | 24,213; 18,043 |

Each run's rows equalled a serial execution. The first run of the last column was invalid because its file count grew, from 492 to 702; the cause is unknown.
The slowest appends are those of the one Spark stream. Holds lasted 258 to 554 ms, and two of ten expired at 600 ms. Neither they nor the statements have been profiled.
Joins and thresholds were not measured apart.
