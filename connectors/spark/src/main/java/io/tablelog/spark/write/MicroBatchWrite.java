package io.tablelog.spark.write;

import static io.tablelog.spark.session.Interrupts.callInterruptibly;
import static io.tablelog.spark.session.Interrupts.runInterruptibly;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.Table;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.service.TableNames;
import io.tablelog.jobs.StreamSchemas;
import io.tablelog.sequencer.Sequencer;
import io.tablelog.spark.option.OptionSet;
import io.tablelog.spark.option.OptionSpec;
import io.tablelog.spark.option.OptionValues;
import io.tablelog.spark.read.ReadSet;
import io.tablelog.spark.session.CachedTables;
import io.tablelog.spark.session.Identifiers;
import io.tablelog.spark.session.StreamingQueries;
import io.tablelog.spark.session.TableVersion;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.PhysicalWriteInfo;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.connector.write.streaming.StreamingDataWriterFactory;
import org.apache.spark.sql.connector.write.streaming.StreamingWrite;
import org.apache.spark.sql.execution.streaming.runtime.MicroBatchExecution;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/** The streaming sink's write of one micro-batch. */
final class MicroBatchWrite implements StreamingWrite {
  private static final OptionSet OPTIONS =
      UpsertOptions.addRefusals(
              OptionSet.of(
                  "stream sink option",
                  BatchIds.WRITER_ID,
                  WriteOptions.MERGE_SCHEMA,
                  // Iceberg needs this for unsorted input. This sink sorts its input, so both
                  // values
                  // work.
                  OptionSpec.ofBoolean("fanout-enabled")))
          .withOptions(WriteOptions.FILE_OPTIONS)
          .withSparkOptions("path", "checkpointLocation", "queryName")
          .withRemedy(
              "the sink identifies each micro-batch itself",
              "batch-number",
              "txnVersion",
              "source-id")
          .withRemedy(
              "use the complete output mode, or overwrite in foreachBatch",
              "replaceWhere",
              "partitionOverwriteMode",
              "overwrite-mode");

  private static final OptionSet UPSERT_OPTIONS =
      OptionSet.of("upsert sink option", BatchIds.WRITER_ID, WriteOptions.MERGE_SCHEMA)
          .withOptions(UpsertOptions.OPTIONS)
          .withSparkOptions("path", "checkpointLocation", "queryName");

  private final StreamExecution query =
      StreamingQueries.findCurrentQuery()
          .filter(MicroBatchExecution.class::isInstance)
          .orElseThrow(
              () ->
                  new UnsupportedOperationException(
                      "The Tablelog sink does not support the continuous trigger"));
  private final SinkRun.SinkTable sink = (SinkRun.SinkTable) query.sink();
  private final SinkRun run = sink.getSinkRun();
  private final Table table = sink.getTableVersion().table();
  private final LogicalWriteInfo info;
  private final OptionValues options;
  private final boolean isUpsert;
  private final String operation;
  private final @Nullable Replacement replacement;
  private final Supplier<Optional<Committed>> originalCommit =
      Suppliers.memoize(this::beginMicroBatch);
  private @Nullable StartedWrite started;

  private record StartedWrite(
      StreamingDataWriterFactory writers,
      BiFunction<WriterCommitMessage[], BatchId, Committed> committer,
      Runnable releaseLease) {}

  MicroBatchWrite(LogicalWriteInfo info, String operation, @Nullable Replacement replacement) {
    this.info = info;
    this.isUpsert = operation.equals(Sequencer.OPERATION);
    this.options =
        (isUpsert ? UPSERT_OPTIONS : OPTIONS).parseOptions(info.options().asCaseSensitiveMap());
    this.operation = isUpsert ? operation : "streaming " + operation;
    this.replacement = replacement;
  }

  /** A shuffle gives fewer files, but adds a stage to every micro-batch. */
  static boolean shufflesRows(LogicalWriteInfo info) {
    return new WriteOptions(OPTIONS.parseOptions(info.options().asCaseSensitiveMap()))
        .findShuffle()
        .orElse(false);
  }

  /** Returns whether this may be the replay of a micro-batch, with which only a run can begin. */
  boolean mayBeReplay() {
    return !run.isStarted();
  }

  boolean isDuplicate() {
    return callInterruptibly(originalCommit).isPresent();
  }

  private Optional<Committed> beginMicroBatch() {
    // A run's first micro-batch opens the handle's lease concurrently with its checks.
    if (replacement == null && !run.isStarted()) {
      var unused = table.beginAppendAsync().thenAccept(Append::close);
    }
    return run.beginMicroBatch(query, table, options.findValue(BatchIds.WRITER_ID), operation);
  }

  /**
   * A duplicate still runs its tasks, which rebuild any state that {@link KeepCommittedState} does
   * not find.
   */
  @Override
  public StreamingDataWriterFactory createStreamingWriterFactory(PhysicalWriteInfo physicalInfo) {
    started =
        callInterruptibly(
            () -> {
              // The checkpoint must be validated before mergeSchema changes the table.
              var unused = originalCommit.get();
              return isUpsert ? startUpsert(physicalInfo) : startFileWrite();
            });
    return started.writers();
  }

  private TableVersion resolveTarget(StructType storedColumns) {
    return run.resolveTarget(
        () ->
            WriteOptions.mergesSchema(info.options())
                ? sink.mergeColumns(storedColumns)
                : sink.getTableVersion());
  }

  private StartedWrite startUpsert(PhysicalWriteInfo physicalInfo) {
    UpsertOptions upsert = new UpsertOptions(options);
    TableVersion target =
        resolveTarget(
            upsert.selectStoredColumns(sink.getTableVersion().getSchema(), info.schema()));
    UpsertCommit commit =
        new UpsertCommit(target, upsert, info.schema(), ReadSet.findReads(target));
    return new StartedWrite(
        commit.createWriterFactory(physicalInfo),
        (messages, batch) ->
            commit.commitChanges(messages, Optional.of(batch), run.advancePredecessor(batch)),
        commit::releaseLease);
  }

  private StartedWrite startFileWrite() {
    TableVersion target = resolveTarget(info.schema());
    DriverCommit commit =
        new DriverCommit(target, operation, ReadSet.findReads(target), replacement);
    commit.setDefinitionCheck(createDefinitionCheck(target.getSchema()));
    return new StartedWrite(
        new TaskWriterFactory(
            target.getFiles(),
            commit.getFileAllocator(),
            new WriteOptions(options).getFileLimits(),
            InputColumns.createConversion(target, info.schema())),
        (messages, batch) ->
            commit.commitFiles(
                PartitionedWrite.collectFiles(target.getFiles(), messages), Optional.of(batch)),
        commit::releaseLease);
  }

  @Override
  public boolean useCommitCoordinator() {
    return false;
  }

  @Override
  public void commit(long epochId, WriterCommitMessage[] messages) {
    runInterruptibly(() -> run.recordCommit(finishWrite(requireNonNull(started), messages)));
    // Spark invalidates at most the version of the table that the query started with.
    List<String> nameParts = Splitter.on('.').limit(3).splitToList(query.sink().name());
    CachedTables.refreshTable(
        nameParts.get(0),
        Identifier.of(
            new String[] {CharMatcher.is('`').trimFrom(nameParts.get(1))},
            TableNames.getSimpleName(table.getName())));
    // A snapshot includes the handle's own commit, and so has the name that the table had then.
    String currentName =
        callInterruptibly(() -> table.getSnapshot(Duration.ofDays(1))).getTableName();
    if (!currentName.equals(table.getName())) {
      CachedTables.refreshTable(nameParts.get(0), Identifiers.fromName(currentName));
    }
  }

  private Committed finishWrite(StartedWrite write, WriterCommitMessage[] messages) {
    Optional<Committed> duplicate = originalCommit.get();
    if (duplicate.isPresent()) {
      write.releaseLease().run();
      CommitReports.reportCommit(table.getName(), duplicate.get());
      return duplicate.get();
    }
    BatchId batch = run.getBatchId(query);
    if (FirstReleaseSinks.allowsRollback(query) && !info.options().containsKey("writer-id")) {
      FirstReleaseSinks.fenceReplay(table, MicroBatch.of(query), batch.writerId());
    }
    Committed committed = write.committer().apply(messages, batch);
    if (committed.duplicate()) {
      KeepCommittedState.checkStoredState();
    }
    return committed;
  }

  private DefinitionCheck createDefinitionCheck(Schema planned) {
    List<Field> written =
        planned.getFields().stream()
            .filter(
                field ->
                    Arrays.stream(info.schema().fieldNames())
                        .anyMatch(field.name()::equalsIgnoreCase))
            .toList();
    return current ->
        StreamSchemas.findReplacedField(new Schema(written), current.getSchema())
            .map(
                replaced ->
                    "Field %s of table %s was dropped or replaced while the stream was writing it; restart the query"
                        .formatted(replaced.name(), table.getName()));
  }

  @Override
  public void abort(long epochId, WriterCommitMessage[] messages) {}
}
