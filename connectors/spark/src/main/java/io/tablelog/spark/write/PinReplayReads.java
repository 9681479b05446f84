package io.tablelog.spark.write;

import static io.tablelog.spark.session.Interrupts.callInterruptibly;

import io.tablelog.client.CommittedBatch;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.schema.Field;
import io.tablelog.spark.convert.SparkSchemas;
import io.tablelog.spark.read.ReadSet;
import io.tablelog.spark.session.StreamingQueries;
import io.tablelog.spark.session.TableVersion;
import io.tablelog.spark.session.VersionedTable;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.connector.catalog.TableChange;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.streaming.sources.ForeachBatchSink;
import org.apache.spark.sql.execution.streaming.sources.WriteToMicroBatchDataSourceV1;
import scala.PartialFunction;

/**
 * Makes a replayed micro-batch of foreachBatch read each static table as it was before that
 * micro-batch changed it. Otherwise the function's uncommitted writes would get other rows than its
 * committed ones, such as none after an anti-join. The first commit validated the original reads,
 * so they have the same result in the preceding version.
 */
public final class PinReplayReads extends Rule<LogicalPlan> {
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    if (!(plan instanceof WriteToMicroBatchDataSourceV1 write
        && write.sink() instanceof ForeachBatchSink
        && write.batchId().isDefined())) {
      return plan;
    }
    return StreamingQueries.findCurrentQuery()
        .filter(
            query ->
                MicroBatch.of(query).replayed() && !ReplayChecks.of(query).acceptsInexactReplay())
        .map(
            query ->
                plan.transformUpWithSubqueries(
                    PartialFunction.fromFunction(
                        node -> pinRelation(node, MicroBatch.of(query), ReplayChecks.of(query)))))
        .orElse(plan);
  }

  private static LogicalPlan pinRelation(LogicalPlan node, MicroBatch batch, ReplayChecks checks) {
    TableVersion head = VersionedTable.findHeadVersion(node).orElse(null);
    if (head == null) {
      return node;
    }
    String tableName = head.table().getName();
    Long ownVersion =
        callInterruptibly(() -> findFirstOwnVersion(head, batch, checks)).orElse(null);
    if (ownVersion == null) {
      checks.recordHeadRead(tableName);
      return node;
    }
    var relation = (DataSourceV2Relation) node;
    TableVersion earlier =
        callInterruptibly(() -> findSnapshot(() -> head.table().getSnapshotAt(ownVersion - 1)))
            .flatMap(
                snapshot -> adaptSchema((VersionedTable) relation.table(), head.travelTo(snapshot)))
            .orElse(null);
    if (earlier == null) {
      checks.refuseReplay(
          "the stream reads table %s, and the version before its own commit in version %s has expired, was replaced, or has other columns"
              .formatted(tableName, ownVersion));
      return node;
    }
    LogicalPlan alias = VersionedTable.pinRelation(relation, earlier);
    // ReplayChecks refuses a write to this table if another job has changed it before the head.
    alias.children().head().setTagValue(ReadSet.VALIDATED_VERSION, head);
    return alias;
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
        findSnapshot(() -> table.getSnapshotAt(batch.getEarliestCommitTime()));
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
          && entry.kind() != HistoryEntry.Kind.COMPACTION
          && entry.added().fileCount() + entry.removed().fileCount() > 0) {
        checks.recordUnreadVersion(table.getName(), entry.version());
      }
    }
    return ownVersion;
  }

  /** A group may hold both a batch of the micro-batch and those of other jobs. */
  private static Set<String> listSourceIds(HistoryEntry entry) {
    return entry.members().isEmpty()
        ? Set.of(entry.batch().sourceId())
        : entry.members().stream()
            .map(member -> member.batch().sourceId())
            .collect(Collectors.toSet());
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
    TableChange[] changes =
        SchemaEvolution.findChanges(earlier.getSchema(), SparkSchemas.toSparkSchema(fields));
    try {
      var adapted =
          (VersionedTable) ((VersionedTable) current.withVersion(earlier)).withChanges(changes);
      return Optional.of(adapted.getTableVersion())
          .filter(
              version ->
                  hasFields(
                      version.getSchema().getFields(), fields, earlier.getSchema().getFields()));
    } catch (IllegalArgumentException e) {
      // A column was replaced by one with another nested type.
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
