# Runs on many machines

The figures are in docs/clusters.md. This entry records what the runs changed.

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
  the simulator batched its deletions and before the cleanup changes. The second [failed](load-generator.md#a-soak-that-failed). In the third,
  at `58a0321`, the slowest append of that period took 0.44 s.
- All of these runs leave about 1% of the garbage. To tell a delay from a leak, I restarted the third soak's cluster: one pass deleted 20,527
  removed files and 574 orphans, and a second pass and a full sweep found none. That the delay is the writers' lease rotation is inferred
  from the code.

## The fault sequence, three times

The slowest append in seconds, in the order of the table in docs/clusters.md. No run broke a promise.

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
