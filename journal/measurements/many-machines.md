# Runs on many machines

The figures are in cluster-runs.md. This entry records what the runs changed.

- The first fault run broke no promise, but tested less than intended: when all storage lost power,
  the benchmark's bulk file creation failed once, and that restarted all 20 merges, so none committed
  before the end. File creation now retries, as a real upload does. The same faults were then run
  again, and the merges committed.
- Cleanup's deleted ratio was 0.6 to 0.75 on every cluster size, which pointed at the cleaner and not
  at the store. See cleanup.md.
- I expected 939 storage nodes to hurt, because a listing asks every replica group. It did not show in
  append or plan latency. The p99 of single unhedged requests was over 1 s there, and hedging hid it.
- With all servers silent, one process with many dashboards loads the whole index in direct mode and
  stalls. Clients now wait 3 s for a silent server before they fall back. The first run below predates that.
- The machines for the largest run took about 16 minutes to start, which left time for only a
  100-second workload on a smaller table.
- The first soak, at `0fb6127`, had an append p99 of 513 ms and a slowest append of 3.9 s while a million files were deleted. It ran before
  the simulator batched its deletions and before the cleanup changes. The second [failed](../decisions/load-generator.md#a-soak-that-failed). In the third,
  at `58a0321`, the slowest append of that period took 0.44 s.
- All of these runs leave about 1% of the garbage. To tell a delay from a leak, I restarted the third soak's cluster: one pass deleted 20,527
  removed files and 574 orphans, and a second pass and a full sweep found none. That the delay is the writers' lease rotation is inferred
  from the code.

## The fault sequence, three times

The slowest append in seconds, in the order of the table in cluster-runs.md. No run broke a promise.

| Commit | Servers cut off | Cut off from storage | Replies lost | One-way | Clocks | Storage power loss | Server power loss | Full disk | Replaced |
|---|---|---|---|---|---|---|---|---|---|
| Before `7cd8d20` | 1.7 | 2.8 | 14.0 | 0.4 | 0.2 | 14.2 | 2.7 | 0.4 | 0.4 |
| `c816e92` | 0.2 | 1.5 | 10.6 | 0.3 | 0.2 | 58.6 | 19.5 | 0.5 | 0.5 |
| `58a0321` | 0.3 | 1.5 | 12.3 | 1.9 | 0.3 | 11.1 | 6.1 | 0.7 | 1.3 |

In the second run, one writer's batch took 58.6 s, and its next five batches queued behind it; the others took at most 10.3 and 6.1 s. The
batch ended 60 s after it began to create its files, at the moment of the power loss, and it outlasted the restart of all servers. That
points to the simulator's bulk creation, whose timeout is 60 s: it had used its six attempts and waited for one that was silent. It now
keeps sending copies, and a test covers that. I inferred the cause from these times, and the third run had no such batch.

Appends take longer after the servers' power loss than in the first run. The restarted 2-core servers load the index while they take the
backlog, and clients wait for them instead of staying in direct mode. I did not isolate which of the two costs more.

## Review of the retried file creation

This is a model-made review by an author who did not write the change. The retry is as strict as the promises need, and is unchanged.

- It could hide a wrong deletion by creating the file again. It does not: the checker reads the simulator's durable record of each key's
  first deletion, and not the keys that exist at the end. `recordsDeletionsOfAbsentAndRecreatedKeys` tests that record.
- It repeats no call to Tablelog. A commit is sent only after its files exist, and is recorded as before.
- Its 60 attempts last at least 30 s, as an upload's retries do, and longer if each attempt waits for a timeout. That can turn a failed
  attempt into a slow one, which affects availability figures and no promise.
- It makes the run stricter for serializability and retention, because merges now commit across the outage.

The benchmark does not check that the store kept a created file through a power loss. That is the simulator's durability, which its own tests cover.

## Overload and recovery with many client processes

### The distributed benchmark

One process with all clients learns of a dead server once, and shares one fallback. To see what separate processes do, workers now run shares
of the clients. Every worker draws the random numbers of all clients and keeps its own, so the calls do not depend on the number of workers.

The checker needs the real-time order of calls on different machines. Wall clocks would have produced false stale reads, and checking each worker
alone would have missed real ones. The coordinator instead bounds each worker's clock offset with 20 round trips before and after the run, and
widens that worker's calls by the bound, which was 2 to 16 ms. The checker itself did not change. It also caught my first serialization, which
dropped the length of each file list.

### What reproduced on `667468c`

The restarts, the expired credentials, the flood of REST plans, the unread responses and the direct writers all failed as expected. Three expected failures did
not, or not reliably:

- A one-core, 512 MB server that was offered 30,000 commits/s for 50 s from four processes held about 8,700/s and did not collapse. The new code,
  before the last routing changes, held about 6,800/s. Each is one run, which ended with a backlog and before its history check.
- The backfill after an outage had normal latency within 7 s of the outage's end.
- The burst beside 1,000 tables left 29% of the appends unfinished in one run, and none in two. The bad run was the first on a new virtual machine,
  where page faults are slowest.

### Restart at 2,000 commits/s

The roofline: the outage lasts 5.6 s and leaves 11,000 commits. The restarted committer reached 8,000 to 10,000 commits/s once it ran undisturbed, so
it could drain them in about 2 s, after about 1 s to load the table. Each row below adds to those above it, and all but the last are one run. The last shows that differences under 10 s may be noise.

| Change | Recovery (s) | What the profile or the logs showed next |
|---|---|---|
| Admission control, windows and cancellation | over 49 | All three servers committed at once. Pauses of the collector made clients leave the committer. |
| [A fixed heap and less inlining](../decisions/server-jvm.md) | 19 | Still false alarms, and saturated client machines |
| A server redirects to a silent committer that still writes the log | 18 | Under 1,000 commits/s for 7 s, while plans had full service |
| Servers agree on one committer, and reads avoid it; group commit without a server | 19 | Fallback commits, and still scans on all three servers |
| Commits wait 10 s before they fall back; a silence timeout of 200 ms | 13, 26 and 23 | Not profiled |

What remains, in the last profile: during the first 15 s, scans and the building of their indexes take a quarter to a half of each server's processors, the
compiler a quarter, and storage requests a tenth to a quarter. Commits have priority in the server's queues, but not over its other threads. Holding
back scans while the committer has a backlog is the next thing to try.

### Restart at 30 commits/s

I expected the servers to be the limit, but they were idle again after 10 s. The clients' machines stayed 99% busy for 20 s: every catalog had
begun to load the table for direct commits, and almost none committed during the outage. Side by side, recovery took 15.8 s with the immediate fallback and
1.6 s when commits waited for the servers as plans do. With 38 writer processes on each machine, this overstates the cost for writers that have spare processors.

### Capacity of one core

At 36,000 commits/s, `667468c` commits twice as fast as the new code. I did not find the cause. The two profiles have the same shape: gRPC 20 and 18%, the commit
loop 18 and 23%, the compiler 14%, and the collector 13 and 10%. Both wrote a similar number of log objects. The collector and inlining
[explain a tenth](../decisions/server-jvm.md#the-collector-and-the-cost-at-capacity). A window of four times the size changed nothing, but I tried it only with 60,000 writers. My guess
is that handling small groups of requests in turn misses the processor's caches more often. Each log object also copies and walks all open leases, which may be why 60,000 writers are slower than 18,000.

### Runs that gave no figure

Five runs missed their fixed start time, or ended without a result: two while new clients were falling back to storage because their first ping timed out, which is fixed;
one of `667468c` whose coordinator died, probably for lack of memory; one on a server's first start with a touched heap; and one of the final three of `restart.json`.
