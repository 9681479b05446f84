package io.tablelog.spark.write;

import static java.util.stream.Collectors.toSet;

import io.tablelog.spark.convert.Seqs;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.package$;
import org.apache.spark.sql.catalyst.plans.QueryPlan;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.ResolvedHint;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.plans.logical.View;

/**
 * Describes operators by the columns that they compute or examine, so that a fingerprint stays the
 * same when an input gains a column. Spark's analyzer lists all columns in the projections of
 * {@code withColumn}, views and joins.
 */
final class UsedColumns {
  private final Set<String> sourceColumnNames;
  private final Function<Expression, String> describeCanonical;

  UsedColumns(LogicalPlan plan, Function<Expression, String> describeCanonical) {
    this.sourceColumnNames =
        Seqs.stream(plan.collectLeaves())
            .flatMap(leaf -> Seqs.stream(leaf.output()))
            .map(Attribute::name)
            .collect(toSet());
    this.describeCanonical = describeCanonical;
  }

  static String getOperatorName(LogicalPlan node) {
    return node instanceof Join join ? join.joinType().sql() : node.nodeName();
  }

  /** Returns the empty string for an operator that only passes columns on. */
  String describeOperator(LogicalPlan node) {
    List<Attribute> input =
        Seqs.stream(node.children()).flatMap(child -> Seqs.stream(child.output())).toList();
    List<String> expressions =
        Seqs.stream(node.expressions())
            .filter(expression -> !(node instanceof Project && copiesColumn(expression)))
            .map(
                expression ->
                    describeExpression(
                        expression instanceof Alias alias ? alias.child() : expression, input))
            .toList();
    return expressions.isEmpty()
            && (node instanceof Project
                || node instanceof SubqueryAlias
                || node instanceof View
                || node instanceof ResolvedHint)
        ? ""
        : getOperatorName(node) + expressions;
  }

  private static boolean copiesColumn(Expression expression) {
    if (expression instanceof Alias alias) {
      return (alias.child() instanceof Cast cast ? cast.child() : alias.child())
              instanceof Attribute column
          && column.name().equals(alias.name())
          && column.dataType().equals(alias.dataType());
    }
    return expression instanceof Attribute;
  }

  private String describeExpression(Expression expression, List<Attribute> input) {
    List<Attribute> columns = input.stream().filter(expression.references()::contains).toList();
    return (expression instanceof Attribute
            ? ""
            : describeCanonical.apply(
                QueryPlan.normalizeExpressions(
                    expression, package$.MODULE$.AttributeSeq(Seqs.collect(columns.stream())))))
        + columns.stream().map(column -> describeColumn(column, input)).toList();
  }

  /** Returns the name of {@code column}, and its index among the input's columns of that name. */
  private String describeColumn(Attribute column, List<Attribute> input) {
    String name = getStableName(column);
    return name
        + "#"
        + input.stream()
            .filter(other -> getStableName(other).equals(name))
            .toList()
            .indexOf(column);
  }

  /** The name that Spark gives a computed column can contain a random seed. */
  private String getStableName(Attribute column) {
    return sourceColumnNames.contains(column.name()) ? column.name() : "";
  }
}
