package io.tablelog.flink;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.flink.connection.TableConnection;
import io.tablelog.flink.row.RowConverter;
import io.tablelog.flink.sink.JobWriterIds;
import io.tablelog.flink.sink.PendingBatch;
import io.tablelog.flink.sink.RunId;
import io.tablelog.flink.sink.SinkSettings;
import io.tablelog.flink.sink.TargetRead;
import io.tablelog.flink.sink.WriteResult;
import io.tablelog.flink.sink.commit.BatchAggregator;
import io.tablelog.flink.sink.commit.BatchCommitter;
import io.tablelog.flink.sink.commit.CutOverCheck;
import io.tablelog.flink.sink.graph.ChangeOperator;
import io.tablelog.flink.sink.graph.JobInput;
import io.tablelog.flink.sink.graph.SubmissionChecks;
import io.tablelog.flink.sink.write.BatchWriter;
import io.tablelog.flink.sink.write.ChangeWriter;
import io.tablelog.flink.sink.write.TablelogSinkWriter;
import io.tablelog.parquet.write.TableWriter;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.apache.flink.api.connector.sink2.Committer;
import org.apache.flink.api.connector.sink2.CommitterInitContext;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.SupportsCommitter;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.apache.flink.runtime.metrics.scope.ScopeFormat;
import org.apache.flink.streaming.api.connector.sink2.CommittableMessage;
import org.apache.flink.streaming.api.connector.sink2.CommittableMessageTypeInfo;
import org.apache.flink.streaming.api.connector.sink2.SupportsPreCommitTopology;
import org.apache.flink.streaming.api.connector.sink2.SupportsPreWriteTopology;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.transformations.SinkTransformation;
import org.apache.flink.types.Row;
import org.jspecify.annotations.Nullable;

/** The sink's topology: parallel writers, one {@link BatchAggregator}, and the committer. */
final class CommittingSink extends TablelogSink
    implements SupportsCommitter<PendingBatch>,
        SupportsPreWriteTopology<Row>,
        SupportsPreCommitTopology<WriteResult, PendingBatch> {
  private static final long serialVersionUID = 1;

  /**
   * What a SQL statement adds to the settings.
   *
   * @param defersDeletes as in {@link ChangeWriter.Mode}
   * @param fillsOnlyNewTable whether it is a {@code CREATE TABLE IF NOT EXISTS AS SELECT}
   * @param mayReplaceTable whether it may be a {@code REPLACE TABLE} that has dropped no row
   */
  record Statement(boolean defersDeletes, boolean fillsOnlyNewTable, boolean mayReplaceTable)
      implements Serializable {}

  private final boolean receivesBatches;
  private final Statement statement;
  private final @Nullable String chainingStateName;
  private final UUID sinkId = UUID.randomUUID();
  private final transient JobWriterIds writerIds;
  private transient boolean needsWriterIdSuffix;

  // These are final once Flink has built the job's graph, before it serializes the sink.
  private SinkSettings settings;
  private boolean isBatchMode;
  private boolean hasPeriodicCheckpoints;
  private ImmutableList<TargetRead> targetReads = ImmutableList.of();

  /** Creates a sink of the DataStream API. */
  CommittingSink(SinkSettings settings) {
    this.settings = settings;
    this.receivesBatches = false;
    this.statement =
        new Statement(
            /* defersDeletes= */ false,
            /* fillsOnlyNewTable= */ false,
            /* mayReplaceTable= */ false);
    this.chainingStateName = null;
    this.writerIds = JobWriterIds.getForNextJob();
  }

  /** Creates a sink for the output of a {@code BatchingOperator} or a {@link ChangeOperator}. */
  CommittingSink(
      SinkSettings settings,
      Statement statement,
      JobWriterIds writerIds,
      @Nullable String chainingStateName) {
    this.statement = statement;
    this.settings = settings;
    this.receivesBatches = true;
    this.chainingStateName = chainingStateName;
    this.writerIds = writerIds;
    this.needsWriterIdSuffix = true;
  }

  @Override
  public SinkWriter<Row> createWriter(WriterInitContext context) {
    RunId runId =
        RunId.of(context.getJobInfo().getJobId(), sinkId)
            .withWriterOperator(
                requireNonNull(
                    context.metricGroup().getAllVariables().get(ScopeFormat.SCOPE_OPERATOR_ID)));
    TablelogSinkWriter writer =
        new TablelogSinkWriter(
            settings.openTable(runId.formatLeaseOwner()),
            settings,
            createWriterFactory(context),
            context.metricGroup());
    if (isBatchMode) {
      writer.renewLeasesOfRun(runId, settings.leaseTimeout());
    }
    if (!hasPeriodicCheckpoints) {
      writer.enableRowDigest();
    }
    return writer;
  }

  @Override
  public DataStream<Row> addPreWriteTopology(DataStream<Row> rows) {
    if (!settings.upserts() || receivesBatches) {
      return rows;
    }
    return ChangeOperator.shuffleChanges(
        rows, "tablelog-changes", () -> new ChangeOperator.ForDataStream(settings));
  }

  private BatchWriter.Factory createWriterFactory(WriterInitContext context) {
    if (findsExistingTable() && !hasPeriodicCheckpoints) {
      return BatchWriter.createAppendFactory(settings.definition(), (files, row) -> {});
    }
    if (settings.upserts()) {
      var mode =
          new ChangeWriter.Mode(
              statement.defersDeletes(), checksOrder(), settings.allowsIgnoredChanges());
      return (store, allocatePath, rowListener) ->
          new ChangeWriter(settings.definition(), mode, store, allocatePath, rowListener);
    }
    return BatchWriter.createAppendFactory(
        settings.definition(),
        receivesBatches ? CommittingSink::writeBatch : createRowConsumer(context));
  }

  /** In batch mode, the rows of a SQL query have no order. */
  private boolean checksOrder() {
    return !settings.hasSequenceColumn()
        && !settings.allowsUnorderedChanges()
        && !(receivesBatches && isBatchMode);
  }

  /** A table without commits may be that of a statement whose job failed, so a rerun fills it. */
  private boolean findsExistingTable() {
    return statement.fillsOnlyNewTable() && settings.hasCommits();
  }

  private BiConsumer<TableWriter, Row> createRowConsumer(WriterInitContext context) {
    // A positional row gets the names of its type only from the serializer, which Flink skips
    // between chained operators when it reuses objects.
    UnaryOperator<Row> addFieldNames =
        context.isObjectReuseEnabled()
            ? context.<Row>createInputSerializer()::copy
            : UnaryOperator.identity();
    RowConverter converter = new RowConverter(settings.definition());
    return (files, row) -> files.writeRow(converter.convertRow(addFieldNames.apply(row)));
  }

  private static void writeBatch(TableWriter files, Row record) {
    files.writeSerializedRows(ByteBuffer.wrap(record.getFieldAs(1)));
  }

  @Override
  public DataStream<CommittableMessage<PendingBatch>> addPreCommitTopology(
      DataStream<CommittableMessage<WriteResult>> results) {
    SubmissionChecks.checkJob(results, settings);
    isBatchMode = SubmissionChecks.isBatchMode(results);
    hasPeriodicCheckpoints =
        !isBatchMode
            && results.getExecutionEnvironment().getCheckpointConfig().isCheckpointingEnabled();
    inspectInput(results);
    String startRefusal = findStartRefusal();
    checkArgument(startRefusal == null || hasPeriodicCheckpoints, "%s", startRefusal);
    if (!hasPeriodicCheckpoints && settings.writerId() == null) {
      // The table would take this run's random writer id for a name that a rerun repeats.
      TableProperties.checkBatchIdOptional(
          TableDefinitionCodec.encodeDefinition(settings.definition()));
    }
    if (needsWriterIdSuffix) {
      settings = writerIds.assignWriterId(settings);
      needsWriterIdSuffix = false;
    }
    checkArgument(
        receivesBatches || countUses(results) <= 1,
        "Several sinks of the job write to %s with writerId=%s. Each needs its own writer id",
        settings.connection(),
        settings.writerId());
    return results
        .global()
        .transform(
            "Tablelog batch",
            CommittableMessageTypeInfo.of(PendingBatch.Serializer::new),
            new BatchAggregator(
                settings,
                sinkId,
                computeWriterOperatorId(results),
                hasPeriodicCheckpoints,
                assignDefaultWriterId(results),
                chainingStateName,
                startRefusal,
                CutOverCheck.of(results.getExecutionEnvironment().getConfiguration())))
        .uid("tablelog-batch")
        .forceNonParallel()
        .global();
  }

  /** Only its tasks know whether a job with checkpoints has state, as after a failover. */
  private @Nullable String findStartRefusal() {
    if (findsExistingTable() && hasPeriodicCheckpoints) {
      return "CREATE TABLE IF NOT EXISTS AS SELECT found that %s already has commits, and wrote nothing. Resume the job from its latest checkpoint or savepoint, or add rows with INSERT"
          .formatted(settings.connection());
    }
    return statement.mayReplaceTable() && settings.hasCommits()
        ? "For a declaration in another catalog, Flink passes REPLACE TABLE to the sink like an INSERT, which would keep the rows of %s. If the statement is an INSERT, use CREATE TEMPORARY TABLE or a column list, or set the option assume-insert. To replace the table, use the Tablelog catalog"
            .formatted(settings.connection())
        : null;
  }

  private void inspectInput(DataStream<?> results) {
    JobInput input = new JobInput(results.getTransformation());
    ChangeOperator.restoreParallelism(input);
    ChangeOperator.markOnlyOperator(input);
    if (settings.upserts()
        && (settings.hasSequenceColumn()
            || !settings.definition().describeSequenceGroups().isEmpty())) {
      SubmissionChecks.checkSequenceColumn(input, settings);
    } else if (settings.upserts() && receivesBatches) {
      ChangeOperator.inspectSqlPlan(input, results.getExecutionEnvironment());
    }
    if (settings.upserts() || input.hasTableChangelog()) {
      // An unaligned barrier could separate the old rows of an update or a commit from its new
      // ones.
      input.alignCheckpoints();
    }
    targetReads =
        statement.fillsOnlyNewTable()
            ? listCreationReads()
            : ImmutableList.copyOf(
                SubmissionChecks.findTargetReads(input, settings, hasPeriodicCheckpoints));
  }

  /** Of two jobs that find the table empty, only one may fill it. Streams share a writer id. */
  private ImmutableList<TargetRead> listCreationReads() {
    return hasPeriodicCheckpoints
        ? ImmutableList.of()
        : ImmutableList.of(
            new TargetRead(settings.version(), settings.definition(), Predicates.alwaysTrue()));
  }

  private @Nullable String assignDefaultWriterId(DataStream<?> results) {
    return hasPeriodicCheckpoints && settings.writerId() == null
        ? writerIds.assignDefaultWriterId(settings.tableId(), getWriterOperator(results).getUid())
        : null;
  }

  private static Transformation<?> getWriterOperator(DataStream<?> results) {
    return results.getTransformation().getInputs().get(0);
  }

  /** Flink derives an operator's id from its uid, in a way that savepoints keep from changing. */
  private static String computeWriterOperatorId(DataStream<?> results) {
    String uid = getWriterOperator(results).getUid();
    checkArgument(uid != null, "The Tablelog sink requires a uid: stream.sinkTo(sink).uid(...)");
    return new OperatorID(Hashing.murmur3_128().hashString(uid, UTF_8).asBytes()).toString();
  }

  /** Counts the job's sinks that have this one's table and explicit writer id. */
  private long countUses(DataStream<?> stream) {
    return stream.getExecutionEnvironment().getTransformations().stream()
        .filter(
            node ->
                node instanceof SinkTransformation<?, ?> sink
                    && sink.getSink() instanceof CommittingSink other
                    && settings.sharesWriterId(other.settings))
        .count();
  }

  @Override
  public Committer<PendingBatch> createCommitter(CommitterInitContext context) {
    BatchCommitter committer =
        new BatchCommitter(
            settings,
            targetReads,
            RunId.of(context.getJobInfo().getJobId(), sinkId),
            () -> settings.openTable(TableConnection.DEFAULT_OWNER));
    if (context.getTaskInfo().getIndexOfThisSubtask() == 0) {
      committer.registerMetrics(context.metricGroup());
    }
    return committer;
  }

  @Override
  public SimpleVersionedSerializer<WriteResult> getWriteResultSerializer() {
    return new WriteResult.Serializer();
  }

  @Override
  public SimpleVersionedSerializer<PendingBatch> getCommittableSerializer() {
    return new PendingBatch.Serializer();
  }
}
