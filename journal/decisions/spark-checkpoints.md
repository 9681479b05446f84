# Spark's checkpoints on S3

## The problem

With its checkpoint on the store, a trigger of 1,000 rows took 7.5 to 8.3 s. The sink's part was 0.3 s. Spark writes the offset and the commit
marker under temporary names and renames them, which took 3.1 to 4.2 s each. The roofline is four sequential PUTs (offset, data, log and marker), or about 0.27 s.

## The design

`StoreCheckpointFileManager` writes each file with one conditional PUT. It skips the existence check before the next log entry, because the PUT makes that check.

- Hedging an unconditional PUT would let a late copy replace the state file of a retried task. So every file is first created conditionally, and the rare
  overwrite with other bytes goes to Spark's manager.
- A test object for create-if-absent might be outside the job's rights, and the state store parses every name in its directories. The manager instead
  repeats its first real write, which must be refused.
- `mkdirs` writes nothing. We assumed that S3A needs no directories, but Hadoop's `FileContext` refuses to create a file without its parent. A test with a
  9 MiB file found that, and the manager now creates the parent before it delegates a write.

## The fence

Spark deletes an offset entry after 100 micro-batches, so a driver that was paused for longer can create its next entry again, with other offsets.

| Option | Failure |
|---|---|
| Check the epoch before or during the PUT | The driver can pause between the check and the PUT |
| Claim an epoch only before the first deletion | A driver that starts, lists and pauses is never fenced by one that already holds the epoch |
| Claim an epoch when the manager is created | Readers, such as the state data source, would stop a running query |
| Never delete the first entry of a run | It needs no request, but Spark's manager takes the ids in a listing to be contiguous |
| Create the first entry, list, claim the next epoch; check after each later entry | Chosen |

The listing after the first entry exposes a stale starter before it can fence a healthy driver. The check reads both the run's own epoch and its successor,
so that it also notices a checkpoint that was deleted. It costs about 50 ms: the offset takes 113 to 120 ms, and the unfenced marker 66 to 69.

## A review against Spark's sources

A model-made review compared the manager with its callers in Spark 4.1.4, and with the start of a query in 4.2.0. It found three defects.

| Defect | Cause | Fix |
|---|---|---|
| A query could not restart after the offset entry of its failed first micro-batch was deleted | Spark requires an empty offset log before micro-batch 0, and counts hidden files, such as the epoch | Listings omit epoch files |
| On a store without create-if-absent, listing a new offset log failed | Spark 4.2 opens the log before its first write. `mkdirs` did nothing then, and Spark's manager later found no directory | A missing directory is also empty after delegation |
| A paused driver continued after its idle successor had completed the same micro-batch | Commit entries of two drivers are equal, so the driver took the successor's for an earlier copy of its own request. A nondeterministic stateful query would continue from state that the successor had overwritten | The existence check is skipped only for 15 s after the previous entry |

That left a takeover within 15 s undetected, which Spark's manager detects, so the check now precedes every commit entry. It costs one request for each trigger:
three runs on eight cores of a shared machine had medians of 454, 462 and 465 ms, against the 440 to 454 below, so the target of 450 ms is missed by that request.
With either manager, a driver that loses the commit entry can still be the last to write a nondeterministic query's state file.

## Results

These are three alternating runs of `experiments/streams/run INSTALLATION spark`, with Spark on four cores of a virtual machine and the store and one
server on four others. The new runs have 80 triggers, and those of the previous release have four.

| Seconds | Previous release | Now |
|---|---|---|
| Median trigger | 8.27, 7.48, 7.56 | 0.454, 0.447, 0.440 |
| The same with `dropDuplicates` in four partitions | 11.5 (one run of three triggers) | 0.78, 0.69, 0.69 |
| From `start` to the end of the first trigger, in a new JVM | 25.5, 28.6, 25.4 | 7.9, 9.0, 7.0 |
| The same for a second query | 19.5, 17.8, 18.6 | 4.0, 3.3, 4.4 |

The target of 0.45 s is met in two runs of three. Beyond the four PUTs, a trigger has the fence and about 0.13 s of Spark's planning and scheduling.

In a new JVM, the first `addBatch` takes about 3 s with either release, and also with a local checkpoint. Most of the remaining start is eight
listings of 250 ms at the median. Spark lists the offset log three times in a row, so the manager now keeps that listing for a second. After that change, a new JVM took 7.1 s, and four later queries 3.2 to 3.6 s.
