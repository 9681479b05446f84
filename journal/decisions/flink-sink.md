# Flink sink: the batch id

Flink replays the committables of the restored checkpoint, so each needs an id that makes its commit
idempotent. The options were compared by counterexample, not by timing.

| Batch id | Failure |
|---|---|
| Job id and checkpoint id | A job restored from an outdated savepoint has a new job id, and silently appends the replayed rows again |
| Fixed writer id and checkpoint id | The restored job reuses checkpoint ids for other rows, which are dropped as duplicates |
| The same, with a digest of the files as source id | Reuse is an error, but only if the ids collide. Checkpoints without rows leave gaps, so duplicates can land first |
| Writer id and a consecutive counter, both in the state, with the digest | The first new batch of outdated state always collides. Chosen |

The aggregator has parallelism 1, so rescaling does not touch the counter. Writers have no state: each takes
a new lease, which avoids sharing upload numbers with a zombie of itself.

## What failed

- The first shaded jar omitted JTS, which parquet-java loads even without geometry columns. Every test
  passed, because tests used the unshaded class path; the fault test found it. The guides' examples now run
  on the shaded jars.
- The first writer kept one lease for its whole life. Cleanup deletes nothing under an open lease, so files
  that compaction had replaced would have stayed until the job stopped. Writers now rotate their leases.

The restore checks, the leases and the Flink versions are in [flink-recovery.md](flink-recovery.md).
