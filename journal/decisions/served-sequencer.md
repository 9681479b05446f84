# Serving the sequencer

Each writer process ran its own sequencer. They conflicted and took turns, so four processes had a p50 of 3.2 s and a p99 of 7.9 s.

All figures are model-made single runs on eight cores that other work also used, at load averages of 20 to 75, with the `s3-standard` profile. Trust the counts and the large differences.
Unless stated, they come from `experiments/served-sequencer`: 2 million rows in four partitions, upserts of 1,000 skewed keys, and appends of 200 rows. Latencies are p50 / p99 in seconds.

## Servers forward batches

Clients could connect to a sequencer themselves. That needs a second open port and certificate on every server, and each client would judge the sequencer's health alone, so that 300 of them would split between two sequencers.
Instead, a server checks the token and forwards the bytes, and a table's first server decides for all clients. The direct design was not built.

Batches do not use the router of commits. It takes 0.5 s without an answer for a stall, but a batch rightly waits seconds for an index or a reservation. So only pings decide.

Every copy of a batch names a lease that no append uses. Closing it is the only way to make a refusal final while a paused sequencer has a copy. It costs one log write for each process and table in ten minutes.

## Failover

The slowest upsert at 30 batches a second:

| Fault | With a standby's index loaded | After the two changes below |
|---|---|---|
| Pause of 5 s | 3.3 | 2.1 |
| Running 10% of the time for 5 s | 6.2 | 3.2 |
| Kill, with a standby that has served before | 1.0 | 1.2 |
| Return to the restarted sequencer | 4.7 | 1.3 |

- **A standby commits 300 groups to a table in memory.** The guess that a loaded index makes it ready was wrong: interpreted code took most of the time. This accounts for the first and last rows.
- **A slow sequencer also loses the batches that it holds.** Before, only new ones avoided it. This accounts for the second row.

With starved cores, two of three runs of the engine benchmark collapsed to 14 s and more, because batches moved between two live sequencers. Now each false alarm multiplies the timeouts by four for a minute.
The table predates that change, and a second fault of one sequencer within that minute is now found later. In one later run, 300 streams in ten processes were valid at 1.3 / 4.5, with 2.9 s for the slowest batch after a kill.

## Appends beside upserts

The design sent every small append through the sequencer, because one that lands between two groups makes the second conflict. Flink and Spark must store their files before they commit, and stock writers know no sequencer.
So the commit loop does the ordering: beside a busy sequencer, an append waits for the next group, and shares its log object. These runs have 30 upserts and 30 appends a second.

| Longest wait | Appends | Upserts that were redone | Upserts | Appends |
|---|---|---|---|---|
| none | combined | 91% | 1.42 / 2.3 | 0.32 / 0.61 |
| 200 ms | combined | 16% | 0.78 / 1.2; 1.58 / 2.4 | 0.39 / 0.65; 0.47 / 0.66 |
| 200 ms | own files | 50% | 0.99 / 1.7; 1.05 / 2.3 | 0.29 / 0.59; 0.30 / 0.50 |
| **300 ms** | **combined** | 7% | 0.56 / 1.3 | 0.36 / 0.91 |
| 300 ms | own files | 13% | 0.75 / 1.2 | 0.29 / 0.56 |

A longer wait would make clients try other servers. The runs with 300 ms also had a warmer sequencer.

## Combining appends

Each run lasts 20 s, beside default compaction. The latencies are of its second half.

| Appends a second | Own files | Files at the end | Combined | Files at the end |
|---|---|---|---|---|
| 30 | 0.19 / 0.29 | 161 | 0.26 / 0.41 | 190 |
| 300 | 0.24 / 0.82 | 5,045 | 0.26 / 0.38 | 287 |

At 30 a second over four partitions, a group has nearly as many files as batches, so combining only costs 80 ms. At 300 it halves the p99, and compaction keeps up.
The interval of 150 ms is the prototype's, and no other was tried. An append to an idle table does not wait for it.

Combining could start at some rate by itself. But a group is a reader feature, so a burst of traffic would lock earlier releases out of a table. It is therefore the default only with a primary key, which they cannot use anyway,
and where it halves the redone upserts. Other tables need `combine-appends=true`.

The engine benchmark at 300 appends a second did not fit these cores. Both runs were invalid, at load averages up to 94, and the combined one was slower: a p50 of 41 s against 15 s. That is unexplained, and needs a run on idle cores.

## Batches that time out

A stalled sequencer kept a timed-out batch, and committed it after its writer's next batch had gone to another sequencer, so the older values won. The client now closes the batch's lease before it sends the writer's next batch.
Closing it at the timeout was rejected: the log may be unreachable then too, and the usual next step is a retry of the same batch, which needs no closure.
