# Partition transforms and evolution

## Problem

Tables that users bring are partitioned by `day(ts)` and `bucket(16, id)`. The code took a partition value for its column's value, and all files of a table for having the same partition fields.
About 60 sites evaluate a predicate on a file without the table's definition: the index, conflict checks, reservations, change feeds and the planner.

## Options

Only the last one was built.

| Option | Result |
|---|---|
| A specification id in each file, as in Iceberg, for which the format had reserved an attribute | Every evaluation needs a definition at least as new as the file, which a running stream lacks. The id follows the path, so equal tuples of two specifications would sort, group and compare as one partition. |
| Pruning by statistics alone | Bounds say nothing about a bucket, and a plan would have no key range. |
| The transform in the tag of each partition value | A partition names its own specification, so no caller of the evaluator changes, and identity tables keep their bytes. A tag takes 6 bytes instead of 1. |

The tag also names the family of the source type, because the encoding of a value does not show whether it is a date or a timestamp, or an integer or a decimal.

The index collects its specifications from its files and part summaries. Had it taken them from the definition, an index opened without one would silently skip files.

A bucket is no range of its column, so predicates got one more leaf, with which compaction and dynamic overwrites name exactly one partition.

Compaction keeps rows in their partition. Moving them to the current specification would turn one group into many small files, and would make running merges examine them again.

Iceberg's `truncate` wraps around near a type's minimum, and its readers would then prune the rows. Such a write is refused.

## Mistakes that the tests found

- Spark's overwrite of partitions declared every row of a planned file as selected. It removed a whole monthly file for one day.
- The Iceberg export puts recent appends in one manifest, which cannot have two specifications.

## Measurements

`experiments/partitioning/PartitionTiming.java` appends a million rows to 64 partitions, and plans on 200,000 files in 250 days and 16 buckets. The store is in memory.
These are the medians of three alternating runs on 4 cores that other builds were using, so differences below about a factor of two are noise.

| | Append, ms | Plan of a day (800 files), µs | Plan of a day and an id (50 files), µs |
|---|---|---|---|
| `6a28fa52`, identity columns | 524, 545, 550 | 101, 109, 180 | 155, 193, 229 |
| Identity columns | 769, 363, 458 | 159, 119, 156 | 244, 279, 215 |
| Transforms | 702, 566, 616 | 187, 140, 107 | 317, 344, 260 |

Parquet input that DuckDB must convert is encoded twice for a table with transforms, because DuckDB lacks Iceberg's hash. That path has not been timed.
