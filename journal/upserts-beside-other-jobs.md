# Upserts beside appends, merges and compaction

The engine benchmark ran once for each preset at 52d05320, on 32 dedicated cores, with 20 million rows in 20 days, 10 upserting processes and 60 s of load. Every batch committed, and all rows and answers were right. Times are p50 / p99.

| | `upserts` | `mixed`, invalid because compaction fell behind |
|---|---|---|
| Upsert | 0.64 / 2.7 s | 4.4 / 9.8 s |
| Java append | | 0.52 / 1.07 s |
| Large merge, p50 | | 61 s |
| Plan | 1.8 / 5.7 s | 0.33 / 2.3 s |
| Files of a query, p50 / maximum | 16 / 38 | 76 / 176 |

## A cause of the slow mixed run

A local trace showed that appends wait only 300 ms for a group, and then overtake it. An appended row with one of its keys changes a row id, so the group writes all of its rows again, and is overtaken again, up to eight times. Half of the sequencer's processor samples were in `NewRowWriter.copyColumn`.

## What was tried

`experiments/upserts/groups-before-appends.patch` applies to 3edf3704. It lets appends wait up to 1 s for a refused group, and copies rows in bulk. It is not in the product, because it can slow appends and its gain is unproven.
Upsert p50 was 17.7 s without it and 16.9 s with it, and append p50 0.55 and 1.13 s. Both runs were invalid, at host loads of 45 and 125, so they do not compare.

## Not yet explained

- Under overload, batches move between two live sequencers.
- Frequent holds, probably those of compaction, each cost about 200 ms and a repeated group.
- Plans beside upserts took 0.7 to 1.2 s at the median before. [The conversion of vectors](vector-conversion.md) is the suspect.
