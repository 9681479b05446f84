# Review against the specifications

This is a model-made review, by a model that wrote none of the reviewed code. It compares the code's
assumptions with the S3 API, gRPC, the Parquet format, Spark's DataSource V2 and Flink's Sink V2, and
reads core's commit, head, checkpoint and cleanup packages against `docs/format/protocol.md`. The sources were
excerpts of the S3 API reference, the public issues named below, and the reviewer's own knowledge of the
other interfaces. Nothing ran against Amazon S3. The Iceberg REST catalog is not covered.

## Fixed

| Area | Mismatch | Effect | Test |
|---|---|---|---|
| Parquet | Several writers declare the numeric order for decimals in byte arrays, but compare bytes (apache/arrow#42906, ClickHouse/ClickHouse#83754, apache/arrow-rs#10860, parquet-go/parquet-go#592). | A scan or conflict check could skip an imported file with matching rows. Such bounds are now used only from parquet-java, DuckDB and Arrow C++ 4 or later. | `FooterStatisticsTest` |
| Parquet | Spark 2 wrote old dates in the Julian calendar, and says so only in the footer's metadata. | An imported `0001-01-01` was read as another day. Import now refuses the file. | `ImportTest` |
| Import | The logs of Hudi and of Spark's file sink are hidden directories, which import skipped. | Superseded and uncommitted files became rows. Import now refuses the directory. | `ImportTest` |
| S3 | A write's 200 can have an error as its body. S3 documents it for multipart completion and copies. | Completion handled it, but retried a lost upload for 30 s and then failed. A PUT would have counted as stored. | `S3FailureTest` |
| S3 | Whitespace can precede the XML declaration of a slow completion (minio/minio-py#792). | The response did not parse. | `S3FailureTest` |
| S3 | 307 and `KMS.ThrottlingException` are transient. | They failed the operation. | `S3FailureTest` |
| S3 | The wrong region gives 301 or 400, with the right one in a header. A HEAD has no body. | The error was "HTTP 301". It now names the region. | `S3FailureTest` |
| S3 | The workaround for MinIO's 412 also closed connections to Amazon S3. | A TLS handshake after each lost race. | None: it needs Amazon's host names. |
| gRPC | A call inherits the deadline and cancellation of the thread's `Context`. | Inside an application's own gRPC handler, a cancelled request counted as a server failure. | `TableServerTest` |
| Flink | A writer kept one lease for its whole life. | Cleanup deleted none of a running job's files, even after compaction or a delete. | `LeaseTest.releasesLeasesOfARunningJobAfterTheRotationPeriod` |

## Read without finding a mismatch

| Area | Assumptions |
|---|---|
| S3 | The signer's settings for S3 (no second encoding, no path normalization, a payload hash); virtual-host and path addressing; 403 and a missing bucket never read as absence; 409 as an unknown outcome; `Content-MD5` and per-key errors of DeleteObjects; URL-encoded keys, continuation tokens and empty truncated pages; part sizes and counts; 416 and an ignored range |
| Parquet | Deprecated minima only where the signed order is the true one; column orders; unsigned integers; NaN and signed zeros; truncated bounds; absent null counts; INT96; the legacy forms of lists and maps |
| gRPC | Keep-alive intervals on both sides; message and trailer sizes; transport statuses never read as a refusal; one thread at a time on a server call |
| Spark | Pushed predicates are evaluated again; three-valued logic under NOT and IN; runtime filters of row-level operations; one attempt for each task; replayed epochs; offsets that depend only on the log |
| Flink | Committables arrive before their barrier, also with unaligned checkpoints; aborted checkpoints; replay after a restore; the end of the input |
| core | The order of the checks; refusals only on a confirmed head; read-back after 412; shared head probes; decisions before deletions; restores against retention |

## Left as it is

- Three limits of import stood here. [foreign-files.md](../../decisions/foreign-files.md) records their fixes.
- The S3 client does not correct its clock as the SDK's does. S3 refuses a signature that is 15 minutes off.
- Downloads, and uploads over 4 MiB, are not hedged. One that meets a paused endpoint waits for the timeout.

## Retention as a table property

Retention was an option of each pass, so the shortest one that anybody used won, and a server with
defaults could expire a table's 30 days after 7.

| Option | Problem |
|---|---|
| The property overrides every option | `cleanup --retention 90d` would delete more than it asked for. |
| Any option overrides the property | One server's flag would still expire every table. |
| The commit loop checks `retain` against the property | The loop has no trusted clock. |
| Chosen: the property is the default and the minimum, and a server's option applies only without it | A pass that is running when the property grows still uses the old value. A dropped table has no property. |

## Second review: the code from 90b0f17 to 58a0321

This is a model-made review too, by a model that wrote none of that code. It adds the Iceberg REST catalog's endpoint, scan planning and
type mapping; it did not read the export's manifests and leases. The sources were `parquet.thrift` (apache/parquet-format 24102ed), the
REST catalog's OpenAPI file and the Java client's retry strategy (apache/iceberg 7f879b1136), and excerpts of the S3 developer guide and
of Spark's translation of aggregates. The rest rests on the reviewer's knowledge. 36 queries with counts, limits and partition filters
were compared with Spark's own Parquet source. Nothing ran against Amazon S3.

| Area | Fixed mismatch | Effect | Test |
|---|---|---|---|
| Spark | `CountStar` also stands for `COUNT(DISTINCT constant)`. | A wrong answer: the row count instead of 1. See [spark-connector.md](../../decisions/spark-connector.md#countdistinct-constant). | `ScanTest` |
| S3 | The guide calls a quiet DeleteObjects response without failures empty, and Alibaba's OSS documents one without a body. | On such a service, every deletion would have been reported as failed. | `S3FailureTest` |

| Area | Read without finding a mismatch |
|---|---|
| S3 | Per-key errors in quiet mode; `EncodingType` read once for each page; a timed-out request stays a failure of unknown outcome |
| Parquet | Levels outside the compressed part of a version 2 page; the default of `is_compressed`; the offset of the dictionary page; one column index entry for each data page; pages that start at a row wherever there is an offset index; a chunk's list of encodings |
| Spark | A limit or an aggregate is offered only with no predicate left; limits with offsets; predicates that partitions decide, with nulls; a count as part of the read set; write targets ignore `max-staleness` |
| Iceberg REST | `status` and `plan-id` of a completed plan; opaque plan tasks; residual filters; conservative filter conversion; `Retry-After` on a 503, without which the Java client does not repeat a POST |
| gRPC, Flink | No new assumption. The code has only renames, lazy channels and the option `direct-fallback`. |

Left as it is:

- A plan binds its filter to the schema of the requested snapshot, whatever `use-snapshot-schema` says. A load has one snapshot, so the two
  schemas differ only for a client that keeps a snapshot id across loads.
- A plan ignores `select` and `stats-fields`, and returns all statistics.
- The check of imported values refuses an index page, and LZ4 without Hadoop's framing, instead of reading them.
