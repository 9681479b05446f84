# Overload, recovery and server health

## Problem

With spare processors, `667468c` was fast through every fault. Without them it collapsed, and stayed collapsed after the cause had gone. A
model-made review found these cases, all with default settings:

| Case | Result at `667468c` | Kept as |
|---|---|---|
| All servers restart at 2,000 commits/s and 500 plans/s | no recovery in 90 s | `restart-peak.json`, `ReplaySharingTest`, `ServerRouterTest` |
| Both servers lose power at 30 commits/s from 300 processes | slow for 25 s after they were ready | `restart.json`, `ServerRouterTest` |
| A one-core server is offered 30,000 commits/s | 300 to 1,500/s instead of 8,000, for 85 s more | `commit-overload-3x.json`, `AdmissionControlTest` |
| A burst on one of 1,000 tables, with all processes on 8 cores | about half of the appends never finished | `burst-many-tables.json`, `LeaseRenewalTest` |
| The committer's credentials expire | every commit fails, and `/readyz` is 200 | `server-faults.json`, `ReadinessTest` |
| The client of eight expensive plans is killed | 2.6 cores three minutes later | `PlanOverloadTest` |
| Two gRPC readers stop | another client's plan takes 46 s | `StoppedReaderTest` |
| Idle connections use all file descriptors | a commit fails and is not retried | `ResourceCheckTest`, `ReadinessTest` |
| An outage of storage, then a backfill | append p99 of 9 to 24 s | `outage-backfill.json` |

Each earlier incident had added its own mechanism. A request was repeated by a backoff wrapper, by the router's three polling loops, by a
stall timer and by warming copies. A plan passed a client window, a pending count, a buffer budget, a byte count for its table and two
queue lengths. None of them knew the request's deadline, and commits had no window at all, so the server paid for every refusal.

## Decisions

Only the options with figures were built. The others were rejected by reasoning.

**The server tells each client its window.** The client used to find its read window by shrinking it on a congestion mark. That needs many
round trips, and the server already knows the answer. An equal share for each client was rejected because 300 nearly idle writers would leave a
backfill with a 300th of the server. Giving each client all free room was rejected because all of them would take it at once. The share is the
mean of the equal share and the client's present one, which always adds up to the target.

**Fairness is one inequality.** A request fits while its table and its client together hold less than is free. Fixed quotas would need a
number for each table and client, and would waste memory when there is only one.

**Scans wait, and everything else is refused.** A client cannot know that a read will be long. Refusing it would either shrink the window of
the client's short plans too, or leave the last scans of a burst in a 2 s backoff beside an idle server.

**A stalled transfer is aborted only on demand.** Shares alone do not suffice, because each stopped reader keeps a third of what the earlier
ones left. A plain write timeout would abort every response on a saturated network. So a client loses its responses only if it has taken nothing
for 2 s and another client has no memory at all.

**One health state replaces five overlapping flags and their timers.** Copies to a second server, spills after overload and warming copies now
share one budget, in which only failures cost anything.

**A storage refusal makes the server probe itself.** Closing the server on the first 403 would let one table without permissions take down all
servers. Trying only the next server would leave `/readyz` wrong. A write and a read of one object at the warehouse's root separate the two
cases. A clock is judged only by whether storage accepts the server's signatures: comparing it with the store's would close every server if
the store's were wrong.

**Only renewals fall back at once.** In the restart, eight clients read 905 MB of metadata in 10 s, in order to write three log objects. Refusing only wide
scans would not help, since 500 narrow plans a second load the index piece by piece. A renewal cannot wait, since its lease may be short.

## What each mechanism gains by itself

`experiments/overload/run` exercises one mechanism in each case, against one server with a 2 GB heap and 200,000 files. Client and server
shared three cores of a saturated host. The builds alternated, three times each. They also differ by other work, such as the index format.

| Mechanism | Case | `667468c` | `19aa3ca` |
|---|---|---|---|
| Cancellation | Server cores, 2 s after the client of eight expensive plans left | 1.98; 2.01; 1.47 | 0.02; 0.02; 0.01 |
| Fair queues | A scan beside another client's 5,000 | timeout at 20 s, three times | 0.61; 0.18; 0.31 s |
| Shared replay | Server processor time of 773 time-travel plans after a start | 22.9; 15.1; 15.6 s | 5.8; 5.6; 5.0 s |
| Callback threads | An append beside 50 callbacks that block for 2 s | 20.6 s, three times; one failed | 19; 34; 33 ms |
| Readiness | An append while the server has no file descriptors | fails, three times | 159; 156; 137 ms |

The callback pool then grew after 10 ms. It now waits for 100 ms, so that lock contention on a saturated machine adds no threads; that case was not
measured again. Starting storage threads outside their executor's lock, the background pool's fixed shares, and the smaller limit on a cold server's reads, were not measured alone.

One run each of 10 s of 15,000 commits/s, with all processes on the same three cores, committed 107,000 batches at `667468c` and 170,000 of
170,700 at `19aa3ca`. The quiet table's writers were many seconds late in both. The windows assume that a processor commits about 10,000
requests a second, so on a starved machine they leave a queue of over a second in the server, which all tables share.

Three cases ran again at the end, once for each build on four shared cores, with clients in their own processes:

| Case | `667468c` | Now |
|---|---|---|
| Server cores, 2 s after the client of eight expensive plans got SIGKILL | 1.99 | 0.01 |
| A full scan of 0.15 s, beside two readers that got SIGSTOP | timeout at 20 s | 0.32 s |
| An append while the only server has no file descriptors | fails | 9.2 s, until the server has closed the idle connections; commits no longer fall back at once |

## On separate machines

Each cell is one run with `s3-standard` storage. Other work landed between the builds, and the servers' JVM defaults changed after the second
column, so the columns show steps and not single changes. Times are from the first server's readiness until appends have normal latency.

| | `667468c` | First design | Silent committer is kept | Reads avoid the cold committer | Late fallback, and 200 ms of silence (`509f5ca`) |
|---|---|---|---|---|---|
| Restart at 2,000 commits/s (target: 10 s) | over 50 s | over 49 s | 18 s | 19 s | 12.9 s |
| Restart at 30 commits/s (target: 3 s) | 34 s; 21 s | clients failed to start in time | 19 s | 16 s, or 1.6 s with only a late fallback added | 3.2 s |
| Slowest append, committer paused (target: 500 ms) | 665; 622 | | 688 | | under 500 |
| The same, committer misconfigured | failures | | 225 | | under 500 |
| Unfinished appends of 224,000, 1,000 tables on 8 shared cores | 65,058; 0; 0 | 37,108 of 92,784 | 4,547 | 0; 0 | |
| Commits/s of one overloaded core | 10,500; 20,000 | 6,500 | 9,000 | 9,500 | 9,300 to 10,200 |

Keeping reads off the cold committer shows no gain by itself. The 200 ms timeout causes false alarms in the first 15 s after a cold start.

[commit-capacity.md](../measurements/commit-capacity.md) explains the lower rate of one core, and [saturated-recovery.md](../measurements/saturated-recovery.md) continues the restart and the shared cores.

## Wrong guesses

- **That bounded queues would end the slow restart.** On separate 4-core machines every append now finished, but throughput stayed at 400 to
  1,400/s for 40 s. Collection pauses of 100 to 280 ms made clients find the committer silent 10 to 25 times a second. They reported it as
  unreachable, which forbade a redirect, so all three servers committed and competed. A server now redirects to a silent committer that is still
  writing, and each false alarm doubles the client's timeout. The price is that a client which really is cut off from the committer waits 1 s
  longer, once.
- **That a ping needs at most 2 s.** The short deadline replaces a connection to a host that lost power, where TCP's backoff would hide its
  return. But 40 JVMs that started together on 8 cores missed it while they loaded classes, fell back to storage, and took 65 s instead of 15 s to
  load a table. It now applies only to a server that has answered before and is already unreachable.
- **That commits can fall back at once, because they load no index.** In a restart of 5 s, the direct commit loops of 76 processes committed almost nothing,
  and kept their machines busy for 20 s.
- **That twice the average ping time is a harmless margin.** The first ping waits for class loading, and an idle writer never takes a second sample, so
  its detection took 150 ms longer. The doubling after a false alarm replaced that margin.
- **That a slow plan could ignore the handle's concurrent commits.** That is linearizable, and no commit would ever wait, but it breaks the promise that a handle
  never sees an older version after a newer one. Now the commit lands at once and only its acknowledgement waits. A repetition
  receives only the changes, so that wait is limited to 20 ms at first. The limit doubles with each repetition, or a plan on a slow network would never end.
- A client's share is not a safe window while it is nearly idle: at the start of a burst, every client sent the whole target. [The simulation found that](simulated-capacity.md).

## Size

The aim was fewer classes and constants than `667468c` had, and it is missed. The packages `routing`, `admission`, `service`, `protocol`, `request` and `rpc`, with the commit loop, its pacing,
the plan queues, the standby and the warm-ups, had 37 files and 92 numeric constants. They have 44 and 95. Two of the new files hold access rights; cancellation, fairness, readiness and the common request type did not exist before.
Four pacing classes became `Pacing`, and admission left the commit loop.
