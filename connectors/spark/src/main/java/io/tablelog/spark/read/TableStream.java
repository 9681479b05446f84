package io.tablelog.spark.read;

import static com.google.common.base.Preconditions.checkState;
import static io.tablelog.spark.session.Interrupts.callInterruptibly;

import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.TableIdentity;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.jobs.StreamSchemas;
import io.tablelog.spark.session.StreamingQueries;
import io.tablelog.spark.session.TableVersion;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.streaming.MicroBatchStream;
import org.apache.spark.sql.connector.read.streaming.Offset;
import org.apache.spark.sql.connector.read.streaming.ReadAllAvailable;
import org.apache.spark.sql.connector.read.streaming.ReadLimit;
import org.apache.spark.sql.connector.read.streaming.SupportsTriggerAvailableNow;
import org.apache.spark.sql.execution.datasources.v2.StreamingDataSourceV2ScanRelation;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import org.jspecify.annotations.Nullable;

/**
 * The streaming source: an initial snapshot, then each later commit. The rows between two offsets
 * depend only on the log, so a replayed micro-batch has the same rows.
 */
public final class TableStream implements MicroBatchStream, SupportsTriggerAvailableNow {
  private final StreamExecution query = StreamingQueries.getCurrentQuery();
  private final TableVersion plannedVersion;
  private final Table table;
  private final TableIdentity identity;
  private final String tableId;
  private final long incarnation;
  private final StreamOptions options;
  private final StreamContent content;
  private Snapshot head;
  private boolean followsHead = true;
  private @Nullable InitialSnapshot snapshot;

  TableStream(TableVersion plannedVersion, StreamOptions options, StreamContent content) {
    this.options = options;
    this.content = content;
    this.plannedVersion = plannedVersion;
    this.identity = plannedVersion.table().getIdentity();
    this.tableId = identity.getId();
    this.table = plannedVersion.table().resumeReader(tableId, 0);
    this.incarnation = plannedVersion.snapshot().getIncarnation();
    this.head = readHead(plannedVersion);
  }

  /** Returns an id that an undrop keeps, because stored fingerprints contain it. */
  public String getTableId() {
    return identity.getOriginalId();
  }

  /** Identifies the table and the start of a new stream, unless that depends on when it starts. */
  public Optional<String> describeFixedStart() {
    return options.describeFixedStart().map(start -> getTableId() + start);
  }

  /**
   * Spark does not store the initial offset, so the first end offset records where the stream
   * began.
   */
  @Override
  public Offset initialOffset() {
    return new StreamOffset(incarnation, StreamOffset.UNSTARTED, 0, tableId, null, null);
  }

  @Override
  public Offset deserializeOffset(String json) {
    StreamOffset offset = StreamOffset.parseJson(json);
    String storedId =
        offset.tableId == null ? identity.getInitialId(offset.incarnation) : offset.tableId;
    checkState(
        identity.hasId(storedId),
        "This stream's checkpoint belongs to another table than %s, or that table was dropped and created again; use a new checkpoint location",
        table.getName());
    if (!storedId.equals(tableId)) {
      var unused = table.resumeReader(storedId, offset.version);
    }
    // The first release stored a starting-version above the head as an offset.
    checkState(
        offset.version <= head.getVersion() || offset.tableId == null,
        "This stream's checkpoint has read version %s, but table %s ends at version %s, so it is an older copy; use a new checkpoint location",
        offset.version,
        table.getName(),
        head.getVersion());
    return offset;
  }

  @Override
  public ReadLimit getDefaultReadLimit() {
    return ReadLimit.maxFiles(options.getMaxFileCount());
  }

  @Override
  public void prepareForTriggerAvailableNow() {
    followsHead = false;
  }

  @Override
  public Offset latestOffset() {
    throw new UnsupportedOperationException(
        "Spark calls latestOffset(start, limit) on this source");
  }

  /** Returns null until the table reaches the stream's starting version or time. */
  @Override
  public @Nullable Offset latestOffset(Offset start, ReadLimit limit) {
    MicroBatchBudget budget =
        limit instanceof ReadAllAvailable
            ? MicroBatchBudget.createUnlimited()
            : options.createBudget();
    return callInterruptibly(() -> findEndOffset((StreamOffset) start, budget)).orElse(null);
  }

  private Optional<StreamOffset> findEndOffset(StreamOffset start, MicroBatchBudget budget) {
    if (followsHead) {
      head = readHead(plannedVersion);
    }
    if (start.snapshotFileIndex == StreamOffset.COMPLETE) {
      snapshot = null;
      return Optional.of(
          start.version >= head.getVersion() ? start : advanceInLog(start, start.version, budget));
    }
    if (start.version != StreamOffset.UNSTARTED) {
      return Optional.of(advanceInSnapshot(start, budget));
    }
    if (options.findStartTime().filter(Instant.now()::isBefore).isPresent()) {
      return Optional.empty();
    }
    Optional<Long> afterVersion = options.resolveStart(table, head);
    if (afterVersion.isPresent()) {
      return afterVersion
          .filter(version -> version <= head.getVersion())
          .map(version -> advanceInLog(start, version, budget));
    }
    Integer orderFieldId = findWatermark().map(SourceWatermark::fieldId).orElse(null);
    return Optional.of(
        advanceInSnapshot(
            new StreamOffset(incarnation, head.getVersion(), 0, tableId, orderFieldId, null),
            budget));
  }

  private StreamOffset advanceInSnapshot(StreamOffset start, MicroBatchBudget budget) {
    InitialSnapshot initial = loadSnapshot(start);
    int endIndex = initial.findEndIndex(start.snapshotFileIndex, budget, findWatermark());
    return new StreamOffset(
        incarnation,
        start.version,
        endIndex == initial.files().size() ? StreamOffset.COMPLETE : endIndex,
        keepsFirstFormat(start) ? null : tableId,
        start.orderFieldId,
        null);
  }

  private StreamOffset advanceInLog(
      StreamOffset start, long afterVersion, MicroBatchBudget budget) {
    long endVersion = afterVersion;
    for (HistoryEntry entry : table.readHistory(afterVersion, head.getVersion())) {
      // The rows before a rejected commit are delivered first.
      if (budget.isExhausted() || (endVersion > afterVersion && content.rejectsCommit(entry))) {
        break;
      }
      content.admitCommit(entry, budget);
      endVersion = entry.version();
    }
    return keepsFirstFormat(start)
        ? new StreamOffset(incarnation, endVersion, StreamOffset.COMPLETE, null, null, null)
        : new StreamOffset(
            incarnation, endVersion, StreamOffset.COMPLETE, tableId, null, afterVersion);
  }

  /**
   * Returns whether the offset after {@code start} has only the fields that the first release
   * parses. A stream of that release can return to it until its table is upgraded.
   */
  private boolean keepsFirstFormat(StreamOffset start) {
    return start.tableId == null && head.getFormatVersion() == 1;
  }

  @Override
  public InputPartition[] planInputPartitions(Offset start, Offset end) {
    return callInterruptibly(() -> planTasks((StreamOffset) start, (StreamOffset) end));
  }

  private InputPartition[] planTasks(StreamOffset start, StreamOffset end) {
    Optional<Long> afterVersion = findAfterVersion(start, end);
    if (afterVersion.isPresent()) {
      return content.planCommits(
          createContext(), Math.min(afterVersion.get(), end.version), end.version);
    }
    List<DataFile> files = loadSnapshot(end).files();
    return content.planSnapshot(
        createContext(),
        end.version,
        files.subList(
            start.snapshotFileIndex,
            end.snapshotFileIndex == StreamOffset.COMPLETE ? files.size() : end.snapshotFileIndex));
  }

  /** Returns {@link StreamOffset#afterVersion} of {@code end}, which the first release omitted. */
  private Optional<Long> findAfterVersion(StreamOffset start, StreamOffset end) {
    if (start.snapshotFileIndex == StreamOffset.COMPLETE) {
      return Optional.of(start.version);
    }
    return start.version == StreamOffset.UNSTARTED
            && end.tableId == null
            && end.snapshotFileIndex == StreamOffset.COMPLETE
        ? options.resolveStart(table, head)
        : Optional.ofNullable(end.afterVersion);
  }

  /**
   * Returns the head, unless its rows no longer fit the schema that Spark planned the query with.
   */
  private static Snapshot readHead(TableVersion planned) {
    Snapshot head = planned.table().getSnapshot();
    Schema current = head.getDefinition().getSchema();
    Optional<Field> changed =
        StreamSchemas.findReplacedField(planned.getSchema(), current)
            .or(
                () ->
                    planned.getSchema().getFieldsById().values().stream()
                        .filter(field -> isWidened(field, current.getField(field.id())))
                        .findFirst());
    checkState(
        changed.isEmpty(),
        "Field %s of table %s was dropped, replaced or widened after the stream was defined; call readStream again and restart the query",
        changed.map(Field::name).orElse(""),
        planned.table().getName());
    return head;
  }

  private static boolean isWidened(Field original, Field current) {
    return (current.nullable() && !original.nullable())
        || (original.type().getChildren().isEmpty() && !original.type().equals(current.type()));
  }

  private InitialSnapshot loadSnapshot(StreamOffset offset) {
    if (snapshot == null || snapshot.version() != offset.version) {
      snapshot =
          InitialSnapshot.loadFiles(
              table, offset.version, offset.orderFieldId, content.listStatisticsFieldIds(head));
    }
    return snapshot;
  }

  private Optional<SourceWatermark> findWatermark() {
    return SourceWatermark.findWatermark(
        query.logicalPlan(), getRelation(), plannedVersion.getSchema());
  }

  /**
   * Returns this source in the query's plan. Only its output shows the selected metadata columns.
   */
  private LogicalPlan getRelation() {
    return query
        .logicalPlan()
        .find(
            node ->
                node instanceof StreamingDataSourceV2ScanRelation relation
                    && equals(relation.stream()))
        .get();
  }

  private StreamContent.Context createContext() {
    return new StreamContent.Context(table, head, getRelation().schema());
  }

  @Override
  public PartitionReaderFactory createReaderFactory() {
    return content.createReaderFactory(createContext());
  }

  @Override
  public void commit(Offset end) {}

  @Override
  public void stop() {}

  @Override
  public String toString() {
    return "Tablelog[" + table.getName() + "]";
  }
}
