# Compaction in tiers

## The problem

A streamed partition should have at most 100 small files, and each byte should be rewritten at most four times. The first planner combined every file of
up to 1 MiB in each pass, and larger ones if they were at most twice the smaller ones together. That is right for a single run, but a worker that plans every
few seconds rewrites the same megabyte for each new file.

## Options

`experiments/maintenance/run INSTALLATION TierPolicies` simulates 200,000 appends to one partition with a target of 128 MiB. A cell has the bytes written over the
bytes appended, the same for rows, and the most small files after a step.

| Policy | 10 KB files, 1 a step | The same, 150 a step | 10 KB of which 7 are footer, 3 a step | 10 to 10,000 rows, 1 a step |
|---|---|---|---|---|
| The first planner | 48.2; 48.2; 5 | 5.5; 5.5; 4 | 16.0; 52.5; 5 | 7.9; 8.0; 5 |
| Tiers of rows, fan-in 4 | 5.5; 5.5; 19 | 3.2; 3.2; 9 | 1.8; 5.5; 21 | 3.6; 3.6; 24 |
| Fan-in 10 | 3.7; 3.7; 36 | 2.7; 2.7; 15 | 1.4; 4.6; 38 | 2.6; 2.7; 37 |
| **Fan-in 20** | 2.9; 2.9; 57 | 2.7; 2.7; 21 | 1.1; 3.7; 59 | 2.5; 2.6; 69 |
| Fan-in 32 | 2.9; 2.9; 72 | 2.7; 2.7; 32 | 0.9; 2.8; 92 | 2.0; 2.0; 89 |
| Tiers of bytes, fan-in 20 | 2.9; 2.9; 57 | 2.7; 2.7; 21 | 1.2; 3.8; 57 | 2.0; 2.1; 68 |

Of those tried, 20 is the smallest fan-in that stays under four rewrites even when counted in rows, and it leaves room for the files that arrive between steps.

I expected tiers of bytes to fail where footers dominate, because 20 files can then combine into one that is still in their tier. These streams do not show
that: bytes did as well as rows. Rows stay because they make the bound a guarantee. Twenty files of a tier always have enough rows for the next.

A level stored with each file would allow an optimal schedule. It was not built, since it needs a new attribute that imported files and format version 1 lack.

## A real run

`WriteAmplification` appends to one partition through a server, on a local disk, until a file is no longer small. It then divides the history's totals. That moment follows the last rewrite, so the ratio is at its highest.

| Workers | Appends | Bytes | Rows |
|---|---|---|---|
| Two servers' own, with default intervals | 23,000 of 200 rows, 40 a second | 2.12 | 2.86 |
| One server's, and one with `--interval=200ms` | 19,000 of 250 rows, 50 a second | 2.79 | 3.55 |

The second run is like a slow stream, whose tiers are each rewritten as soon as they fill. Bytes stay below rows because the first rewrite drops the footers.
Appends of fewer than 20 rows pass through one more tier, so their rows can be rewritten five times, but such files are almost all footer. That case was not run.

## Idle partitions

Tiers alone leave yesterday's partition with about 30 small files forever. Combining them after a few quiet minutes would turn an hourly job back into the first
planner's case, so a partition must be quiet for 67 minutes. Files carry no time, and finding one for each `addedVersion` would cost log reads. So a worker remembers when it
saw a partition change, and a new worker assumes the time of the table's last commit. A restart can only postpone this merge.

## Purges

One delete by user can put a vector on every file, so all deadlines fall in one second. A fixed slot for each partition in a 20-day cycle would spread the rewrites perfectly,
but would rewrite some files hours after their first delete. Instead, each file is due at a hashed time in the last third of its 20 days. If deletes reach every file daily, that rewrites a
file every 16.7 days on average, or 20% more than the minimum. The first wave after one table-wide delete runs at 2.5 times that steady rate. These two figures are arithmetic, not measurements.

## Sorted tables

A merge wrote updated rows in the order of their old files, and inserted rows in the order of the source. Compaction cannot repair that in large files, because nothing
records which files are sorted. Capping a merge's files at half the target would make compaction sort them later, but writes their bytes twice.
So each task sorts its buffer of rows before writing it. The driver then needs 4 bytes a row to retract one, since positions no longer follow origins.

## From tiers to a file budget

Tiers of 20 leave up to 57 files, and steps of 10 s add 150 at 15 appends a second. The target became 20 files and six rewrites. Tiers cannot meet both: a fan-in of 4 has 19 to 24 files before any new one arrives.

With k files and w rewrites, the best schedule absorbs (k + w choose k) first merges. It needs no stored level if each merge takes the smallest files whose sizes have the highest entropy, which is the mean logarithm of the growth of a byte's file.
A throwaway model of 50,000 appends gave these rewritten bytes for each appended byte:

| Merge at; leave at most | 10 KB files, 1 a step | 27 KB of which 7 are footer, 9 a step | 10 to 10,000 rows, 1 a step |
|---|---|---|---|
| 12; 6 | 6.6 | 3.9 | 4.0 |
| 12; 6, choosing again after each merge | 7.0 | 4.2 | 4.0 |
| 14; 9 | 5.3 | 3.3 | 3.5 |
| 16; 10 | 5.3 | 3.4 | 3.4 |

A fast stream needs the small budget, and a stream of tiny files the large one, so the budget follows from the binomial. Estimating the first merge's size from the best prefix gave 6.4 in the first column.
The smallest file's size gives at most 6 in all cases of `CompactionPlannerTest`. That is a mean over bytes: counted in rows, streams of files that are mostly footer reached 6 to 9 in the model.

Work is not weighted by reads. Trino and pyiceberg plan from manifests, so no server learns which partitions they read. Rewriting at 1% of deleted rows was not adopted either, since one nightly merge would then rewrite the whole table.
