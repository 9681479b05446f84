# The Flink sink's throughput

## The problem

The SQL sink was slower than Iceberg's. On rows scattered over 3,000 partitions, the previous release wrote 642 rows a second, with about one row in each file.
The targets are twice Iceberg's rate, and a third of our own rate for scattered rows, with one file for each partition and checkpoint.

All figures are from `experiments/streams/run INSTALLATION flink`: Flink 2.1 with default settings, four subtasks on a virtual machine with four cores, six columns,
a local warehouse and a checkpoint every 10 s. They are millions of rows a second, over the whole job.

## The changes

| Change | Workload | Before | After |
|---|---|---|---|
| The [shared writer](parquet-writer.md) instead of parquet-java | SQL, one partition | 0.93, 1.00, 0.95 | 1.48, 1.35, 1.47 |
| Copy `RowData` into column vectors, without a `Row` of Java objects | SQL, one partition | 1.48, 1.35, 1.47 | 3.12, 3.34, 3.11 |
| Check common timestamps without encoding them | DataStream, one partition | 2.88 | 3.75, 4.21, 4.11 |
| Defer scattered rows, unencoded, in one temporary file | DataStream, 3,000 partitions | 0.40 | 0.60 |
| All of these, and the shuffle | SQL, 3,000 partitions | 0.31 | 1.23, 1.32, 1.20 |

The faster versions got more rows, so that each job lasted about 30 s. Deferring also made the files 11% smaller, because each has one row group.
With the shuffle, five checkpoints wrote exactly 15,000 files in two runs, and four wrote 12,001 in the third. That is 0.39 of the rate for one partition, which meets the second target.

## The shuffle

A shuffle of single rows would serialize each one. The sink instead sends column batches of up to 1 MiB, which takes about 5% of the job's samples.

A hash alone would send a hot partition to one subtask. Iceberg's range distribution avoids that with statistics that a coordinator collects at each
checkpoint. Here each subtask decides from its own batch, and keeps the rows of any partition that has more than an eighth of a writer's share. This needs
no state, and follows a change of the traffic within one batch. Its price is that a hot partition gets a file from every subtask.

The converting operator takes the place of the former `map` in the chain. We compared the job graphs of a stateful query under both releases, and the
generated ids of its operators are equal. Equal ids do not show that the state is readable, so `StateVersionOneTest` now restores two savepoints that the previous
release's connector took at parallelism 2 on a partitioned table: a copy, and a deduplication with keyed state, the latter also at parallelism 3. Every row arrived
exactly once, with no change to the sink.

## The missed target

We first compared jobs of equal duration, and got 1.4 to 2.0 times Iceberg's rate. With 100 million rows for both, we got 5.92, 6.00 and 5.25 against
Iceberg's 4.16, 4.40 and 5.85, or **0.9 to 1.4 times its rate**. The machine ran almost twice as fast during that series as during the first, and we do not know why Iceberg's third run was faster than its others.
Our files are 12% larger than Iceberg's.

The roofline is the same query with the `blackhole` sink, which ran at 8.4. So even a sink that costs nothing would reach only 1.4 to 2.0 times Iceberg's rate here.

| Share of the task threads' samples | Work |
|---|---|
| 62% | Flink: the source, the query, and its copy of each row between chained operators (24%) |
| 12% | Zstandard |
| 11% | Copying rows into vectors |
| 10% | Dictionaries, statistics and the rest of encoding |
| 5% | The shuffle |

Two further attempts gained little. Reading each field without boxing took the copy from 14% to 11% of the samples. Object reuse, which is not
Flink's default, gave 3.53 against Iceberg's 2.58 in one run, which is the same ratio.
