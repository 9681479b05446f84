# One Iceberg export for all servers

## The problem

[The first export](iceberg-export.md) belonged to one server and one lease. Appends went to manifests that spanned all streamed partitions, and only the hourly full export sorted them.
At 5 million files, pyiceberg read 78 manifests and took 12 s after the files of 54 minutes. A restart made loads wait 16 to 19 s, and 200 scattered removals 15 s.
Each server and each lease converted every deletion vector again. [docs/reference/iceberg.md](../measurements/component-timings.md#iceberg-loads-at-5-million-files) has the current figures and their method.

## Design

| Decision | Reason | Rejected |
|---|---|---|
| A published base, to which each server adds the newest commits for its loads | Loads still include every acknowledged commit, and the log gets a record only every 17 s. | Publishing each load's snapshot, which adds a log write to every load. Serving only the base, which is 17 s old. |
| A manifest is a range of the file index, and is rewritten from the index. | No server reads a data manifest or keeps a hash for each file. A digest for each range finds the changed ones without the log, so one routine serves long gaps, redacted logs and time travel. | Copying a manifest without its removed entries. |
| About the square root of the table's files in a manifest | A reader parses the list and one manifest. Iceberg cannot remove a file without rewriting its manifest, so 200 scattered removals now rewrite 9% of the entries. | One index page of about 20,000 files for each manifest |
| Keys carry the generation that they were written for. | Manifests outlive any lease. Once a generation is taken, what its export does not use can never be used, so a cleaner needs one listing and one root. | A lease for each publication, with lists of obsolete keys as checkpoints have. That needs a walk of the log, and a second record each time. |
| A readers' lease protects the exports from its opening on, and is never renewed. | An hour's protection needs no clock in the cleaner, and erasure gets a known end even while dashboards run. | Deleting a superseded export by its age |

Four seeded bugs cover the record and its cleanup. The simulation finds them at seeds 1, 1, 21 and 176. It runs a stand-in for the publisher, since the real one blocks on threads.

### Large commits

A load cannot both include every acknowledged commit and never wait for one. By default it waits, and a header lets a dashboard stop before a large commit until that is published. Stopping when the server's own work takes too long
lets a fast server return a version that a slow one then takes back. Counting the manifests that a commit touches fails too, because the next publication changes that count. So "large" depends on the log alone.
At first every load stopped waiting after 2 s. A model-made review rejected that default, because a query after a merge could silently return the old rows. Looking for due publications every 100 ms in place of 250,
and for finished ones every 50 in place of 100, then gave a wait of 1.0 to 1.2 s for a merge of 50,000 files. It had been 1.5 s or more, though with more streamed files to publish.

### Deletion vectors

A delete file's key follows from its vector, so any server finds it with one HEAD request, and it needs neither a lease nor a record. Two servers that need a new vector at the same moment may both encode it, but one copy is stored.
Format 3 copies each vector to a Puffin object of its own in the same way, because pyiceberg applies all vectors of an object.

Conversion costs 140 to 200 ns for each position, and a vector is converted whole each time it grows. In the engine benchmark every merge replaces nearly all vectors, with up to 9 million positions.
The old export encoded them on one thread, through temporary files, and wrote 64 at a time, while all loads and plans waited. By arithmetic that is 3 s or more every 20 s, which matches the plans' p99 of 3 to 6 s. We did not trace that run.
Conversion now uses all encoder threads and 256 requests. A profile showed half of its time in hashing the constant path column; comparing with the dictionary's only value first cut 165 to 200 ns to 114.

The dashboards that took up to 62 s read through `IcebergGenerics`, which opens one file after another. The busiest day collected hundreds of files between compactions, at two or three requests each.
The benchmark now reads 16 files at once, as engines do. That is a change to the benchmark, not a gain of the product. With it and the new maintenance worker, their median fell from 7 to 1.2 s.

### Time travel

Iceberg's clients reach only the snapshots in a load, and 30 a second cannot all be there. With a thinned list, `TIMESTAMP AS OF` would silently return an older version. So the snapshot log names the first version of each gap,
and such a query fails. A suffix of the table's name reaches every version. We first used Delta Lake's `T@v12`, but Trino reports any name with an at sign as missing.

An old version reuses the head's manifests unless a column's type differs. A model-made review found that this comparison missed a column that was widened and then dropped: the old version read `double` bounds as `float`,
and a filter silently lost the file. A dropped column's type is unknown, so such a version now gets its own manifests. The same review of delete files, leases, the sweep and the freshness of loads found no other wrong row.

### Incremental reads

An incremental read should be right or fail, but one without a start returns nothing. In Iceberg 1.12's source it visits only the current snapshot, and reads nothing that an ordinary scan does not. We found no metadata that fails it alone, and built none of these options.

| Option | Why not |
|---|---|
| Call each snapshot an append of all its files | A read from that snapshot inclusive would return every old row again, and append scans ignore delete files. |
| Omit the summary, so that the operation is null | The specification requires it, and it has the totals that engines plan with. |
| List the parent as an append with an unreadable manifest list | `all_files` and `all_manifests` would fail, and `snapshots` would show a version that never existed. |
| List an empty delete manifest, which a changelog refuses | It does not affect append scans, and a copy-on-write table must suit readers that refuse deletes. |

`IncrementalScanTest` shows that append scans give the same results on Iceberg's own table of overwrites. The empty changelog has no such counterpart, because Iceberg's overwrites mark their files.

### Planning on the server by default

Spark 4.1 always names its snapshot. Spark 4.0 and plain Java scans do not, and such a plan is [refused](iceberg-request-rules.md). In Iceberg's source, none of them sets a header that tells them apart, so a default would break the others.

| Option | Why not |
|---|---|
| Put the snapshot into a token that the load returns | `refresh()` keeps the old token, so a plan would silently be of the old snapshot. |
| Recognize Spark 4.1 by its scan reports | Behaviour would change after the first query, and a server's choice overrides the client's. |

It stays a setting of the client.

## Measurements

Each row is one run at 5 million files and 4 columns, with every process on one 8-core virtual machine. Times are in milliseconds.

| Build | pyiceberg p50 | Server plan p50 | Slowest load: 200 removals | after a restart | First load |
|---|---|---|---|---|---|
| `667468c`, two runs | 1,206 and 1,422 at first | 178 and 202 | 14,716 and 14,935 | 16,467 and 19,145 | 15,350 and 19,830 |
| Shared export, with overlapping writes | 503 | 183 | 3,293 | 4,862 | 21,610 |
| With the four changes below | 362 | 118 | 1,350 | 1,167 | 14,930 |
| The same, on another machine | 456 | 126 | 1,293 | 3,424 | 10,550 |
| The same, two runs on a busy host, which took 11 to 19% of the processors during the second | 365 and 404 | 108 and 139 | 1,606 and 2,171 | 6,382 and 6,234 | 17,460 and 22,010 |

The second row ran with a profiler. The four changes landed together, and each of them addresses other columns.

| Change | Gain |
|---|---|
| Growing partitions get manifests of about 500 files. | pyiceberg: 503 to 362 |
| A plan by its snapshot's schema does not probe the head. | The plan's share of a load and plan: 44 to 8 |
| Our own encoder of data manifests | 7.7 to 5.4 µs a file in a loop, of which 2.9 are deflate. The profile had 45% of Iceberg's writer in unbuffered writes, but missed deflate, so we expected more. |
| The warm-up loads one table over REST. | Most of the restart's gain, we assume |

On the busy host, one run also failed 132 of 31,294 loads at 2,000 a second, and had a median of 1.4 s. A restart needs about three cores for 14 s, so it is the first thing to miss its target when processors are short.

### The first loads after a restart

We restarted the standby of a table with 5 million files and 30 appends a second, and sent it 200 loads and 10 server plans a second as soon as it was ready. All processes shared three cores of a saturated host, with heaps of 2.5 GB,
no maintenance and no native plans. So these figures compare builds, and do not replace the manual's.

The roofline is about 0.35 s: four rounds of reads to open the table, a log write for the lease, a head probe, and a round of PUTs. A timestamp after each step gave these milliseconds in five restarts.

| Open the table | Open the lease | Probe the head | Read the unpublished entries | Encode | Write |
|---|---|---|---|---|---|
| 326 to 761 | 172 to 293 | 39 to 459 | 8 to 4,271 | 229 to 768 | 53 to 124 |

In async-profiler's profile of a slow restart, GET requests took 42% of the processor time, the JIT compiler 18%, Jetty 14% and the export's encoding 1%. A restart is slow when the published export is older than the checkpoint.
Its entries are then not in the cached tail, so the server searches the whole log for the first one, and requests each object through a client that is not yet compiled.

| Attempt | Read the entries | Slowest load of each restart |
|---|---|---|
| None | 8 to 4,271 | 2,369, 2,725, 3,665, 4,639, 6,743 |
| Read the entries while the lease opens. Dropped: the publisher's check already starts that read. | 822 and 5,068 | 2,745, 7,526 |
| Read them from the log's packs, 16 objects a request. Kept. | 6 to 27 | 1,987, 2,000, 2,180, 2,188, 9,162 |
| The same as committed, but without the class data archive | 4 to 57 | 1,329, 2,586, 3,669, 4,085 |

The median fell from 3.7 to 2.2 s, but the slowest run of all had the packs. Its export was 525 versions old, and the head probe took 5.2 s. We did not find out why; the packs hold only 256 objects, so the probe may have waited behind single requests.
A fast restart still takes 2.7 to 3.9 processor-seconds until its first response, so it is bound by processors and not by the store.

## What is left

A load needs a head probe and the slowest of three PUTs, about 30 and 85 ms, and takes 110. pyiceberg then opens the list and the manifests in turn, which we estimate at 120 ms of requests. The rest is its own parsing of over 2,000 list entries and of the partition's files,
which is why it slows down as an uncompacted partition grows. Larger manifests would shorten the list, and lengthen every scattered removal.

The first load ever still waits for a full export: at least 27 s of processor time for 5 million files, on half of the cores. Exporting every large table in advance would remove that wait, but would charge
the export and every conversion to users who have no Iceberg reader.

At 100 times the user's rate of files, loads take 0.3 to 0.8 s, where the old export took 0.2 s. Each load writes all unpublished files again, and publications pause to use at most a fifth of the time.
