# Migration in place

A table of 1.5 PB cannot be rewritten to move it in, and import refused the files of Delta and Iceberg, because only their metadata says which rows are live.
The target was 5 million files in 5 minutes, with writers stopped for 10 s.

## Decisions

The rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Where the source's state lives | A header field, which an import entry sets | Table properties: every catch-up would be an alteration, which any admin could also make |
| The first run | Check everything into a local file, then commit 32 MiB at a time while the table is hidden | One commit: the client and the committer would each hold all descriptions |
| Resumption | The comparison of all fingerprints, which a catch-up needs anyway once the source's history has expired | A cursor: neither library promises an order |
| Deleted rows | Rewritten as the table's own vectors | References to the source's blobs, which have the same bytes: its `VACUUM` deletes them, and inline vectors and position deletes need converting anyway |
| Delta's checkpoints | Delta Kernel on Tablelog's Parquet reader and stores | Kernel's default reader: 50 MB of Hadoop jars on the command line's class path |
| Delta's name mapping | Physical names, which exclude all others | Retired names, which fall back to the current name: a new column would read the values of a dropped one with its name |
| Iceberg's changes | The difference of two manifest lists | The snapshots in between, which a rollback leaves behind |
| Stream positions | A sorted list in the header | A batch record for each: it would not cover the lower numbers |
| What cleanup deletes | Files that a commit removes after the adoption | Everything unlisted under the root, as `VACUUM` does: a root can hold other data. See `migration-source-files-outlive-erasure.md`. |
| Which files are inspected | All, unless `--inspect-sample` is given | A sample by default, which was built first: an unsampled Iceberg file without field ids was accepted, and read as nulls |
| A Flink job that replaces its sink | It must restore the last checkpoint that the source has from it, or declare its checkpoint. `CutOverTest` uses a stand-in for the former sink. | Committing the former sink's pending files: their state is private to each sink and version |
| A file without a column that only a later specification partitions by | Refused | Giving that column pyiceberg's zero default too: files from before the column existed would read 0 instead of null |
| Spark procedures | None | Relocating Delta Kernel, Iceberg and Avro into the connector's jar |

Reading the erasure code showed two races, because redaction erases the paths of foreign files. A pass could redact a removal before any pass had deleted its file, so the horizon now stops at what the pass has swept.
And a paused pass could read an original removal and then a redacted restore, and delete a live file, so it now leaves the adopted files before a redacted restore alone. `ConcurrentErasureTest` produces both interleavings.
The deterministic simulation does not generate migrations. `CatchUpTest` compares seeded histories of both formats with a model instead.

## Measurements

`MigrationBenchmark` with `-DinspectsSample=true`, once for each format: 5 million files in 16,000 partitions, with statistics for 10 columns; a local disk; direct mode; 8 cores of a host at load 33 to 59; a heap of 2 GB.
Each later change was one batch of 16 files from each of 300 streams. The data files were hard links. Nothing was measured at S3's latency.

| | Delta | Iceberg |
|---|---|---|
| First run | 101 s | 110 s |
| Catch-up of 300 commits | 2.2 s | 0.5 s |
| `adopt`, with the lookup of all files | 47 s | 50 s |
| Of that, from the fence to the adoption, with 300 more commits | 3.3 s | 0.6 s |
| CPU time of the whole process | 579 s | 741 s |
| Peak resident memory | 2.4 GB | 2.6 GB |

## Tables that other projects wrote

Each migrated table was read with the Spark connector, the command line, and Iceberg's Spark reader. The reference was the expected rows of an acceptance table, and otherwise Spark with Delta or Iceberg.

| Collection | Tables | Migrated, with equal rows | Refused by name | Refused, and unreadable for the reference too | Remote, so not read |
|---|---|---|---|---|---|
| Delta's acceptance tables | 19 | 17 | 2 | 0 | 0 |
| Delta's golden tables | 108 | 86 | 5 | 17 | 0 |
| duckdb-iceberg | 105 | 19 | 11 | 73 | 2 |

The Iceberg catalog refuses two of the migrated golden tables, whose column mapping gives list elements no ids. Most of duckdb-iceberg's tables are damaged on purpose, moved, or have files of other sizes than their manifests declare.
The refusals by name were for a constraint, a generated column, collations, variants, UUIDs, a float and a nested partition column, a widening from int to double, equality deletes, encryption, an initial default and `decimal(0, 0)`.

Three Spark streams were cut over by hand, each with its last micro-batch committed to the source but not to its checkpoint: Delta's sink with a new `writer-id`, Iceberg's sink without one, and `foreachBatch` with `txnAppId`. All had exact rows.
The fence stopped Delta's `INSERT` and `VACUUM`, and Iceberg's `INSERT`.

In one more run, two Spark streams wrote to a Delta table and two to an Iceberg table throughout `migrate` and `adopt`, through a server with default maintenance. One checkpoint of each format was rewound to before its last commit.
Both tables had all 2,240 rows once, and the expected counts after a new primary key, an upsert, a compaction and a purge.
