# Merges beside streams

This was the first design. [row-change-planner.md](row-change-planner.md) describes the one that replaced it.

**Problem.** A merge reads key ranges into which streams append 30 times a second. Serializability
refuses it whenever one such append lands between its read and its commit.

The test is `experiments/row-jobs/run ConcurrentJobs merge 300`, three alternating runs on a loaded
machine. Streams append the very keys being merged, and the result is compared with a serial order.

| Option | Merge | Slowest append |
|---|---|---|
| Incremental redo alone, limited to 15 rounds | refused each time, after 11.3, 9.2 and 10.1 s | 537, 369, 688 ms |
| Redo, with a reservation after the first conflict | round 2, after 3.5, 2.3 and 1.8 s | 1,720, 1,205, 880 ms |

A round takes about 0.6 s, mostly storage round trips, and about 18 conflicting appends land in it.
So redo alone cannot win here, however small the change. Its gain is that it keeps the reserved
round short. The reservation is opt-in because it delays other writers. Restarting the whole job on
each conflict was not measured: it has the same race with a longer window.

**Design.** `RewriteLoop` has no query engine, so the Spark connector can share it. Each output
records its inputs. Inserted rows go to separate files, in groups by partition, and a group is
written again only if one of its rows gained its first match or lost its last.

The read predicate lists up to 256 values of each key (4,096 of a partition column), and otherwise
the extremes of 64 buckets. An append inside those ranges conflicts even if no key is equal.
