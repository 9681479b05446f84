# The whole main job, with 5 million files

## The questions

[The runs of 0.2.1](full-size-0.2.1.md) had no cold files, and none with merges was checked to its end. Twenty merges need 80 task threads, and 600 streams and their dashboards need more, so one machine of 32 cores measures only itself.

1. Does `--preset full` run at all with 5 million files, and how long do its load and its check take? What does 0.2.1 reach on it?
2. With the lock queue, added positions and the sequencer's pipeline, when does the last merge commit, for each `--merge-overlap`, and what do the streams wait for meanwhile?

The smallest cluster that gives each merge its four threads and each role its own machines has 12 for clients, 6 for the store, 2 servers, 2 sequencers and a worker.
The store needs two replica groups, because one would keep a whole copy of the table and its rewrites on each disk.

## Method

These are model-made, single runs of `--preset full` through `testing/engine-bench/machines`, with default settings and `s3-standard`. The storage nodes had 6 cores, and all other virtual machines 8.
Runs 1 to 4 each had a new cluster, and runs 5 to 7 shared one. They were not alternated or repeated, so a difference below a factor of about 1.5 means little.
**The hosts were shared**, and the network costs processor time. The last column gives the most processor time that a host withheld from one machine.

The load took 33 to 53 s for 100 million rows and 16 to 23 s for 5 million cold files. The check of all rows took 19 to 29 s.

## All runs

Times are seconds, without the first 30 s. Pairs are p50 / p99, except that statements have half / last. Appends are those of the Java writers.

| Run | Code; options | Valid | 20 merges | Upserts | Appends | Delete | Merge of 1,000 keys | Plans | Dollars for a million rows | Withheld |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.2.1; `--iceberg-format 2 --grace-seconds 210` | with that grace period | 196 / 265 | 4.0 / 17 | 0.50 / 2.5 | 36 / 42 | 33 / 123 | 0.44 / 2.1 | 0.084 | 28%, a server |
| 2 | `97a70b85`: the lock queue, added positions, exports on demand | yes | 142 / 191 | 0.92 / 7.1 | 0.53 / 2.9 | 6.5 / 24 | 3.8 / 12 | 0.07 / 0.51 | 0.033 | 35%, a client with a third of the upserts |
| 3 | `eea3457e`: also the sequencer's pipeline | not checked | 154 / 185 | both kinds: a mean of 2.6 at the server, against 1.0 in run 2 | | | | | | 43% and 27%, in one replica group |
| 4 | `06b0a89a`: also shorter serial sections; `--merge-overlap files --seconds 120` | no | 83 / 123 | 2.1 / 8.3 | 1.8 / 6.4 | 8.2 / 28 | 4.0 / 8.4 | 0.10 / 0.69 | 0.037 | 40%, a client |
| 5 | **`1f727e32`** | **yes** | **74 / 120** | **1.4 / 9.3** | **1.0 / 5.2** | 5.9 / 25 | 3.5 / 11 | 0.07 / 0.36 | 0.036 | 14%, a storage node |
| 6 | `1f727e32`; `--merge-overlap none` | yes | 9.8 / 14 | 0.82 / 2.4 | 0.61 / 2.8 | 4.8 / 6.2 | 2.2 / 3.3 | 0.10 / 0.26 | 0.027 | 4% |
| 7 | `1f727e32`; `--streams-only --seconds 150`; the committer and its sequencer were killed at 120 s, for 5 s | yes | | 0.69 / 9.6 | 0.52 / 2.4 | | | 0.11 / 0.33 | 0.028 | 2% |
| | The targets | | last: 20, 45 and 75 for `none`, `files` and `keys` | 0.4 / 1.2 | 0.3 / 1.0 | 5 | 5 | p99 0.3 | | |

- Run 3 has no report through my mistake: the check ran 768 scans at once, and the storage nodes dropped responses. Its figures are from the history and the server's metrics. The check now runs 64, or one for each core.
- Run 4 had exact rows. It failed the rule that compaction keeps up, in a run that I had shortened: the merges committed into its last third, and each left about 260 more files.
- With the final code, run 6 meets the targets for its merges, small merges and plans. All others are missed.
- **Appends beside merges are twice as slow as in 0.2.1.** They were not in run 2. With the pipeline they wait in the same order as the upserts.

## Where the time goes in run 5

| Request or job | Half / 90% / last | Limit, and how it is counted | What it waited for, on average | Why the last were last |
|---|---|---|---|---|
| Merge of a million keys | 74 / 113 / 120 | About 35: one alone took 12 to 15 in earlier runs, and each further one needs a round and an exclusive phase, about 1. | Spark's tasks 34, the lock queue 30, its source 5.5 | Waiting for others. The first committed after 36 s, and then one every 4.4 s. |
| Its first round | 35 / 36 / 37 | 9.5, which run 6 took with a twentieth of the files for each merge | Reads and a cold JVM | None was late. The clients received 24 GB in these 40 s, at up to 880 MB/s. |
| Upsert | 1.4 / 4.6 / p99 9.3 | 0.22: a PUT of files, one and a half log PUTs, and the lookup | The previous group 1.1, its own group 0.83, the log and the answer 0.09 | During the merges' first rounds, three successive groups were 3.2 to 5.2 s apart. |
| Append | 1.0 / 3.0 / p99 5.2 | 0.18: two and a half PUTs | The sequencer 1.4, the log and the answer 0.09 | It waits behind those groups. |
| Delete of a user | 5.9 / 25 / 25 | 2.4, its time alone | Spark's tasks 5.1, the lock queue 0.8 | Its first round reads the keys of all 100 days. That took 3 s, and 19 s beside the merges' first rounds. |

These are the shares of each role's cores in the 113 s until 90% of the merges had committed:

| Role | Computing / network / disk / withheld / idle, % | The busiest machine computed | MB/s in / out |
|---|---|---|---|
| 12 clients | 21 / 1 / 0 / 2 / 76 | 29% | 339 / 43 |
| 6 storage nodes | 25 / 4 / 1 / 6 / 64 | 27% | 680 / 986 |
| 2 servers | 12 / 1 / 0 / 2 / 84 | 15% | 6 / 17 |
| 2 sequencers | 11 / 0 / 0 / 0 / 88 | 18% | 20 / 8 |
| 1 worker | 8 / 0 / 0 / 0 / 92 | 8% | 7 / 3 |

In the first rounds, the storage nodes computed for 42% of their time, and a probe's GET rose from 33 to 52 ms and its PUT from 64 to 91 ms. The cluster's store is therefore a part of that phase's time.

## What stands in the way

The machines still mostly wait.

1. **Exclusive phases took 77 s of the run's 180.** Matched to the history by their end times, the sequencer's own took 40 s in 55 phases, workers' compactions 12 s in 38, the large merges 12 s in 21, the small merges 9 s in 20, and the deletes 3 s in 8.
   Other commits still cost the sequencer a conflict and a redo, 184 conflicts in all, and it then locks the table itself. In the first rounds, one such redo held the lock for 2 to 3 s. I did not trace why it was that slow.
2. **Merges that share files commit one at a time**, whether they share keys (4.4 s each) or not (4.1 s in run 4). Statements with disjoint keys do not share a commit. The first rounds alone take 35 s.
3. **The streams miss their target with no statement at all.** Between 25 and 125 s of run 7, each sixth had upserts at 0.57 to 0.64 / 1.2 to 1.4 s. In run 4's warm-up, a group needed 0.25 to 0.5 s to be prepared, mostly behind no other attempt, and a batch first waits for the previous group.
4. **A restart costs more than the failure.** In run 7, the slowest append beside the kill took 1.1 s and the slowest upsert 1.4 s. Then, 7 s after both processes had been started again, no group committed for 7 s, and upserts took up to 11 s.
   The restarted sequencer probably took the table back before it had loaded its keys; I did not confirm that. The report's window for a fault ends 5 s after the restart, so its line for the fault omits this stall.

`--preset large`, merges of 50,000 files, the other key shapes and the feed were not run at full size.
