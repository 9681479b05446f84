# Measuring the main job on real rows

## The problem

`tablelog bench` measures the log through the Java API. Users run SQL statements, streams and Iceberg clients, and its figures do not show
whether those finish beside each other. The [engine benchmark](../docs/engine-benchmark.md) runs them together, with default settings, on
100 million rows. That page has all figures and the hardware.

On the previous release, `667468c`, all 5,346 appends committed, with a p99 of 2,027 ms. None of the 9 large merges, 18 `foreachBatch` merges
and 9 deletes did. The peak file count rose from 1,886 to 3,683 and 5,485 over the thirds of the run, and 18,310 of 35,964 plans finished.
Append latency alone would have hidden these failures, so a run counts only if every statement commits, the file count is bounded and the rows are exact.

## Checking the rows

The checker replays the table's history in memory, and compares a digest of all rows with that of the table. A batch's rows depend only on the
settings, the job and the batch number, so the history needs to give only their order. Each update increments a column, which makes a wrong order visible.
A Flink commit has no fixed batch size, so its rows follow from its added row count.

## Running the release archive

The benchmark runs any release archive through documented commands, so that one program can measure two releases. This found two defects:

- `Job` had become an interface, which was a binary incompatibility with the previous release.
- In a run with 10 million rows, serializable lambdas with Guava types failed. They failed only in the shaded jar, which no unit test uses.

## The peers

Iceberg finished 544 of 5,346 appends, and committed no merge or delete (`ValidationException`). Its rows were exact. Its peak file counts
of 178, 300 and 325 come from a tenth of the appends, so they are not comparable.

Delta Lake gave no report within 11 minutes. With 6 writers and 40,000 rows on a loaded host, every merge and delete failed with
`ConcurrentAppendException`. We also gave the statement comparison too short a timeout: after 600 s, the run with Delta Lake on the store was
still in a merge. The other three took 397 to 523 s.

## Results and open questions

We ran the full scenario once on `4e9538e` and once on `f767ab2`. Both runs were valid, with an append p99 of 489 and 491 ms and at most 1,919 files.
We have not profiled these runs, so the causes of the following are unknown:

- The slowest append took 1.2 and 1.4 s, against a target of 1 s. Both were batches of Spark streams. The report does not separate the time spent behind a hold.
- Plans had a p99 of 3.1 and 5.6 s, and the slowest plan that also read its rows took about a minute.
- The first run logged six warnings that a server did not answer, although no fault was injected. The second logged none.
- On an idle table, a one-user delete takes 0.40 to 0.48 of Iceberg's time, against a target of a third. Merges and upserts take 0.06 to 0.26 of a peer's time.
- A clean scan on disk took 719 ms against Iceberg's 490. An [earlier comparison](spark-row-changes.md#speed), with 4 million rows on a loaded host, had the opposite order.
