# What the declarations, transforms and groups cost the main job

Three alternating runs of each commit on a dedicated 32-core machine, with `testing/engine-bench/run --rows 10000000 --days 10 --seconds 45 --grace-seconds 30`.
All six were valid. Times are in milliseconds.

| | 6a28fa52 | 2f65f13d |
|---|---|---|
| Java append p99 | 433; 417; 413 | 425; 429; 415 |
| Plan p50 | 125; 115; 115 | 118; 117; 117 |
| Plan p99 | 623; 587; 559 | 747; 695; 960 |
| Large merge p50, of three | 9,327; 7,798; 9,743 | 10,553; 11,053; 10,985 |
| Peak file count in the last interval | 221; 230; 183 | 421; 474; 447 |
| Files of a Spark query, p50 | 96; 74; 77 | 53; 78; 93 |

Appends are unchanged. Large merges and the slowest plans became slower, and more files remain at the end.
The suspects are the Spark reader's choice of partition columns for each file, and the Iceberg export's inspection of files.

## A profile of the merge

`--statements --local-disk --rows 5000000 --days 10` ran twice for each commit, alternately, under Flight Recorder on a saturated host.

| | 6a28fa52 | bb195c95 |
|---|---|---|
| Median merge, ms | 890; 1,157 | 1,704; 1,206 |
| Processor time of the whole run, s | 304; 285 | 329; 274 |
| Samples inside the planner | 357; 509 | 476; 428 |
| Of those, in the Spark reader | 6; 3 | 8; 7 |
| Of those, in `PartitionSplitter` | 6; 7 | 7; 9 |

The Spark reader is not the cause: a merge reads its target with `TableReader`. Partition transforms are not either. `JoinCursor` has more samples (43 and 38, against 23 and 21), but in methods that did not change.
The spread between runs exceeds the 15% in question, so the regression is neither reproduced nor explained. The doubled file count is the next suspect, since a merge opens every file.
