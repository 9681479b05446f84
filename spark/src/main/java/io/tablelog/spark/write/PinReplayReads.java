package io.tablelog.spark.write;

import static io.tablelog.spark.session.Interrupts.callInterruptibly;

import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.schema.Field;
import io.tablelog.spark.convert.SparkSchemas;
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
    // A read with time travel is not validated, as the micro-batch's reads are not after its first
    // commit.
    return callInterruptibly(() -> findSnapshotBeforeCommit(head, batch))
        .flatMap(
            snapshot -> adaptSchema((VersionedTable) relation.table(), head.travelTo(snapshot)))
        .map(version -> VersionedTable.pinRelation(relation, version))
        .orElse(node);
  }

  /**
   * Returns the version before the first commit with which {@code batch} changed rows, if it is
   * retained.
   */
  private static Optional<Snapshot> findSnapshotBeforeCommit(TableVersion head, MicroBatch batch) {
    if (!batch.mayPrecedeCommit(head.snapshot().getTimestamp())) {
      return Optional.empty();
    }
    Table table = head.table();
    for (HistoryEntry entry :
        table.readHistory(findStartVersion(head, batch), head.snapshot().getVersion())) {
      if (entry.batch().sourceId().equals(batch.getSourceId())
          && entry.added().fileCount() + entry.removed().fileCount() > 0
          && table.findUndoingRestore(entry.version()).isEmpty()) {
        return Optional.of(table.getSnapshotAt(entry.version() - 1));
      }
    }
    return Optional.empty();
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
          .filter(version -> version.getSchema().getFields().containsAll(fields));
    } catch (IllegalArgumentException e) {
      // A column was replaced by one with another nested type.
      return Optional.empty();
    }
  }
}
