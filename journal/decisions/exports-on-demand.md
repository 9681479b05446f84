# Iceberg loads that write only what their reader opens

## The problem

Every load wrote manifests, also for a reader that plans on the server and never opens them. Every changed deletion vector became an object, so scattered upserts cost 600 to 900 PUTs a second, and loads took 2 to 7 s.
Servers kept exporting for 7 days after the last load, and large statements wrote format 2's delete files whether or not anybody read them.

## The design

| Decision | Reason | Rejected |
|---|---|---|
| A reader declares `server-planning` in a header. Its load describes the head, and takes only a lease. | The stock client does not send its planning mode. | Further catalog paths, one for each combination of format and declaration |
| A delete manifest lists exactly the vectors of its objects. An object is reused only if all its files are unchanged. | pyiceberg and Polars apply whole objects. This rule needs no history, so restores and time travel are no special case. | Keeping an object whose old vectors are subsets of the current ones. That must remember the vectors of removed files too, because a restore brings them back. |
| Objects have up to 1 MiB. | pyiceberg takes 65 to 340 ms of processor time to decode one, whichever vector it needs. Smaller ones would exceed the budget of PUTs. | 512 KiB, by arithmetic only |
| A plan in format 3 refers to the table's own object for a vector of one part. The other vectors of concurrent plans share an object every 30 ms. | Java reads only the referenced blob. No other library gets these objects. | Converting every changed vector of a version, which most plans never need |
| Format 2 with `shared-deletes` has one export on each server. | The log has one export for each format, and this reuses the registry of format version 1. | A third published export, which needs a new record |
| A token bucket paces exports to 100 PUTs a second. An export waits no longer than its own vectors would cost. | Without the second rule, one large export would delay small ones by 30 s. | A fixed interval, which delays quiet tables |
| Only loads cause publications, and a server publishes the version that it has served. | The committer cannot tell which format other servers' readers use. | Keeping the committer as the background publisher, with the format in each lease |
| Statements no longer write delete files. | Looking for an export cost each merge 2.2 s in a run of the whole job. | |
| An upsert is no longer a large commit because of its vectors. | Every scattered group would need a publication. | Another threshold in format 3, by which a stale load could go back behind a load of the other format |
| A hot partition has its own segment, and the recent manifests are split around it. | The first attempt only split the segments. The recent manifest's range still spanned the partition, so its readers opened that too. | |

Sharing large plan responses failed `HttpOverloadTest`: the copies bypassed admission, and were refused for lack of memory. Only responses of up to 512 KiB are shared.

## Shared delete objects and the other features

No log record is new. "Not tested" means that the answer follows from reading the code.

| Feature | Answer | Test |
|---|---|---|
| Checkpoints, conflicts, the feed, direct mode | They use no export. | |
| Restore, revert | A changed hash of any file replaces its object. | `SharedDeletesTest`, `SharedExportTest`, `test_shared_deletes.py`; revert is not tested |
| Cleanup | Published objects are in `history_keys`, the current ones with the highest version, so that a cleaner of 0.2.1 keeps them too. The others end with their lease. | `SharedDeletesTest`, `PlanOnlyLoadTest`; the old cleaner is not tested |
| Erasure | It deletes them with the export or the lease. A plan of a version before the lease's pin writes under that version's upload. | the same |
| A lost or truncated object | Cleanup withdraws a published export. An object under a lease is replaced within 10 minutes. | `ExportRepairTest`, for the first |
| `verify`, `repair`, backup, promotion, drop | They treat these like manifests. A promotion and a drop withdraw the exports and close the leases. | not tested |
| Rename, schema and partition changes | An object has only locations and positions. | not tested |
| The simulation | Its stand-in publisher writes no delete object, and there is no seeded bug for them. | |

Spark 4.1 with Iceberg 1.12, Trino 483, pyiceberg 0.11.1 and Polars 1.44.2 returned the right rows and counts from each encoding that they get, after upserts, a restore and a compaction.

## Measurements

[The experiment](../../experiments/iceberg-export/README.md) has the commands and its runs. The store, the server, the writer and the clients shared four cores of a host whose load was 28 to 160.
**So the counts are reliable, and the latencies are not.** Each cell is one window of 8 to 30 s after a warm-up, and `;` separates runs. A pair is p50 / p99 in seconds.

### Scattered upserts

100 million rows lie in 1,019 files of 1,000 partitions. Each group changes every vector. The writer aimed at 4 groups a second, or 100,000 deleted rows, but **reached only 1.5 to 3.5** beside the readers.
It adds no file, so no partition is hot. 60% of the plans are of the large partition. PUTs include the writer's 10 to 20.

| Reader | Plans/s | Build | Latency | PUTs/s |
|---|---|---|---|---|
| Server plans, format 3 | 10 | 0.2.1 | 2.4 / 6.4; 2.6 / 7.1 | 625; 579 |
| The same with `server-planning` | 1,000 | new | **0.15 / 0.31** at load 28; 0.16 / 0.39; 0.18 / 0.43; 0.19 / 0.46 | **85**; 59; 71; 64 |
| | 1,000 | without shared plans | 0.42 / 0.86, with 1.8 cores in the server instead of 1.4 | 54 |
| | 1,000 | without the 30 ms interval | 0.22 / 0.59 | 159 |
| Manifests, format 3 | 10 | 0.2.1 | 2.1 / 3.4; 2.4 / 3.9 | 886; 749 |
| | 50 | new | **0.32 / 0.64** at load 48 | **71** |
| | 30, 100, 200 | new | p99 6.8, 6.4 and 22, at load 52 and more, with a cold or saturated client | 71, 59, 66 |
| Manifests, format 2 | 5 | without pacing | 2.5 / 4.2 | 684 |
| | 5 | new | 8.1 / 13.3 | 129 |
| The same with `shared-deletes` | 5 | new | 1.5 / 3.6, without a warm-up | 77 |

### Appends

The table has 100,000 files of 30 columns, and gets 167 a second. The hot partition gets 7 of those, and is compacted every 3 s. Each build ran once, at a load of 130 to 155.

| Reader | 0.2.1 | New | The change |
|---|---|---|---|
| Manifests of the hot partition, 30/s | 410 KB a plan; 1.2 / 1.9 | **19 KB**; 0.31 / 0.98 | its own manifest |
| Manifests of a cold partition, 30/s | 625 KB; 1.5 / 2.3 | 523 KB; 0.49 / 1.8 | |
| Server plans, 1,000/s | 1.2 / 2.2 | 0.53 / 0.93 | shared plans, and cached layouts and responses |
| The same with `server-planning` | | **0.06 / 0.16**; 2 PUTs/s beside the log instead of 61 | no manifests |

## What stands in the way

- **1,000 server plans a second at p99 0.3 s** was met beside appends, and missed narrowly beside upserts. The first plan of a version needs a head probe, a GET of the new parts and the slowest of about eight PUTs, one after the other.
- **200 plans a second from manifests** was not reached. A plan costs the stock client about 17 ms, so that rate needs over three cores for the client alone. A cold partition still shares its manifests with 500 files, and with up to 1,000 recent ones.
- **The export's PUTs** are 50 to 70 a second for each server with loads, within the 114 that the writers leave of 300. Its bytes are not: by arithmetic, an export of all vectors has about 10 MB, and there are two or three a second, far more than the rows.
- **Real queries beside upserts** were not timed. pyiceberg's `count()` decodes a shared object again for each of its files.

## What it costs

- Beside scattered upserts, a load in format 2 waits up to 10 s for 1,000 vectors, where it took 2.5 s.
- After a large statement, format 2's load waits for a PUT of each vector, which takes at least 14 s for 50,000. Every server with a waiting load sends them.
- A load after a long pause catches up first, and waits for a full export if cleanup has withdrawn the old one.
