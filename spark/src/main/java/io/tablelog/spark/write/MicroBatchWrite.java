package io.tablelog.spark.write;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static io.tablelog.spark.session.Interrupts.callInterruptibly;
import static io.tablelog.spark.session.Interrupts.runInterruptibly;
import static java.util.Objects.requireNonNull;

import io.tablelog.client.Committed;
import io.tablelog.client.Snapshot;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.jobs.StreamSchemas;
import io.tablelog.spark.option.OptionSet;
import io.tablelog.spark.option.OptionSpec;
import io.tablelog.spark.option.OptionValues;
import io.tablelog.spark.session.Interrupts;
import io.tablelog.spark.session.StreamingQueries;
import io.tablelog.spark.session.TableVersion;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.PhysicalWriteInfo;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.connector.write.streaming.StreamingDataWriterFactory;
import org.apache.spark.sql.connector.write.streaming.StreamingWrite;
import org.apache.spark.sql.execution.streaming.runtime.MicroBatchExecution;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import org.jspecify.annotations.Nullable;

/** The streaming sink's write of one micro-batch. */
final class MicroBatchWrite implements StreamingWrite {
  private static final OptionSet OPTIONS =
      OptionSet.of("stream sink option", BatchIds.WRITER_ID, OptionSpec.ofBoolean("shuffle"))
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

  private final StreamExecution query = StreamingQueries.getCurrentQuery();
  private final SinkRun run = ((SinkRun.SinkTable) query.sink()).getSinkRun();
  private final TableVersion target;
  private final LogicalWriteInfo info;
  private final OptionValues options;
  private final String operation;
  private final @Nullable Replacement replacement;
  private @Nullable StartedWrite started;

  /** The head is read while the tasks run, so that its latency is not added to the micro-batch. */
  private record StartedWrite(
      DriverCommit commit, Optional<Committed> duplicate, CompletableFuture<Snapshot> head) {}

  MicroBatchWrite(
      TableVersion target,
      LogicalWriteInfo info,
      String operation,
      @Nullable Replacement replacement) {
    checkArgument(
        query instanceof MicroBatchExecution,
        "The Tablelog sink does not support the continuous trigger");
    this.target = target;
    this.info = info;
    this.options = OPTIONS.parseOptions(info.options().asCaseSensitiveMap());
    this.operation = "streaming " + operation;
    this.replacement = replacement;
  }

  /** A duplicate still runs its tasks, because they also rebuild the query's state. */
  @Override
  public StreamingDataWriterFactory createStreamingWriterFactory(PhysicalWriteInfo physicalInfo) {
    var conversion = InputColumns.createConversion(target, info.schema());
    StartedWrite write = callInterruptibly(this::startWrite);
    started = write;
    return new TaskWriterFactory(
        target.getFiles(), write.commit().getFileAllocator(), FileLimits.DEFAULT, conversion);
  }

  private StartedWrite startWrite() {
    Optional<Committed> duplicate =
        run.beginMicroBatch(
            query, target.table(), options.findValue(BatchIds.WRITER_ID), operation);
    return new StartedWrite(
        new DriverCommit(target, operation, ReadSet.findReads(target), replacement),
        duplicate,
        target.table().getAsync().getSnapshot(Duration.ZERO));
  }

  @Override
  public boolean useCommitCoordinator() {
    return false;
  }

  @Override
  public void commit(long epochId, WriterCommitMessage[] messages) {
    runInterruptibly(() -> run.recordCommit(finishWrite(requireNonNull(started), messages)));
  }

  private Committed finishWrite(StartedWrite write, WriterCommitMessage[] messages) {
    if (write.duplicate().isPresent()) {
      write.commit().releaseLease();
      CommitReports.reportCommit(target.table(), write.duplicate().get());
      return write.duplicate().get();
    }
    checkWrittenColumns(Interrupts.awaitResult(write.head()).getDefinition().getSchema());
    return write
        .commit()
        .commitFiles(PartitionedWrite.collectFiles(messages), Optional.of(run.getBatchId(query)));
  }

  private void checkWrittenColumns(Schema current) {
    List<Field> written =
        target.getSchema().getFields().stream()
            .filter(
                field ->
                    Arrays.stream(info.schema().fieldNames())
                        .anyMatch(field.name()::equalsIgnoreCase))
            .toList();
    Optional<Field> replaced = StreamSchemas.findReplacedField(new Schema(written), current);
    checkState(
        replaced.isEmpty(),
        "Field %s of table %s was dropped or replaced while the stream was writing it; restart the query",
        replaced.map(Field::name).orElse(""),
        target.table().getName());
  }

  @Override
  public void abort(long epochId, WriterCommitMessage[] messages) {}
}
