# One merge of 50,000 files

## Problem

The planner's state and its holds were designed for a merge of 50,000 files that runs for 40 minutes, but had been tried on hundreds of files for seconds. The [long merge scenario](component-timings.md#a-long-merge) runs one.

## Design of the scenario

Real files of 256 MB would need 13 TB. We kept the file count, the duration and the number of concurrent commits, and made the files small. A function in the `MATCHED` clause sleeps for each row until 80% of the run has passed. Pausing alone would
also have filled the time, but then no kill would have hit a running task. Each file has its own partition, because maintenance would otherwise compact the 50,000 files before the merge reads them.

Spark's `local-cluster` mode runs its master in the driver, so pausing the driver would pause the cluster too. The scenario starts a standalone master in its own process.

## What it found

- **A concurrent rerun made the loser redo everything.** We saw this in the code while designing the scenario: the run that loses would examine the winner's 50,000 files before its commit is answered as a duplicate. It now looks up its batch before any large round,
  and returned 3 s after it was resumed.
- **Holds expired at this size.** The full run needed 67 s and 15 rounds to catch up with 77,662 commits. Three holds expired, and the fourth lasted 954 ms. An earlier measurement had put the last round of such a commit at 55 to 98 ms,
  so we did not expect that. Each advance of the read version evaluated the read predicate, here 128 ranges, on every removed file. With synthetic files that took 399 to 815 ms. Evaluating each file once leaves 5 to 13 ms.

| Run of 50,000 files | Rounds | Expired holds | Last hold |
|---|---|---|---|
| 8 minutes, before that fix | 17 | 1 | 508 ms |
| 43 minutes, before it | 16 | 3 | 954 ms |
| 9 minutes, after it | 11 | 0 | 483 ms |

The two short runs throttled for 5% of their duration. We stopped the first before its rows were checked. The last had exact rows, and its slowest append took 921 ms, against 2.6 s in the full run.
In the full run, the rerun finished its first round 3 s before the original. We paused it by hand for 79 s, so that the run with all the faults was the one to commit.
The committed scenario lets the two race, and either may win.

## Still open

- Such a hold is more than twice the target of 0.2 s. The last round took 107 ms. The committer still visits all 200,000 descriptions at each attempt: finding the amended paths had 43% of its samples, and assigning row ids 38%.
- Whenever maintenance compacts files with updated rows, the next round exceeds the driver's limit. With a stored source it then takes 4 to 6 s, in which the next compaction may land. The short runs needed 45 and 52 s to finish after their first round.
