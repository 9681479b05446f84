# Replicas and their promotion

## Problem

The loss of a bucket was the loss of the table. A plain copy of a live directory has log objects whose files are missing, and any process that opens it can fork the log.
The goal was at most 30 s of commits to rerun, and writes again within 60 s.

## Options

Only the chosen ones were built. The others were rejected on paper.

| Question | Rejected | Chosen |
|---|---|---|
| Keeping processes out | The log under another prefix: a promotion would move every object. A guard after the head: during parallel creates, a search can take a gap for the head. | A guard in `log/1`, and a hint beyond the log. Without that hint, `repair` would write a real one, and processes would skip the guard. The price is that nothing reads a replica before its promotion. |
| Fencing a paused copier | One create at a time: about 15 objects a second, no faster than the source. | The copier reserves a range, and the promotion overwrites all of it with deterministic objects. |
| What a first copy holds | Every retained version: a lease cannot pin the older ones, and nightly merges multiply the bytes. | The head, and every version after it. The same code recovers when the source's retention has passed the replica. |
| Erasure | Mirroring absence spreads a partial loss. The incremental sweep needs `restore_sequences`, which the source drops at its own pace. | A listing of `data/` against the retained files, after each baseline and twice a day. |
| Lease ids | Continuing the count: a job from the lost tail could commit files that were never copied under another job's lease. | The promotion skips 10^9 ordinals. |
| `--force` | Trying the source first: a restore test would fence production. | It sends nothing to the source. |

The sweep of data follows the source's retention, not the replica's oldest version. Otherwise a restore could make the copier store a file again just before a paused sweep deletes it.

Not built: imported and adopted files, which need an entry that relocates them; packing old log objects, so a first copy takes a GET and a PUT for each; and copying a merge's files before its commit.
The new records are not in the deterministic simulation or the Spin model.

## Measurements

`experiments/backup/run` starts two simulated buckets with the `s3-standard` profile and one server each. 300 streams commit two files of 32 KiB every 10 s to a new table. It kills the primary, promotes, and reruns every batch.
All processes shared three cores of a busy host, and the copier spent most of its CPU time in the S3 SDK and the JIT compiler. The table was small, and so were its files.

| Run | Age of the oldest lost commit | Lag: median, maximum | Promoted after | First commit after |
|---|---|---|---|---|
| 60 s | 1.5 s | 1.6 s, 5.6 s | 5.5 s | 10.3 s |
| 60 s, with a profiler attached | 0.7 s | 8.8 s, 20.2 s | 5.0 s | 9.7 s |
| 180 s | 0.6 s | 1.2 s, 8.6 s (2.1 s after the first minute) | 5.8 s | 11.6 s |
| 90 s, and a commit of 5,000 files every 30 s | 2.3 s | 6.7 s, 22.5 s | 5.0 s | 9.8 s |

Every batch was in the promoted table exactly once. Versions arrive in order, so a merge that takes over 30 s to copy misses the goal for that time. One of 50,000 files would.

## Checks

`BackupTest` failed for each of three seeded bugs: a promotion that ignores the reserved range, one that skips no lease ordinals, and a sweep without redaction.
`BackupModelTest` found one defect, with seed 28: when the retention had passed the replica and the table was dropped, the copy held no files, so `undrop` failed after a promotion. It now holds the version before the drop.
Both earlier releases refused `append`, `create`, `cleanup`, `drop` and `checkpoint` on a replica and changed no object, and refused to append to a fenced source.
