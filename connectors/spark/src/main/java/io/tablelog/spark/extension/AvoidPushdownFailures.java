package io.tablelog.spark.extension;

import io.tablelog.spark.session.VersionedTable;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.KnownNullable;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Strategy$;
import scala.PartialFunction;
import scala.util.Try;

/** Keeps the conditions on which Spark's pushdown throws out of it. They are evaluated on rows. */
final class AvoidPushdownFailures extends Rule<LogicalPlan> {
  @Override
  public LogicalPlan apply(LogicalPlan plan) {

    return plan.exists(
            node ->
                node instanceof DataSourceV2Relation relation
                    && relation.table() instanceof VersionedTable)
        ? protectFilters(plan)
        : plan;
  }

  private static LogicalPlan protectFilters(LogicalPlan plan) {
    return plan.transformDown(
        PartialFunction.fromFunction(
            node ->
                node instanceof Filter
                    ? (LogicalPlan) node.mapExpressions(AvoidPushdownFailures::protectConjuncts)
                    : node));
  }

  /**
   * Spark cannot translate AND or OR with a null operand, and cannot print a translated null of
   * type binary. It does not look inside {@link KnownNullable}, which evaluates to its child.
   */
  private static Expression protectConjuncts(Expression condition) {
    if (condition instanceof And) {
      return condition.mapChildren(AvoidPushdownFailures::protectConjuncts);
    }
    return Try.apply(() -> DataSourceV2Strategy$.MODULE$.translateFilterV2(condition).toString())
            .isSuccess()
        ? condition
        : new KnownNullable(condition);
  }
}
