package io.tablelog.spark.extension;

import io.tablelog.spark.session.VersionedTable;
import java.util.Optional;
import org.apache.spark.sql.catalyst.analysis.EliminateSubqueryAliases;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;

/** Resolves parts of a statement for rules that run before Spark's own resolution. */
final class Relations {
  private Relations() {}

  static LogicalPlan analyzePlan(LogicalPlan plan) {
    return SparkSession.active().sessionState().analyzer().execute(plan);
  }

  static Optional<DataSourceV2Relation> resolveTablelogRelation(LogicalPlan plan) {
    return EliminateSubqueryAliases.apply(analyzePlan(plan))
                instanceof DataSourceV2Relation relation
            && relation.table() instanceof VersionedTable
        ? Optional.of(relation)
        : Optional.empty();
  }
}
