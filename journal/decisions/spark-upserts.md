# Upserts from Spark

## Problem

A Spark stream could upsert only with a `MERGE` in `foreachBatch`. That scans the target's keys for each micro-batch, conflicts with every other stream, and leaves no delete markers.

## Decisions

**An option, not a default.** A key is not enforced, so appends to a keyed table stay appends. Spark resolves an insert by name against the table, which would set omitted columns to null;
`KeepUpsertColumns` prevents that. Its first form also skipped the resolution of `insertInto`, which is an `AppendData` by position, and so matched columns by their names. A test of every write API found it.

**Order.** Task and row order change with retries and shuffles, so they decide nothing. The sequence column and then `order-column` do. Only a tie for a key's last change is refused, since no other can affect the result.

**Small and large batches.** Tasks do not know the batch's size. Each returns its rows if they fit its share of the limit, and otherwise uploads them under a lease. The query thus runs once, and a lost executor cannot change a nondeterministic input.
The size includes omitted columns, because a change batch stores a null for each: two columns of a table with 200 more `BIGINT` columns take about 40 times their input size.

| Option for large batches | Result |
|---|---|
| Collect them in the driver | Not built: 5 million changes need 2 GB. |
| Generate a `MERGE` | Not built. It catches up without delaying streams, but writes no markers, keeps duplicate rows of a key and names no predecessor. The result would depend on the batch's size. |
| Run the sequencer's code on key ranges in tasks (`ShardedCommit`) | Chosen. One implementation has the semantics. |

**A group's version is not the session's own.** An overwrite from collected rows ignores its session's earlier commits. A sequencer's version also has other writers' changes, so it is not recorded as one.

## Measurements

Spark 4.1 with one 4-core executor, one server and the simulator's `s3-standard` profile shared four cores of a saturated host, so the times show only proportions. The table had 10 million narrow rows, and keys were scattered.
The functions were in Python. Runs alternated. Small batches show the median `addBatch` time of about ten micro-batches for each run.

| 1,000 changes | Spark jobs | Median of each run (ms) |
|---|---|---|
| Spark's `noop` sink | 1 | 118, 54, 34 |
| The upsert sink | 1 | 377, 291, 230 |
| An upsert in `foreachBatch` | 1 | 571, 512, 510 |
| `MERGE` in `foreachBatch` | 2 | 1,311, 973, 1,100 |

| Changes | Path | Upsert (s) | `MERGE` (s) |
|---|---|---|---|
| 400,000 | sequencer | 4.8, 2.6, 2.7 | 2.5, 2.5, 2.2 |
| 2 million | executors | 17.8, 15.6, 13.0 | 15.5, 16.5, 13.5 |
| 10 million, with a 1 GB driver | executors | 62 | 57 |

Both tables ended with equal counts and sums. Large upserts gain semantics, not speed.

## Open

A sharded commit has no incremental catch-up. Beside a stream on the same keys, 2 million changes took 43 s, and delayed one micro-batch by 21 s. A round that
recomputed only the concurrently changed keys could fit a hold. Each shard is also reduced twice, once for its read predicate and once for its files.
