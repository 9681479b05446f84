# Exporting to Iceberg

**Problem.** Dashboards install no connector. Trino reads only manifests, even when a catalog offers to plan, so a server must write real
ones: for 5 million files and 30 commits a second, without slowing appends, and without a version token from the client.
[docs/reference/iceberg.md](../../docs/reference/iceberg.md) has the current figures and their method.

## Design

| Decision | Reason | Rejected |
|---|---|---|
| Exported objects live under a lease that pins the version, in an upload that no commit consumes. | Cleanup already deletes the orphans of a closed lease and respects pins, so it needs no new kind of garbage. | A log record for each export, which doubles the log's traffic. |
| Every load confirms the head. | No load can return less than an earlier one, on any server, with no token and no shared state. | Exporting on a timer: a second server could answer with an older version. |
| Appends go to one small growing manifest, which closes at 2,000 files. | Streams touch all hot partitions at once. | Manifests by partition range only: each export would rewrite every hot one. |
| A full export replaces the lease hourly. | It frees superseded manifests, lets retention advance, and sorts the recent files again. | Reference counts across servers. |
| Manifests inherit their snapshot id. | Any snapshot can list them unchanged. | |

The price is a full export after each restart and on each server, and no time travel. [The shared export](shared-export.md) later replaced this design.

## What measurement changed

All runs were on a shared machine with a load average of up to 105.

**The standby's first export did not finish in time.** The first version committed its lease on the server that got the load. A busy
committer writes log objects back to back, and in the one run of that version, the export on the standby used up the remaining 130 s. The
lost races were inferred from the commit loop, not traced. Lease records now go through the committer, and took 95 to 166 ms in the next two runs.

**The first export took 57 to 63 s and 240 s of CPU.** Writing one manifest of 14,000 files on one thread showed why:

| Variant | CPU per file | Bytes per file | Allocated per file |
|---|---|---|---|
| Iceberg's default, gzip level 9 | 28 µs | 99 | 16 KB |
| gzip level 1 | 11 µs | 103 | 16 KB |
| Level 1, reusing `DataFiles.Builder` and `PartitionData` | 11 µs | 103 | 6 KB |
| The same with zstd | 8 µs | 107 | 7 KB |
| The same uncompressed | 4 µs | 212 | 7 KB |

Conversion alone fell from 9.3 to 2.5 µs with the reused builders, but noise hid that gain in the total. Level 1, the reuse and streaming the
entries together gave 12 to 13 s and 60 s of CPU. gzip stays because every Avro reader has it. A hand-written Avro encoder could save 4 µs at most.

**Waiting loads held threads.** With 64 per endpoint and 180 ms per load, about 350 loads a second would have been the limit, and any
longer export would have refused most dashboards. A waiting load is now a future. A test sends 1,000 at once.

## What the readers found

| Finding | Fix |
|---|---|
| Trino returned the null partition for `price < 0`: Iceberg orders null first, and Trino trusts it. | Export a null count for a null partition value. |
| Spark read imported milliseconds as dates in 1970. | Turn vectorization off where that can occur. |
| Trino read an imported unsigned 4294967295 as -1. | Import refuses unsigned 32-bit columns. |
| pyiceberg refused imported files with a dropped column. | The name mapping keeps dropped columns. It cannot keep the members of a dropped struct. |
| pyiceberg sends an instant without an offset, and the plan lost its whole filter. | Bind each term alone, and accept both forms. |

A model-made review also found that an idle table's lease pinned its old version for as long as dashboards ran, that each failed export left a
lease open, and that a long filter, repeated in every task, could make a plan response of gigabytes.
