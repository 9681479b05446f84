# Recovery and storage requests on saturated machines

## Problem

Two cases of [overload.md](../decisions/overload.md) still missed their targets. After all servers restarted at 2,000 commits/s, appends needed 13 to 26 s instead of 10. And with every process on 8 cores,
the slowest append of `burst-many-tables.json` took 75 s. The SDK's S3 client, which costs more processor time for each request, then made both worse.

## The restart

Three 4-core servers, one storage node and one 8-core client machine ran `restart-peak.json`. Each row adds to those above it. The first three had a profiler attached.

| Change | Recovery (s) | What the run showed |
|---|---|---|
| A server with the larger backlog keeps it after a lost race | over 49 | My own mistake. That server handed its backlog to the winner's inbox, lost no more races, and so never redirected. Appends stayed at 400 ms. |
| It does not use the inbox meanwhile. A restarted server gets the longest silence timeout, the warm-up includes the S3 client, and the collector aims at 50 ms. gRPC no longer logs 1,400 stack traces for cancelled calls. | 17.6 | The backlog drained at 8,000/s for 2 s. Then half of the plans returned to the committer, which loaded the index. |
| Reads go to the second and third ranks. Head probes are spaced by their round trip. | 6.1, 13.0 | In the slower run, two servers were silent for 1.6 s, and I infer that reads spilled to the committer. |
| For 10 s after its restart, the first rank gets no reads. | 6.9, 6.0, 13.7 | The third run had drained its backlog after 5.7 s, and then had a p99 of 0.5 to 1 s for 6 s more. In it and the second, the slowest append took 19 s. Neither is explained. |

The roofline is about 1.5 s to load the table, and 3 s to drain 14,000 commits at a cold server's 7,000/s beside the arriving ones. Plans need 15 to 17 s, because both followers are saturated
by loading the index, compiling, and storage requests, which take a third of their time.

I had planned to hold back scans while commits wait. That needs a definition of a backlog which a steadily busy server does not meet, and routing made it unnecessary with three servers.

**With two servers, recovery at 30 commits/s got worse**: 6.9 s in one run, against 1.0 and 3.2 s before, and a target of 3 s. The backlog had drained after 2.4 s, but four half seconds after that had a
slowest append of 520 to 690 ms. The second server was ready 1.8 s after the first, so one server probably committed while it loaded the index. That run was not profiled. Lower operating system priorities for
the index's threads are the next thing to try.

## Every process on 8 cores

The machine had 100 to 300 runnable threads, most of them sending storage requests. Linux shares processors equally among threads, so a commit loop got a twentieth of a core. Counting the requests by
their call site showed that slowness itself created most of them.

| Change | Why | Unfinished appends of 224,000 | GETs |
|---|---|---|---|
| None, with a profiler | | 186,000 | 383,000 |
| No hedging once its delay is at the limit. Probe windows follow the observed objects. Conditional writes have their own threads. | In a half-size run, a server sent three copies of each request. | 157,000 | 427,000 |
| Two threads of a store build reads at a time. | The others wait without being runnable. | 104,000 | 368,000 |
| A server that completes any table's commit is only busy. | One slow table marked it as degraded, and up to half of all commits were copies. | 70,000 | 342,000 |
| A standby catches up once for each request of the committer. All writes have their own threads. | A renewal and a commit made a quiet table active, which cost 24 polls. | 84,000 | 271,000 |
| The load generator has a thread for each processor. | Its two threads ran 3 s late, so it no longer offered the load. | 1,500 | 241,000 |
| One thread of a process builds reads, for every eight processors. | | 0, and 26,000 | 215,000 in the first |

Each figure is one run, which ends 80 s after the burst. On the same machine, `667468c` finished all appends, the slowest in 37 s, with 533,000 GETs from its cheaper client. That run had the generator's two threads.

In the last run, the busy table committed almost nothing for 10 s while plans took 20 s. I infer that its head probe, after a lost race, waited behind those reads. The store does not know which reads a commit needs;
giving them priority is the next step.

The limit on reads has a price. Cleanup, which reads most, completed a third of its passes in the run whose appends finished, where `667468c` completed nearly all. On four busy cores, a process with one permit sent 1,300 reads a second instead of 2,000, and
its first 24 took 75 to 100 ms longer. A process's first 1,000 reads are therefore exempt. That exemption came after all runs, and the restarts ran with two permits.

## The append tail was no regression

Append p99 had seemed to rise from 1.20 to 1.29 PUT p99s to 1.36 to 1.62, and the shorter silence timeout was the suspect. Most of those figures came from the 650 appends between four faults, whose p99 is the seventh slowest call.
`steady.json` has 3,000 appends and no fault. It gave 1.30 and 1.44, and 1.82 for `667468c` between them. So the runs vary more than the builds do, and the target of 1.4 is within that range. The median is 4 to 6 ms higher than that of `667468c`.
