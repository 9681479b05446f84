package io.tablelog.spark.write;

import io.tablelog.spark.read.MaterializedQuery;
import io.tablelog.spark.session.VersionedTable;
import java.util.Set;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.expressions.UserDefinedExpression;
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateFunction;
import org.apache.spark.sql.catalyst.expressions.aggregate.Average;
import org.apache.spark.sql.catalyst.expressions.aggregate.Count;
import org.apache.spark.sql.catalyst.expressions.aggregate.Max;
import org.apache.spark.sql.catalyst.expressions.aggregate.Min;
import org.apache.spark.sql.catalyst.expressions.aggregate.Sum;
import org.apache.spark.sql.catalyst.plans.logical.Aggregate;
import org.apache.spark.sql.catalyst.plans.logical.Distinct;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.Generate;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OneRowRelation;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.Range;
import org.apache.spark.sql.catalyst.plans.logical.ResolvedHint;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.catalyst.plans.logical.View;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.types.DataTypes;

/**
 * Decides whether two evaluations of a query must return the same rows. Spark's own test, {@code
 * deterministic}, also holds for LIMIT, for ties in a window, and for a table that changes.
 */
public final class RepeatableQueries {
  private static final Set<Class<?>> OPERATORS =
      Set.of(
          Aggregate.class,
          Distinct.class,
          Filter.class,
          Generate.class,
          Join.class,
          LocalRelation.class,
          OneRowRelation.class,
          Project.class,
          Range.class,
          ResolvedHint.class,
          SubqueryAlias.class,
          Union.class,
          View.class);

  private RepeatableQueries() {}

  /** Returns true only if the analyzed {@code plan} is known to be repeatable. */
  public static boolean isRepeatable(LogicalPlan plan) {
    return !plan.exists(
        node ->
            !isRepeatableOperator(node)
                || node.expressions()
                    .exists(
                        root -> root.exists(expression -> !isRepeatableExpression(expression))));
  }

  static boolean hasOnlyRepeatableSubqueries(Expression condition) {
    return !condition.exists(
        node -> node instanceof SubqueryExpression subquery && !isRepeatable(subquery.plan()));
  }

  private static boolean isRepeatableOperator(LogicalPlan node) {
    return node instanceof DataSourceV2Relation relation
        ? relation.table() instanceof VersionedTable
            || relation.table() instanceof MaterializedQuery
        : OPERATORS.contains(node.getClass());
  }

  private static boolean isRepeatableExpression(Expression expression) {
    if (expression instanceof SubqueryExpression subquery) {
      return isRepeatable(subquery.plan());
    } else if (expression instanceof Sum || expression instanceof Average) {
      // Floating-point addition depends on the order of the rows.
      return !expression.dataType().equals(DataTypes.DoubleType);
    } else if (expression instanceof AggregateFunction) {
      return expression instanceof Count || expression instanceof Min || expression instanceof Max;
    }
    // A user's function counts as deterministic unless its author said otherwise.
    return expression.deterministic() && !(expression instanceof UserDefinedExpression);
  }
}
