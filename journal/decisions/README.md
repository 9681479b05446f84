# Decisions

Each file gives a problem, the options with their figures, and the choice. A file describes the code of its time; the last column names any later decision that replaced it.

| Decision | Replaced by |
|---|---|
| [A Kafka Connect sink without a coordinator](kafka-connect.md) | |
| [A file's identity](file-identity.md) | |
| [A retention that outlasts defaults and drops](stored-retention.md) | |
| [A running writer lost its lease](live-lease.md) | |
| [History across a replacement](history-across-replacements.md) | |
| [One queue of locks and one commit driver](lock-queue.md) | |
| [Rules for markers and sequence columns](sequence-rules.md) | |
| [A timed-out change batch overwrote a later one](late-change-batch.md) | |
| [Appends from Iceberg clients](iceberg-appends.md) | |
| [Batch ids across a replacement](batch-scopes.md) | |
| [Bursts, the tail and fairness in the commit loop](commit-latency.md) | |
| [Change batches and the sequencer](change-batches.md) | |
| [Cleanup that follows the garbage](cleanup.md) | |
| [Clustering by key](clustering.md) | |
| [Cold start](cold-start.md) | |
| [Compaction beside row changes](compaction-and-row-changes.md) | |
| [Compaction in tiers](compaction-tiers.md) | |
| [Comparing the Spark connector with Delta Lake, and with Spark's own suites](spark-differential.md) | |
| [Conditional replacement in a directory](local-replace.md) | |
| [Conditions: listing what is safe](standard-dialect.md) | |
| [Converting deletion vectors for Iceberg readers](vector-conversion.md) | in part, [exports on demand](exports-on-demand.md) |
| [Creating or replacing a table with its rows](atomic-create.md) | |
| [Declarations in place of the connectors' guesses](connector-declarations.md) | |
| [Decisions in the commit protocol](commit-protocol.md) | |
| [Delete markers and `purge`](purged-markers.md) | |
| [Deletion vectors and row ids in the log](deletion-vectors.md) | |
| [Deletion vectors for Iceberg readers](position-deletes.md) | |
| [Deterministic simulation](simulation.md) | |
| [Differential tests of the row layers](differential-tests.md) | |
| [Erasing values from the log](erasure.md) | |
| [Evaluating a MERGE source once](spark-source-evaluation.md) | |
| [Exporting to Iceberg](iceberg-export.md) | |
| [Failure detection and failover](failover.md) | |
| [Files that Iceberg's Java reader misreads](misread-files.md) | |
| [Flink sink: restores, leases and versions](flink-recovery.md) | |
| [Flink sink: the batch id](flink-sink.md) | |
| [Flink's changelog sink](flink-upserts.md) | |
| [Flink's source](flink-source.md) | |
| [Foreign files that were misread](foreign-files.md) | |
| [Format version 2](format-versions.md) | |
| [From rows in hand to the acknowledgement](append-latency.md) | |
| [Group commit without a server](direct-group-commit.md) | |
| [Groups of batches](batch-groups.md) | |
| [Incremental checkpoints of the file index](index-checkpoints.md) | |
| [Index memory, and the commit of a large merge](index-memory-and-merges.md) | |
| [Listed servers that deny a client](discovery-denials.md) | |
| [Maintenance workers](maintenance-workers.md) | |
| [Measuring the main job on real rows](engine-benchmark.md) | |
| [Membership](membership.md) | |
| [Merges beside streams](merge-redo.md) | |
| [Migration in place](migration.md) | |
| [Mutation testing of the protocol's rules](mutation-testing.md) | |
| [One Iceberg export for all servers](shared-export.md) | in part, [exports on demand](exports-on-demand.md) |
| [Iceberg loads that write only what their reader opens](exports-on-demand.md) | |
| [One Parquet reader and writer](parquet-writer.md) | |
| [One build for all tests, and a unit tier](test-tiers.md) | |
| [One entry for each object, group commit, or pipelining](commit-designs.md) | |
| [One pipeline for a keyed table's newest rows](sequencer-pipeline.md) | |
| [One planner for merges, updates and deletes](row-change-planner.md) | |
| [Positions are added without describing the file again](added-positions.md) | |
| [One set of rules for what a table may hold](engine-conformance.md) | |
| [One view from any server](status-page.md) | |
| [Overload, recovery and server health](overload.md) | |
| [Partition transforms and evolution](partition-transforms.md) | |
| [Paths from other tables, lost log objects and wrong clocks](foreign-state.md) | |
| [Processor time in the simulation](simulated-capacity.md) | |
| [Recovery in bounded memory](bounded-recovery.md) | |
| [Repeated plans](repeated-plans.md) | |
| [Replicas and their promotion](backup.md) | |
| [Reverting one commit](revert.md) | |
| [Row jobs on DuckDB](row-engine.md) | |
| [Serving the sequencer](served-sequencer.md) | |
| [Simulator replication: a per-key protocol instead of a consensus library](simulator-replication.md) | |
| [Simulator storage: keeping bulk work away from small requests](simulator-storage.md) | |
| [Spark connector](spark-connector.md) | |
| [Spark options and definitions](spark-options.md) | |
| [Spark's checkpoints on S3](spark-checkpoints.md) | |
| [Spark's row changes on the planner](spark-row-changes.md) | |
| [Spreading keys over S3 prefixes](key-layout.md) | |
| [Statements that read their target](statements-that-read-their-target.md) | |
| [Statistics by column](statistics-by-column.md) | |
| [Strict parsers for text input](text-input.md) | |
| [Temporary files of killed processes](temporary-files.md) | |
| [The Flink sink's throughput](flink-throughput.md) | |
| [The HTTP server](http-server.md) | |
| [The S3 client](s3-client.md) | |
| [The batch map on storage](batch-map.md) | |
| [The boundary of the public API](api-boundary.md) | |
| [The catalog of names](catalog.md) | |
| [The connector fault test in CI](connector-fault-test.md) | |
| [The encoding of the file index](file-index-encoding.md) | |
| [The identity of a stream](stream-identity.md) | |
| [The last round of a statement](holds.md) | [One queue of locks](lock-queue.md) |
| [The launcher](launcher.md) | |
| [The load generator, and what it found](load-generator.md) | |
| [The packages of the client](client-packages.md) | |
| [The part cache and searches by statistics](part-cache.md) | |
| [The plan path, and overload](plan-path.md) | |
| [The row-level change feed](change-feed.md) | |
| [Reading a range of the change feed](feed-ranges.md) | |
| [The sequencer's cycle, index and vectors](sequencer-cycle.md) | [The pipeline](sequencer-pipeline.md), for the cycle |
| [The server's JVM options](server-jvm.md) | |
| [The server's request path and its memory](server-limits.md) | |
| [Typed purposes of entries and leases](typed-purposes.md) | |
| [Upserts beside appends, merges and compaction](upserts-beside-other-jobs.md) | [One queue of locks](lock-queue.md) and [the pipeline](sequencer-pipeline.md) |
| [Upserts from Spark](spark-upserts.md) | |
| [What a complete purge means](purge-version.md) | |
| [What a user's SQL may do](user-sql.md) | |
| [What counts as a retry](retries.md) | |
| [What the Iceberg catalog refuses](iceberg-request-rules.md) | |
| [When a run of the engine benchmark is valid](engine-benchmark-validity.md) | |
| [Which of Spark's internals the connector depends on](spark-session-rules.md) | |
| [Working within S3's request limits](throttling.md) | |
