package io.tablelog.spark.extension;

import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.CachedTables;
import io.tablelog.spark.session.Identifiers;
import io.tablelog.spark.session.WarehouseCatalog;
import io.tablelog.spark.write.CreationWrite;
import io.tablelog.spark.write.RetryableWrite;
import io.tablelog.spark.write.WriteStatements;
import java.util.Optional;
import org.apache.spark.sql.catalyst.analysis.ResolvedIdentifier;
import org.apache.spark.sql.catalyst.plans.logical.CreateTableAsSelect;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.V2CreateTablePlan;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.SparkStrategy;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Plans the rerun of a committed write without its query, which could be slow or could now fail.
 */
final class SkipCommittedWrites extends SparkStrategy {
  @Override
  public Seq<SparkPlan> apply(LogicalPlan plan) {
    LogicalPlan target =
        plan instanceof V2CreateTablePlan create
            ? create.name()
            : WriteStatements.findTarget(plan).orElse(plan);
    return Seqs.collect(
        planRerun(plan).stream()
            .map(action -> SkippedObservations.addCompletion(action, plan))
            .map(action -> new DriverActionExec("CommittedWrite", addRefresh(action, target))));
  }

  /**
   * Another process may have made the original commit, so the cache of {@code target} can lack it.
   */
  static Runnable addRefresh(Runnable action, LogicalPlan target) {
    return () -> {
      action.run();
      if (target instanceof ResolvedIdentifier name) {
        CachedTables.refreshTable(name.catalog().name(), name.identifier());
      } else if (target instanceof DataSourceV2Relation relation
          && relation.catalog().isDefined()) {
        CachedTables.refreshTable(relation.catalog().get().name(), relation.identifier().get());
      }
    };
  }

  private static Optional<Runnable> planRerun(LogicalPlan plan) {
    if (plan instanceof CommittedStatement statement) {
      return Optional.of(statement.getAction());
    } else if (plan instanceof CreateTableAsSelect create
        && !create.ignoreIfExists()
        && create.name() instanceof ResolvedIdentifier name
        && name.catalog() instanceof WarehouseCatalog catalog
        && ((TableCatalog) catalog).tableExists(name.identifier())) {
      // Spark would fail before it builds the write.
      return CreationWrite.planRerun(
          catalog.getWarehouse(),
          Identifiers.toName(name.identifier()),
          CollectionConverters.asJava(create.writeOptions()),
          "append");
    }
    return WriteStatements.findWrite(plan).orElse(null) instanceof RetryableWrite write
        ? write.planRerun()
        : Optional.empty();
  }
}
