package io.tablelog.spark.write;

import static io.tablelog.spark.session.Interrupts.callInterruptibly;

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
        .map(MicroBatch::of)
        .filter(MicroBatch::replayed)
        .map(
            batch ->
                plan.transformUpWithSubqueries(
                    PartialFunction.fromFunction(node -> pinRelation(node, batch))))
        .orElse(plan);
  }

  private static LogicalPlan pinRelation(LogicalPlan node, MicroBatch batch) {
    TableVersion head = VersionedTable.findHeadVersion(node).orElse(null);
    if (head == null) {
      return node;
    }
    var relation = (DataSourceV2Relation) node;
    return callInterruptibly(() -> findSnapshotBeforeCommit(head, batch))
        .flatMap(
            snapshot -> adaptSchema((VersionedTable) relation.table(), head.travelTo(snapshot)))
        .map(
            version -> {
              LogicalPlan alias = VersionedTable.pinRelation(relation, version);
              // Only the micro-batch's own commits have changed rows between the two versions.
              alias.children().head().setTagValue(ReadSet.VALIDATED_VERSION, head);
              return alias;
            })
        .orElse(node);
  }

  /**
   * Returns the version before the first commit with which {@code batch} changed rows, if it is
   * retained. Returns empty if other work has changed rows since, which a remaining write would
   * overwrite with values from that version.
   */
  private static Optional<Snapshot> findSnapshotBeforeCommit(TableVersion head, MicroBatch batch) {
    if (!batch.mayPrecedeCommit(head.snapshot().getTimestamp())) {
      return Optional.empty();
    }
    Table table = head.table();
    long firstOwnVersion = 0;
    for (HistoryEntry entry :
        table.readHistory(findStartVersion(head, batch), head.snapshot().getVersion())) {
      if (entry.kind() == HistoryEntry.Kind.COMPACTION
          || entry.added().fileCount() + entry.removed().fileCount() == 0) {
        continue;
      }
      boolean isOwnCommit = entry.batch().sourceId().equals(batch.getSourceId());
      if (firstOwnVersion > 0 && !isOwnCommit) {
        return Optional.empty();
      } else if (firstOwnVersion == 0
          && isOwnCommit
          && table.findUndoingRestore(entry.version()).isEmpty()) {
        firstOwnVersion = entry.version();
      }
    }
    return firstOwnVersion == 0
        ? Optional.empty()
        : Optional.of(table.getSnapshotAt(firstOwnVersion - 1));
  }

  private static long findStartVersion(TableVersion head, MicroBatch batch) {
    try {
      return head.table().getSnapshotAt(batch.getEarliestCommitTime()).getVersion();
    } catch (VersionUnavailableException e) {
      return Math.max(head.snapshot().getOldestRetainedVersion(), head.snapshot().getIncarnation());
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
