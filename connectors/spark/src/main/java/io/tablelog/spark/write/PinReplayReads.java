package io.tablelog.spark.write;

import static io.tablelog.spark.session.Interrupts.callInterruptibly;
import static io.tablelog.spark.session.Interrupts.runInterruptibly;

import com.google.common.collect.Streams;
import io.tablelog.client.BatchId;
import io.tablelog.client.CommittedBatch;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.schema.Field;
import io.tablelog.spark.convert.SparkSchemas;
import io.tablelog.spark.read.ReadSet;
import io.tablelog.spark.read.ReusedScan;
import io.tablelog.spark.session.StreamingQueries;
import io.tablelog.spark.session.TableVersion;
import io.tablelog.spark.session.VersionedTable;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.connector.catalog.TableChange;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import org.apache.spark.sql.execution.streaming.sources.ForeachBatchSink;
import org.apache.spark.sql.execution.streaming.sources.WriteToMicroBatchDataSourceV1;
import scala.PartialFunction;

/**
 * Makes a replayed micro-batch of foreachBatch read the static rows from which it has committed.
 * Otherwise the function's uncommitted writes would get other rows than its committed ones, such as
 * none after an anti-join.
 *
 * <p>A table that the micro-batch has changed is read at the version before its first commit, which
 * validated the original reads. Any other table is read at its version in {@link StaticReads}.
 */
public final class PinReplayReads extends Rule<LogicalPlan> {
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    if (!(plan instanceof WriteToMicroBatchDataSourceV1 write
        && write.sink() instanceof ForeachBatchSink
        && write.batchId().isDefined())) {
      return plan;
    }
    StreamExecution query = StreamingQueries.findCurrentQuery().orElse(null);
    if (query == null) {
      return plan;
    }
    FunctionReturns.interceptReturns(query);
    MicroBatch batch = MicroBatch.of(query);
    ReplayChecks checks = ReplayChecks.of(query);
    boolean pinsReads = batch.replayed() && !checks.acceptsInexactReplay();
    Map<String, Long> originalVersions =
        pinsReads ? callInterruptibly(() -> checks.loadOriginalVersions(query)) : Map.of();
    if (pinsReads) {
      runInterruptibly(() -> checks.getFunctionInputs().loadOriginalInputs(query));
    }
    checks.getFunctionInputs().recordStream(write.query());
    checks.recordReusedScans(ReusedScan.listScans(write.query()));
    return plan.transformUpWithSubqueries(
        PartialFunction.fromFunction(
            node -> {
              TableVersion head = VersionedTable.findHeadVersion(node).orElse(null);
              if (head == null) {
                return node;
              }
              checks.recordRead(head);
              boolean isOriginalTable = checks.getDirectories().recordRead(head.table());
              return pinsReads && isOriginalTable
                  ? pinRelation((DataSourceV2Relation) node, head, batch, originalVersions, checks)
                  : node;
            }));
  }

  private static LogicalPlan pinRelation(
      DataSourceV2Relation relation,
      TableVersion head,
      MicroBatch batch,
      Map<String, Long> originalVersions,
      ReplayChecks checks) {
    Optional<Long> ownVersion = callInterruptibly(() -> findFirstOwnVersion(head, batch, checks));
    if (ownVersion.isPresent()) {
      return pinBeforeCommit(relation, head, ownVersion.get(), checks);
    }
    Long originalVersion = originalVersions.get(ReplayChecks.getLocation(head.table()));
    if (originalVersion != null) {
      return pinOriginalVersion(relation, head, originalVersion, checks);
    }
    checks.recordHeadRead(head.table());
    return relation;
  }

  private static LogicalPlan pinOriginalVersion(
      DataSourceV2Relation relation, TableVersion head, long version, ReplayChecks checks) {
    TableVersion original = findEarlierVersion(relation, head, version).orElse(null);
    if (original == null) {
      checks.recordUnavailableVersion(head.table(), version);
      return relation;
    }
    if (original.getCommittedSchema().equals(head.getCommittedSchema())) {
      checks.recordUnreadHead(head);
      return pinVersion(relation, original, head.withSnapshot(original.snapshot()), checks);
    }
    // A write cannot validate reads of another schema, so any later change of rows conflicts.
    callInterruptibly(
            () ->
                Streams.stream(head.table().readHistory(version, head.snapshot().getVersion()))
                    .filter(PinReplayReads::changesRows)
                    .findFirst())
        .ifPresent(entry -> checks.recordUnreadVersion(head.table(), entry.version()));
    return pinVersion(relation, original, head, checks);
  }

  private static LogicalPlan pinBeforeCommit(
      DataSourceV2Relation relation, TableVersion head, long ownVersion, ReplayChecks checks) {
    TableVersion earlier = findEarlierVersion(relation, head, ownVersion - 1).orElse(null);
    if (earlier == null) {
      checks.refuseReplay(
          "the stream reads table %s, and the version before its own commit in version %s has expired, was replaced, or has other columns"
              .formatted(head.table().getName(), ownVersion));
      return relation;
    }
    // ReplayChecks refuses a write to this table if another job has changed it before the head.
    return pinVersion(relation, earlier, head, checks);
  }

  private static LogicalPlan pinVersion(
      DataSourceV2Relation relation,
      TableVersion version,
      TableVersion validatedVersion,
      ReplayChecks checks) {
    checks.recordRead(version);
    return createPinnedRelation(relation, version, validatedVersion);
  }

  static LogicalPlan createPinnedRelation(
      DataSourceV2Relation relation, TableVersion version, TableVersion validatedVersion) {
    LogicalPlan alias = VersionedTable.pinRelation(relation, version);
    alias.children().head().setTagValue(ReadSet.VALIDATED_VERSION, validatedVersion);
    return alias;
  }

  static Optional<TableVersion> findEarlierVersion(
      DataSourceV2Relation relation, TableVersion head, long version) {
    return callInterruptibly(() -> findSnapshot(() -> head.table().getSnapshotAt(version)))
        .filter(snapshot -> snapshot.getIncarnation() == head.snapshot().getIncarnation())
        .flatMap(
            snapshot -> adaptSchema((VersionedTable) relation.table(), head.travelTo(snapshot)));
  }

  static boolean changesRows(HistoryEntry entry) {
    return entry.kind() != HistoryEntry.Kind.COMPACTION
        && entry.added().fileCount() + entry.removed().fileCount() > 0;
  }

  /**
   * Returns the first commit of {@code batch} that is in effect, and records later ones of other
   * jobs.
   */
  private static Optional<Long> findFirstOwnVersion(
      TableVersion head, MicroBatch batch, ReplayChecks checks) {
    Snapshot current = head.snapshot();
    if (!batch.mayPrecedeCommit(current.getTimestamp())) {
      return Optional.empty();
    }
    Table table = head.table();
    Optional<Snapshot> start =
        findSnapshot(() -> table.getSnapshotAt(batch.getEarliestCommitTime()))
            .filter(snapshot -> snapshot.getIncarnation() == current.getIncarnation());
    long startVersion =
        start
            .map(Snapshot::getVersion)
            .orElse(Math.max(current.getOldestRetainedVersion(), current.getIncarnation()));
    Optional<Long> ownVersion =
        start.isPresent()
            ? Optional.empty()
            : searchLastBatches(table, batch).filter(version -> version <= startVersion);
    for (HistoryEntry entry : table.readHistory(startVersion, current.getVersion())) {
      Set<String> sourceIds = listSourceIds(entry);
      if (sourceIds.contains(batch.getSourceId())
          && ownVersion.isEmpty()
          && table.findUndoingRestore(entry.version()).isEmpty()) {
        ownVersion = Optional.of(entry.version());
      }
      if (ownVersion.isPresent()
          && !sourceIds.equals(Set.of(batch.getSourceId()))
          && changesRows(entry)) {
        checks.recordUnreadVersion(table, entry.version());
      }
    }
    return ownVersion;
  }

  /** A group may hold both a batch of the micro-batch and those of other jobs. */
  static Set<String> listSourceIds(HistoryEntry entry) {
    return listBatches(entry).stream().map(BatchId::sourceId).collect(Collectors.toSet());
  }

  static List<BatchId> listBatches(HistoryEntry entry) {
    return entry.members().isEmpty()
        ? List.of(entry.batch())
        : entry.members().stream().map(member -> member.batch()).toList();
  }

  /**
   * Unlike the history, batch ids survive the expiry of versions and a replacement of the table.
   */
  private static Optional<Long> searchLastBatches(Table table, MicroBatch batch) {
    return table.listWriterIds("").stream()
        .flatMap(writerId -> table.findLastBatch(writerId).stream())
        .filter(commit -> commit.batch().sourceId().equals(batch.getSourceId()))
        .map(CommittedBatch::version)
        .filter(version -> table.findUndoingRestore(version).isEmpty())
        .min(Long::compare);
  }

  private static Optional<Snapshot> findSnapshot(Supplier<Snapshot> loadSnapshot) {
    try {
      return Optional.of(loadSnapshot.get());
    } catch (VersionUnavailableException e) {
      return Optional.empty();
    }
  }

  /**
   * Adds and widens the columns of {@code earlier}. Returns empty if it then lacks one of {@code
   * current}.
   */
  private static Optional<TableVersion> adaptSchema(VersionedTable current, TableVersion earlier) {
    List<Field> fields = current.getTableVersion().getSchema().getFields();
    try {
      TableChange[] changes =
          SchemaEvolution.findChanges(earlier.getSchema(), SparkSchemas.toSparkSchema(fields));
      var adapted =
          (VersionedTable) ((VersionedTable) current.withVersion(earlier)).withChanges(changes);
      return Optional.of(adapted.getTableVersion())
          .filter(
              version ->
                  hasFields(
                      version.getSchema().getFields(), fields, earlier.getSchema().getFields()));
    } catch (IllegalArgumentException e) {
      // A column was replaced by one with another type.
      return Optional.empty();
    }
  }

  /**
   * Returns whether {@code adapted} has each of {@code expected}. The id of one that {@code stored}
   * lacks can differ.
   */
  private static boolean hasFields(List<Field> adapted, List<Field> expected, List<Field> stored) {
    return expected.stream()
        .allMatch(
            field -> adapted.stream().anyMatch(candidate -> isSameField(candidate, field, stored)));
  }

  private static boolean isSameField(Field adapted, Field expected, List<Field> stored) {
    Optional<Field> original =
        stored.stream()
            .filter(field -> field.id() == adapted.id() || field.id() == expected.id())
            .findFirst();
    return adapted.name().equals(expected.name())
        && adapted.nullable() == expected.nullable()
        && (original.isEmpty() || adapted.id() == expected.id())
        && SparkSchemas.toSparkType(adapted.type())
            .equals(SparkSchemas.toSparkType(expected.type()))
        && hasFields(
            adapted.type().getChildren(),
            expected.type().getChildren(),
            original.map(field -> field.type().getChildren()).orElse(List.of()));
  }
}
