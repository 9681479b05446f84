# Clustering by key

## The problem

Workers sorted groups of four outputs, so the ranges of a partition's files overlapped, and one key's query or deletion read all of them.

## Options

| Design | Why not, or why |
|---|---|
| Sort the whole partition at once | One rewrite, but a partition of 60 GB needs that much disk, and a restart loses everything. |
| Keep the files disjoint at all times | Each new file covers all keys, so it would rewrite its whole partition. |
| Store a level with each file | Imported and merged files have none, and the bounds already say what overlaps. |
| **Derive layers of disjoint files from the bounds, and sort 16 files at a time from the lowest key** | Each sort commits, and any worker can continue. |

Only the last was built. `ClusterPlannerTest` runs it on a model with uniform keys:

| Partition | Rewrites of each byte |
|---|---|
| 16 unsorted files | 1.0 |
| 100 | 3.7 |
| 500 | 4.8 |
| 500, added one at a time, with at most 7 overlapping | 7.2 |

I had expected at most 6 in the last row. Merging at least four layers at once, instead of two, gave 7.4. These rewrites come on top of those of small files. Real partitions of this size were not run.

## Termination

A truncated upper bound is rounded up, so two sorted neighbors can seem to overlap forever. Bounds are therefore compared by a shorter prefix, and the outputs of one sort, which share an id in their names, are never sorted alone again.
Purges and rewrites of sparse files used to join files from distant ranges, which would overlap everything between them. In a sorted table, they now take one large file at a time.
