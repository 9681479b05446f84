# Review of weakened and unchecked tests

This is a model-made review, by a model that wrote none of the changes under review. Nobody has reviewed its own changes to the tests. The runs used
f5e01b83 or a slightly later commit, on five cores of an overloaded machine. None showed lost data or a wrong answer.

| Item | Result | What was run |
|---|---|---|
| A request and its own inbox copy in one log object | Covered. `RoundTest` tries both orders. No random seed is known to reach it. | Its seeded bug is detected. |
| The overload rate after a silent crash | It was weaker, and is tightened. A client whose ping was lost sends no other until that one times out, so it can stall for 4.6 s although the server is back. That stall was [fixed later](../0.1/log-lost-ping-stalls-client.md), which also undid the rest of this change. The rate is required throughout, with that time as the outage, and the old bound on the whole backlog still applies. Pings in this simulation time out as real ones do, instead of after 30 s. | With no allowance, 31 of 512 seeds failed; real ping timeouts alone fixed 1 of the first 15. With it, seeds 0 to 511 pass in the silent form. |
| The uptime in the fixtures | It equals the real server's answer. But seeds 117 and 172 passed even when clients ignored it, so seed 214 is added. | Without the uptime, seeds 190 and 214 fail. |
| The dropped `MERGE` form (63c7bba7) | Restored, with an equivalent pair of statements for Delta. Several matches may be refused only where the manual says so. | Seeds 0 to 14 and 5010 pass. In 21 programs of a generator biased to this form, 70 such merges were equal, one failed on both engines, and Delta's extension refused one. The other eight failed seeds were never recorded. |
| Refused time travel | It was too wide, and passed after any attempted replacement. It passes only after one that changed the columns or partitions. | Those 21 programs had 173 equal reads and 17 such refusals. |
| Promise seeds 41, 75, 82 and 83 | No violation at 240 s, each at its first attempt. The original options of the last three were not recorded, and the load was low. | 41 with `--think-millis 20` (14,631 calls); the others with the defaults (10,974, 4,599 and 5,770); 82 and 83 also with `--erasure` (3,836 and 3,167). |
| Purges in the promise check | The coordinator purges too, and a run needs a complete purge. The clients' own purges still mostly end with a kill or a timeout. Under these faults a purge takes minutes, so the rule found only gross errors. A last purge now runs beside a pin, after the faults; its author is not this reviewer. | Seed 82 before: 2 of 9 complete. Seed 83 after: 4 of 9, with both of the coordinator's. In runs of 45 s, a purge that skips its erasure broke `PURGED_FILE` 44 times, but one that does not wait for pins went undetected. The last purge detects it with seed 1, and no other purge of that run did. |
| The driver fence | It was weaker: the sink can also fail an unfenced driver. The resumed driver must start no further micro-batch, and `S3CheckpointTest` requires the fence's own error from a real query. | That test fails without the epoch check. The connector fault test passes with seed 0, and was not run without the fence. |
| Conformance seeds (bbb2f34d) | It was weaker, and has four again. | Seeds 0 to 3 pass. |
| The router's ping latency (be596a3f) | The test was scaled with the silence timeout, but hid a change: the original latency costs two false alarms instead of one. A further case has that latency and the original time limit. | The original assertion fails after one commit, and holds after two. Each commit stays on its committer. |
| The simulated compactor (26cb2197) | As strict. The job was wrong, and no check changed. The real compactor has the same rule, which `abandonsACopyThatLacksRestoredRows` tests. | Read; seed 4022664 passes. |
| `conflict-check-on-redacted-log` (3b95ca02), `late-staged-list-survives` | As strict for these bugs. Each scenario asserts the rule itself, and no random check was removed. | Both are detected. |
| `hold-in-memory-ignored` | The scenario is strict, but the random check was ineffective: the job's next advance absorbed the append that had broken the hold. That append checks its own commit time. The build keeps the scenario, which is faster. | Before, no eligible seed below 20,000 detected it; after, 6 below 6,000 do. Without the bug, all 4,082 eligible seeds below 100,000 pass. |
| Two seeded bugs adapted in 833c25ac | As strict: the same faults, on the changed lines. | Both are detected. `delete-before-decision` fails 25 of 30 seeds, many by P5. |
| `ErasureModel` after a lost baseline | As strict for random seeds, which never enable the exemption. In two scripted tests, only a file that a later version removed or amended may lack statistics. | Read only. |
| The long merge's timing (85cf9be1) | The faults and checks are the same, and the pause is 41% of the run instead of 40%. The time to finish grew from 20% to 30%, so that limit was looser. The old timing has since been restored. | With the old timing, 200 files and 300 s: exact rows and one commit, but the run **failed**, because the merge ended after the appends. At the full size and 94b8e3a6, one run with the old timing was valid. |
| Paged plans (e96051fd) | No fault found. Each path checks the handle's version after its last page, and a repetition passes the gate that prevents starvation. | Read only. |
| The checkpoint's commit check (b56ea6a8) | No fault found. Only the offset log, which the fence protects, skips the request. | Read only. |
| The baseline from cached objects (3f13b845) | No fault found. The known baseline only advances, and is recorded before the object is tested against it. | Read only. |
