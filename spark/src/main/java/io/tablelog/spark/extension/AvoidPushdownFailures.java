package io.tablelog.spark.extension;

import io.tablelog.spark.read.FileTaskTable;
import io.tablelog.spark.session.VersionedTable;
import io.tablelog.spark.write.CopyOnWriteOperation;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.KnownNullable;
import org.apache.spark.sql.catalyst.expressions.MetadataAttribute;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceData;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.connector.write.RowLevelOperation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Strategy$;
import scala.Option;
import scala.PartialFunction;
import scala.util.Try;

/** Keeps the conditions on which Spark's pushdown throws out of it. They are evaluated on rows. */
final class AvoidPushdownFailures extends Rule<LogicalPlan> {
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    if (plan instanceof ReplaceData statement
        && statement.operation() instanceof CopyOnWriteOperation) {
      return protectFilters(dropUnresolvableGroupFilter(statement));
    }
    return plan.exists(
            node ->
                node instanceof DataSourceV2Relation relation
                    && (relation.table() instanceof VersionedTable
                        || relation.table() instanceof FileTaskTable))
        ? protectFilters(plan)
        : plan;
  }

  /**
   * Spark plans an UPDATE with a subquery as a union, and maps only data columns to its second
   * branch.
   */
  private static ReplaceData dropUnresolvableGroupFilter(ReplaceData statement) {
    Expression condition = statement.condition();
    return statement.operation().command() == RowLevelOperation.Command.UPDATE
            && SubqueryExpression.hasSubquery(condition)
            && !condition
                .references()
                .subsetOf(
                    ((LogicalPlan) statement.table())
                        .outputSet()
                        .filter(column -> !MetadataAttribute.isValid(column.metadata())))
        ? statement.copy(
            statement.table(),
            condition,
            statement.query(),
            statement.originalTable(),
            statement.projections(),
            Option.empty(),
            statement.write())
        : statement;
  }

  private static LogicalPlan protectFilters(LogicalPlan plan) {
    return plan.transformDown(
        PartialFunction.fromFunction(
            node ->
                node instanceof Filter || node instanceof ReplaceData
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
