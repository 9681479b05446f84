package io.tablelog.spark.statement;

import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.TableVersion;
import io.tablelog.spark.session.VersionedTable;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.SubExprUtils;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.ResolvedHint;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.plans.logical.View;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;

/**
 * A query that only filters and projects the rows of a statement's target.
 *
 * @param filter a condition on the columns of {@code relation} and on outer references
 * @param aliases the definition of each computed column, in the same terms
 */
record TargetScan(
    DataSourceV2Relation relation, Expression filter, Map<ExprId, Expression> aliases) {
  /** Returns empty if {@code plan} is any other query, or may read a hidden column. */
  static Optional<TargetScan> findScan(LogicalPlan plan, TableVersion target) {
    if (plan instanceof DataSourceV2Relation relation) {
      return isTarget(relation, target)
              && relation
                  .output()
                  .forall(column -> target.getSchema().findField(column.name()).isPresent())
          ? Optional.of(new TargetScan(relation, Literal.TrueLiteral(), Map.of()))
          : Optional.empty();
    }
    boolean isRowwise =
        plan instanceof Filter
            || plan instanceof Project
            || plan instanceof SubqueryAlias
            || plan instanceof View
            || plan instanceof ResolvedHint;
    return isRowwise && plan.expressions().forall(root -> isEvaluable(root, target))
        ? findScan(plan.children().head(), target).map(scan -> scan.addOperator(plan))
        : Optional.empty();
  }

  static boolean isTarget(LogicalPlan node, TableVersion target) {
    return node instanceof DataSourceV2Relation relation
        && relation.table() instanceof VersionedTable table
        && table.getTableVersion().readsHeadOf(target);
  }

  /** Returns whether the planner can evaluate {@code expression} repeatedly, with one result. */
  static boolean isEvaluable(Expression expression, TableVersion target) {
    return expression.deterministic()
        && !PrecomputedChange.needsQuery(expression, target.getSchema());
  }

  /** Rewrites an expression on the query's output as one on the columns of {@link #relation}. */
  Expression inlineAliases(Expression expression) {
    return Expressions.transformNodes(
        expression,
        node ->
            node instanceof Attribute column ? aliases.getOrDefault(column.exprId(), node) : node);
  }

  /** Returns the condition under which a target row passes the query and then {@code condition}. */
  Expression combineCondition(Expression condition) {
    return SubExprUtils.stripOuterReference(new And(filter, inlineAliases(condition)));
  }

  /**
   * Returns whether a condition can distinguish the target's columns from those of {@code plan}.
   */
  boolean isDisjointFrom(LogicalPlan plan) {
    return plan.output()
        .forall(
            column ->
                !relation.outputSet().contains(column) && !aliases.containsKey(column.exprId()));
  }

  private TargetScan addOperator(LogicalPlan operator) {
    if (operator instanceof Filter selection) {
      return new TargetScan(
          relation, new And(filter, inlineAliases(selection.condition())), aliases);
    }
    Map<ExprId, Expression> extended = new HashMap<>(aliases);
    for (Expression column : Seqs.stream(operator.expressions()).toList()) {
      if (column instanceof Alias alias) {
        extended.put(alias.exprId(), inlineAliases(alias.child()));
      }
    }
    return new TargetScan(relation, filter, extended);
  }
}
