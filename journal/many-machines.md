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
  stalls. Clients now wait 3 s for a silent server before they fall back. The fault table predates that.
- The machines for the largest run took about 16 minutes to start, which left time for only a
  100-second workload on a smaller table.
- The soak ran before the simulator batched its deletions and before the cleanup changes. It was not
  repeated, so it does not show whether its one slow period is gone.

## Review of the retried file creation

This is a model-made review by an author who did not write the change. The retry is as strict as the promises need, and is unchanged.

- It could hide a wrong deletion by creating the file again. It does not: the checker reads the simulator's durable record of each key's
  first deletion, and not the keys that exist at the end. `recordsDeletionsOfAbsentAndRecreatedKeys` tests that record.
- It repeats no call to Tablelog. A commit is sent only after its files exist, and is recorded as before.
- Its 60 attempts last at least 30 s, as an upload's retries do, and longer if each attempt waits for a timeout. That can turn a failed
  attempt into a slow one, which affects availability figures and no promise.
- It makes the run stricter for serializability and retention, because merges now commit across the outage.

The benchmark does not check that the store kept a created file through a power loss. That is the simulator's durability, which its own tests cover.
