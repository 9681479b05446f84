# The large load

## The problem

The preset `large` had never run. It has 2,000 streams that append a million rows a second to 1,000 days, with a peak of three million, beside 1,000 Iceberg loads and plans a second.
All runs here are model-made and single, on a dedicated 32-core AMD EPYC virtual machine unless stated.

## The benchmark's own limits

| Finding | Change | Its own gain |
|---|---|---|
| Spark compiled one statement for each of 1,000 days. Four first runs reached their timeout with no figure. | The Java API loads tables of over 100 days. | 10 million rows load in 10 to 14 s instead of 61 to 115 s. |
| After an overload, the check of the final rows takes minutes. | The latencies are printed before it. | An overloaded run has figures. |
| A writer built its boxed rows 500 ms before they were due, so the collector copied them. It took 21% of a starved writer's processor time. | They are built 100 ms before. Lateness still counts as latency. | Not measured alone. |

## The first ladder

These runs of 60 s had three servers, four writer processes, no peak and no upserts, before the changes below. None was valid: the grace of 10 s was too short for Flink's jobs.

| Rows a second; batches a second; plans a second | Java writers, p50 / p99 (ms) | Plans, p50 / p99 (ms) | Cores: writers; plan clients; servers |
|---|---|---|---|
| 250,000; 100; 200 | 205 / 464 | 142 / 306 | 3.4; 1.4; 3.9 |
| 40,000; 400; 400 | 236 / 4,522 | 20,764 / 27,126 | 5.6; 8.6; 6.8 |
| 1,000,000; 400; 0 | 19,116, and a quarter unfinished | | 15.0; 0; 1.7 |

## Where the time goes

async-profiler sampled each process at 50,000 rows a second, on four cores of a busy host, after 55 s of warm-up. The profile is flat.

| Work | Microseconds for each appended row |
|---|---|
| The append: input conversion; dictionaries; zstd; the rest of the encoding and the commit | 1.9; 1.6; 1.6; 2.1 |
| Its upload | 1.1 |
| The generator's rows, and the collector | 1.8 |
| Compaction, with all its rewrites in that minute | 13 |

That is 23 cores for a million rows a second, before the store, the servers, the compilers and any plan, and 69 for the peak. So the load does not fit on one machine, whatever the log does.
Writers and workers share nothing but the store, so more machines should hold it. That was not run.

Plans collapse for another reason. One worker compacts a partition in cycles of a few seconds, so the hot day holds a few seconds of batches: 163 files at the median with 60 batches a second.
Iceberg's client parses every file of every plan, and serializes the schema again for each. It used 7 ms for a plan in the first row and over 21 ms in the second, more than the servers did.
Fewer files in the hot partition are the remedy. `combine-appends` gives that for small batches, and was not measured at this load.

## Large and scattered batches

`experiments/batch-sizes/run ARCHIVE appends` times both. The two changes affect one row each. These are the medians of two alternating runs on four cores of a busy host.

| Batch | Change | Before (ms) | After (ms) |
|---|---|---|---|
| 200 rows over 1,000 days | 256 uploads at once instead of 32, while the files total at most 16 MiB | 828; 779 | 451; 398 |
| 100,000 rows | Columns are encoded concurrently, and a `Double` is not boxed again | 1,196; 816 | 960; 881 |

The second change shows no gain beyond the noise of that host. It was not measured on idle cores.

## Lookups

`experiments/batch-sizes/run ARCHIVE lookups 20000000 1` looks up 100 keys after 100 others, on the same busy cores. Ten unsorted files gave 549 ms at the median and 713 at most.
After `maintain --once` had clustered them, which took four minutes there, it gave 288 and 480 ms.

## The highest valid load

With a grace of 30 s, the first row of the ladder is valid at `73c88610`: batches take 210 / 508 ms, and plans 148 / 395 ms. The one run at 500,000 rows a second reached its timeout with no figure.
Upserts, the peak and the other tables of the preset were not run.
