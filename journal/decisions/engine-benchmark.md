# Measuring the main job on real rows

## The problem

`tablelog bench` measures the log through the Java API. Users run SQL statements, streams and Iceberg clients, and its figures do not show
whether those finish beside each other. The [engine benchmark](../../docs/benchmarks.md) runs them together, with default settings, on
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

## The first results

We ran the full scenario once on `4e9538e` and once on `f767ab2`. Both runs were valid, with an append p99 of 489 and 491 ms and at most 1,919 files.
We have not profiled these runs, so the causes of the following are unknown:

- The slowest append took 1.2 and 1.4 s, against a target of 1 s. Both were batches of Spark streams. The report does not separate the time spent behind a hold.
- Plans had a p99 of 3.1 and 5.6 s, and the slowest plan that also read its rows took about a minute.
- The first run logged six warnings that a server did not answer, although no fault was injected. The second logged none.
- On an idle table, a one-user delete takes 0.40 to 0.48 of Iceberg's time, against a target of a third. Merges and upserts take 0.06 to 0.26 of a peer's time.
- A clean scan on disk took 719 ms against Iceberg's 490. An [earlier comparison](spark-row-changes.md#speed), with 4 million rows on a loaded host, had the opposite order.

## An hour on separate machines

No available machine could run the scenario alone for an hour, so the jobs now spread over several. Each machine runs the same command with its own index, and they
exchange readiness and samples as objects in the store. That needs no port and no agent.

| Commit | Median hold | Expired holds | Slowest append |
|---|---|---|---|
| `c3319fc`, 3 minutes | 313 ms | 3 of 37 | lost: we released the machines before the report was written |
| `0931135`, 3 minutes, with previews | 206 ms, of the first 28 | none of those | 928 ms |
| `5554528`, an hour, also with doubled requests in a hold | 150 ms | 2 of 572 | 1,172 ms |

The last step mixes two causes, because holds also shorten as the drivers' code is compiled: the hour's median was 165 ms after ten minutes.

The two slowest appends of the second run were the first micro-batches of Spark streams, whose warm-up ran only `INSERT`. We added a real stream to the warm-up. The first attempt at
the hour then never started: the inserts had used the stream's writer id, and the sink rightly refused a new checkpoint for it. The warm-up did not help either. Two first
micro-batches still took 1.1 s, one second into the run, when all jobs start at once.

The other two appends over a second were from Java writers, and overlapped no hold. We did not trace them. The simulator's slowest single PUTs take 1.0 to 1.5 s in other runs.
Java appends that were due from 150 ms before a hold to 100 ms after it (6,455) had a p99 of 446 ms, and those with no hold from 100 ms before to 1.2 s after they were due (82,026) had 407 ms.
Clients logged five times that a server was silent for 199 ms, with no fault injected. In the second run, the committer's last 14 collector pauses were under 30 ms, so our guess of long pauses was not confirmed.

The file count, sampled each minute from the third on, stayed between 656 and 1,190, and was 669 at the end. Its peaks come every five minutes, as the large merges do.
A delete takes 13 s here, against 5.6 s on one machine. It reads every file's key column through the tunnels; we did not profile that.

## The whole job in one command

A run was `valid` with over a fifth of its plans failed, because the rule exempted dashboards. Now every declared call must succeed. The same review found three places where the benchmark measured itself:
a Spark stream's `addBatch` hid the batches that queued behind a slow one, a Java writer generated its rows inside the timed call, and all plans came from one process and went to one server.

- **Answers.** The final rows check only the last upsert of a key, and skewed keys are overwritten thousands of times. So the model keeps running sums of the hot day, and each query's answer must equal those of one version.
  This needs no version number from the engine, so one check serves Spark, Trino and pyiceberg, and it also gives freshness.
- **Requests of one query.** Counters by access key in the simulator would have been shorter, but an older archive brings its own simulator. A TCP proxy in front of each engine works with every release.
- **Killed writers.** A worker used to send its samples at the end. It now sends each at once, so its successor knows which batches to rerun.
- **The size of the model.** It keeps rows only for keys that a job can update or delete. At the large load, 96% of the appended keys are outside that range, and only enter the sums.
- **Peers.** The published `delta-storage` 4.5.0 has the conditional log store, but no 4.5 build of the Spark connector was available, so the scenario stays on 4.4.1. `bench-peers` always gave Delta Kernel a conditional PUT.

### The first upsert runs

We alternated `6a28fa52` and `c350f0b8` three times with the preset `upserts` on 20 million rows; [the manual](../measurements/engine-benchmark-runs.md#results-of-the-upsert-streams) has the figures.
In the six runs, the virtual processors waited 1,391, 918, 683, 2, 943 and 324 s for the host, so only the fourth is undisturbed. Our timeout of 210 s ended the first two, and their output was lost.
Their idle clusters may have kept running during the others.

The release committed 7 and 5 of 1,800 batches. Change batches committed all, with exact rows and answers, at a p99 of 2.5 and 4.7 s. In the undisturbed run, the generator's timers were 4 ms late at p99, and the probe's PUT took 140 ms
against the profile's 137, so neither explains the miss. That run sent 500 conditional PUTs and 809 HEADs a second, against 44 plain PUTs, and its median plan took 1.2 s. We guess that these are the Iceberg export's conversions of
deletion vectors, but have not counted requests by key. They are over three quarters of the request cost.

## The whole job: cold files, key shapes and a faster check

[The first runs at full size](../measurements/full-size-0.2.1.md) showed what the benchmark could not do: it had no cold files and one key shape, four of six checks were stopped before they ended, and `freshness` was the duration of the slowest merge, because it counted a running merge as a missing batch.

| Choice | Options that lost |
|---|---|
| A cold file is described as 128 MiB, with disjoint key bounds and the statistics of all columns, and its object is empty. | Default maintenance would compact 5 million tiny files for the whole run. Files that share one object would all hold the same day, so a read would be wrong without failing. An empty object makes any read fail, and still exists for listings. |
| The model executes the keys of each day apart, in parallel, and then discards them. A row keeps its key's day when an upsert moves it. Totals are recorded as a change for each commit, and summed afterwards. | One thread with a hash map of all days, as before. Sampling keys would have been faster, and less strict. |
| Each machine reads a range of days, while the first one also executes the history. | A digest from metadata checks no value. |
| Each half of the payload has a seed, and the second is recovered from one of its columns by a modular inverse. | A 31st column would have changed the rows of all earlier runs. |
| Beside partial upserts, appends have their own keys. | With duplicates, the result depends on row ids, which the history does not give. |
| Outages on several machines are a schedule on the command line, and each machine applies its own. | Faults sent from the first machine need an agent on every other one. |
| The presets have no faults. | Three outages cover a sixth of a run, so the p99 would be that of the failover, which the report gives apart. |

`RowDigestTest` compares the model with a table of whole rows that shares no logic with it, through Spark's digest, for each key shape. It then loses, doubles, reverts and revives one row.
