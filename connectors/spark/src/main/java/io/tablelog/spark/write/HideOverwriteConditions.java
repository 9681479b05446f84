package io.tablelog.spark.write;

import io.tablelog.spark.session.VersionedTable;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.IsNull;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OverwriteByExpression;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.catalyst.plans.logical.WithCTE;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;
import org.apache.spark.sql.catalyst.types.DataTypeUtils;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.types.DataTypes;

/**
 * Spark fails an overwrite whose condition it cannot translate to a source predicate. The write
 * evaluates the condition itself, so this rule gives Spark a placeholder that carries it as a tag.
 */
public final class HideOverwriteConditions extends Rule<LogicalPlan> {
  private static final TreeNodeTag<Expression> CONDITION = new TreeNodeTag<>("tablelog condition");

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    if (plan instanceof Union || plan instanceof WithCTE) {
      return plan.mapChildren(this::apply);
    }
    return plan instanceof OverwriteByExpression overwrite
            && overwrite.table() instanceof DataSourceV2Relation relation
            && relation.table() instanceof VersionedTable
            && !overwrite.deleteExpr().equals(Literal.TrueLiteral())
        ? (LogicalPlan) plan.mapExpressions(unused -> createPlaceholder(getCondition(overwrite)))
        : plan;
  }

  /** Returns the condition of {@code overwrite}, whether or not this rule has run. */
  static Expression getCondition(OverwriteByExpression overwrite) {
    return overwrite.deleteExpr().getTagValue(CONDITION).getOrElse(overwrite::deleteExpr);
  }

  /** The placeholder names no column of the table, so that a write fails if the tag is lost. */
  private static Expression createPlaceholder(Expression condition) {
    Expression placeholder =
        new IsNull(
            DataTypeUtils.toAttribute(
                DataTypes.createStructField("__tablelog_condition", DataTypes.IntegerType, true)));
    placeholder.setTagValue(CONDITION, condition);
    return placeholder;
  }
}
