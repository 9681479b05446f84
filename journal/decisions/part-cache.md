# The part cache and searches by statistics

## Searches

At 50 million files, 40 searches a second by one key were the largest user of server CPU. Each visits all
2,600 parts and returns 5,000 files. For each part it made four lookups in a Guava cache, each of which hashed
two strings and queued a recency update, and it allocated a bit set of the part's size.

Parts now keep their cache entries, hits take no lock, candidates are a short array, and the bounds tree is two
flat arrays. These were measured together, not apart: 15 million files in 830 parts, two cores of a loaded host,
two alternating runs of two samples, identical answers.

| | Median per search (ms) | Bounds tree (bytes per file) |
|---|---|---|
| Before | 11.5, 9.9, 14.0, 13.3 | 8 |
| After | 8.1, 10.2, 7.9, 8.1 | 5 |

I had expected a factor of three. The profile is now flat, and its largest item, 30%, is the first access to each
candidate's bytes. The rest is mostly other cache misses: tree nodes, the merge's comparisons, and each part's summary.
One tree over the whole table would avoid the work per part, but each checkpoint would have to update it.

## A cold server

`experiments/scale/ColdServerPlans.java` times one-partition plans while such a search loads 5 million files,
on two cores. Each line is three runs, alternated with the old build.

| | p90 (ms) | The old build's p90 (ms) |
|---|---|---|
| Priority in the download queue | 521, 439, 1,489 | 510, 483, 703 |
| Also priority in the background pool | 114, 91, 125 | 976, 830, 1,032 |

My guess, the download queue, was wrong at this size: the plans waited for their decoding, behind the
search's decoding and tree building. Ordinary tasks yield for at most a second, so checkpoints cannot starve.

## Memory

Under `kobalt.json` at 5 million files, just after the merges, the cache was 696 MB of a 745 MB heap, so I looked
there first. Parts were evicted only when this process saw a checkpoint replace them. Staged lists read
later, replaced batch runs and old parts read by time travel stayed until the cache was full. Now each checkpoint
evicts whatever it does not refer to and nobody has used since the previous one.

With that and the smaller trees, the cache ends the run at 561 MB, or 112 bytes per file. The whole server went from
148 bytes per file in one run to 144 and 146, so most of the first figure was transient. What remains outside
the cache is 45 to 85 MB of heap (log cache, classes, metrics) and 59 to 83 MB of Netty's direct buffers, which
follow the processor count and not the table.

Two runs of a later commit gave 163 and 149, with the same part cache. A histogram of the second showed 48,000 log
entries after 9,000 commits: a search for a version probes 16 objects at a time, and the preload's objects, of
thousands of entries each, stayed in the log cache. Those that a search passes over now keep only their header. One run
after that gave 141. I have no histogram of the run with 163, so this cause is inferred. Two more runs were starved
of CPU at idle priority and did not finish.
