# Failover at peak

## Problem

At 2,250 commits/s on 8 cores, a paused server stalled appends for 1.4 to 2.2 s in `9b1592aa`, and for 3.9 to 4.1 s in `6a28fa52`.

## Cause

It was found by reading the difference, not by bisection. [The store check](../bugs/0.1/log-moved-server-accepts-missing-file.md) makes a server look up every file of a commit until
the client has verified that server process. After a failover that is the whole backlog, and 4,500 more lookups a second. A saturated process sends about 1,300 reads a second. Verification needed a
commit and then a head probe, both of which waited behind those lookups.

## Changes

| Change | Its own gain |
|---|---|
| A table looks up eight commits at a time. The clients of the others get the next log object's number and checksum, read that object once from their own store, and send their commits again. The evidence is the same as before. | HEADs per commit over a run with one pause: 0.094 to 0.006. With one kill: 0.060 to 0.007. |
| Reads that wait for a thread or for the S3 client's permit are served round-robin by table and directory, so a log probe passes index loads and other tables. | Not measured. `FairReadsTest` checks the order. |
| Commits of other tables excuse a server only at a commit's first stall check. At the second, another server gets a copy, and only that table moves. | On virtual time, a stuck table moves after 1.5 s. It never did before. |

## Measurements

`failover-peak.json`, shortened to 45 s and one fault, with two servers and every process on 8 cores. Four such runs shared a 32-core machine. In two of three alternating rounds, the host withheld 20 to 30% of the processor time,
and most runs exceeded their time limit. One of those had a steady p99 of 15 s with the changes, against 7.5 s without. In the third round the host withheld 14% from `6a28fa52` and 5% from the new build, so **only the request counts above are established**.

| Third round (s) | `6a28fa52` | `86fa04b3` |
|---|---|---|
| Slowest append, paused server | 5.1 | 2.2 |
| Slowest append, killed server | 5.5 | 2.1 |
| Steady p99 in those runs | 3.7; 3.1 | 0.54; 0.96 |
| Slowest append, both servers restart | no report within the limit | 25 |
| Reports of a silent server | 41; 32 | 38; 28 |

The target of 1 s is missed, and saturated servers are still reported as silent. The restart was not profiled.

`FailoverLatencyTest` shows what routing costs without a shortage of processors or the store check. It has 30 processes and 60 commits/s, on virtual time.

| Fault, three seeds | Slowest append (ms) |
|---|---|
| The committer is killed | 180 to 203 |
| A third of all processes pause for 10 s | 388 to 449 |
| Rolling restart | 409 to 828 |
| All servers are down for 5 s | 5,210 to 5,337 |
| The committer's storage is 130 ms slower | 415 to 449, and a median of 285 instead of 100 |

## Not built

- **Moving a table off a committer with slower storage.** It stays within the target. A rule that compares storage times would also move tables off servers that are only busy.
- **Identifying a store by its endpoint.** That needs no request, but a name can point to a copy after a restart.
- **Limiting the checked commits in the client.** It does nothing for thousands of processes with one commit each.
