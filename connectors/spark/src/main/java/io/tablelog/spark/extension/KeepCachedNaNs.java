package io.tablelog.spark.extension;

import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.VersionedTable;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.SparkStrategy;
import org.apache.spark.sql.execution.columnar.InMemoryRelation;
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.types.DoubleType;
import org.apache.spark.sql.types.FloatType;
import scala.PartialFunction;
import scala.collection.immutable.Seq;

/**
 * Scans the cached rows of a Tablelog table without pruning by floating-point columns. Spark skips
 * a cached batch by bounds that ignore NaN. The filter above the scan still has every condition.
 */
final class KeepCachedNaNs extends SparkStrategy {
  @Override
  public Seq<SparkPlan> apply(LogicalPlan plan) {
    if (!scansCachedTable(plan)) {
      return Seqs.of();
    }
    return Seqs.collect(
        Seqs.stream(SparkSession.active().sessionState().planner().InMemoryScans().apply(plan))
            .map(
                root ->
                    root.transformUp(PartialFunction.fromFunction(KeepCachedNaNs::limitPruning))));
  }

  private static boolean scansCachedTable(LogicalPlan plan) {
    if (plan instanceof Project || plan instanceof Filter) {
      return scansCachedTable(plan.children().head());
    }
    return plan instanceof InMemoryRelation cached
        && cached
            .cacheBuilder()
            .logicalPlan()
            .exists(
                node ->
                    node instanceof DataSourceV2Relation relation
                        && relation.table() instanceof VersionedTable);
  }

  private static SparkPlan limitPruning(SparkPlan node) {
    return node instanceof InMemoryTableScanExec scan
        ? new InMemoryTableScanExec(
            scan.attributes(),
            Seqs.collect(
                Seqs.stream(scan.predicates()).filter(condition -> !readsFloatingPoint(condition))),
            scan.relation())
        : node;
  }

  private static boolean readsFloatingPoint(Expression condition) {
    return condition
        .references()
        .exists(
            column ->
                column.dataType() instanceof DoubleType || column.dataType() instanceof FloatType);
  }
}
