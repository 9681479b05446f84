package io.tablelog.spark.statement;

import com.google.common.collect.ImmutableMap;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.planner.engine.Extremum;
import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.RowCondition;
import io.tablelog.spark.convert.SparkValues;
import io.tablelog.spark.engine.ExpressionOptimizer;
import io.tablelog.spark.read.ReadSet;
import io.tablelog.spark.session.TableVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.EqualNullSafe;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.RowOrdering;
import org.apache.spark.sql.catalyst.expressions.RuntimeReplaceable;
import org.apache.spark.sql.catalyst.expressions.ScalarSubquery;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression;
import org.apache.spark.sql.catalyst.expressions.aggregate.Max;
import org.apache.spark.sql.catalyst.expressions.aggregate.Min;
import org.apache.spark.sql.catalyst.plans.logical.Aggregate;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;

/** Recognizes scalar subqueries for the maximum or minimum of a column of a statement's target. */
final class ExtremumSubqueries {
  private final TableVersion target;
  private final Map<Attribute, Extremum> extrema = new LinkedHashMap<>();
  private final Map<Expression, Expression> initialValues = new HashMap<>();
  private final Map<Expression, Optional<Expression>> convertedSubqueries = new HashMap<>();
  private final List<Expression> assumptions = new ArrayList<>();

  /**
   * An expression whose only inputs are such subqueries.
   *
   * @param current has a column of {@link #getExtrema} for each
   * @param initial has their values on the read version
   */
  record Threshold(Expression current, Expression initial) {}

  ExtremumSubqueries(TableVersion target) {
    this.target = target;
  }

  ImmutableMap<Attribute, Extremum> getExtrema() {
    return ImmutableMap.copyOf(extrema);
  }

  /** Returns the conditions under which the results of {@link #substituteValues} stay correct. */
  List<Expression> getAssumptions() {
    return assumptions;
  }

  /** Replaces the largest thresholds in {@code expression} with their initial values. */
  Expression substituteValues(Expression expression) {
    if (!SubqueryExpression.hasSubquery(expression)) {
      return expression;
    }
    Optional<Threshold> threshold =
        findThreshold(expression)
            .filter(value -> Subqueries.mergesOnlyIdenticalValues(value.initial.dataType()));
    threshold.ifPresent(value -> assumptions.add(new EqualNullSafe(value.current, value.initial)));
    return threshold
        .map(Threshold::initial)
        .orElseGet(() -> expression.mapChildren(this::substituteValues));
  }

  Optional<Threshold> findThreshold(Expression expression) {
    if (!expression.references().isEmpty()) {
      return Optional.empty();
    }
    Expression current =
        Expressions.transformNodes(
            expression,
            node ->
                node instanceof ScalarSubquery subquery
                    ? convertedSubqueries
                        .computeIfAbsent(node, unused -> convertSubquery(subquery, subquery.plan()))
                        .orElse(node)
                    : node);
    Expression initial =
        expandFunctions(
            Expressions.transformNodes(current, node -> initialValues.getOrDefault(node, node)));
    return !current.references().isEmpty()
            && initial.foldable()
            && RowOrdering.isOrderable(initial.dataType())
            && TargetScan.isEvaluable(current, target)
        ? Optional.of(new Threshold(current, initial))
        : Optional.empty();
  }

  /** Functions such as nvl and the subtraction of an interval are foldable only when expanded. */
  private static Expression expandFunctions(Expression node) {
    return node instanceof RuntimeReplaceable call
        ? expandFunctions(call.replacement())
        : node.mapChildren(ExtremumSubqueries::expandFunctions);
  }

  private Optional<Expression> convertSubquery(ScalarSubquery subquery, LogicalPlan plan) {
    if (plan instanceof SubqueryAlias
        || (plan instanceof Project project && project.projectList().head() instanceof Attribute)) {
      return plan.children().head().output().size() == 1
          ? convertSubquery(subquery, plan.children().head())
          : Optional.empty();
    }
    if (!(plan instanceof Aggregate aggregate
        && aggregate.groupingExpressions().isEmpty()
        && aggregate.aggregateExpressions().head() instanceof Alias result)) {
      return Optional.empty();
    }
    return TargetScan.findScan(aggregate.child(), target)
        .map(
            scan ->
                Expressions.transformNodes(
                    result.child(),
                    node ->
                        node instanceof AggregateExpression call
                            ? convertCall(
                                    call,
                                    scan,
                                    subquery.withNewPlan(
                                        aggregate.mapExpressions(
                                            unused -> Expressions.createAlias(call))))
                                .orElse(node)
                            : node))
        .filter(value -> !value.exists(AggregateExpression.class::isInstance));
  }

  /** Runs {@code query}, which evaluates {@code call}, and returns the column for its result. */
  private Optional<Expression> convertCall(
      AggregateExpression call, TargetScan scan, Expression query) {
    Expression function = call.aggregateFunction();
    if (!((function instanceof Max || function instanceof Min) && call.filter().isEmpty())) {
      return Optional.empty();
    }
    // A view casts each column to its own type, which the optimizer undoes.
    Expression argument = scan.inlineAliases(function.children().head());
    UnaryOperator<Expression> optimizer =
        ExpressionOptimizer.createOptimizer(Stream.of(argument, scan.filter()));
    if (!(optimizer.apply(argument) instanceof Attribute column)) {
      return Optional.empty();
    }
    Schema schema = target.getSchema();
    Field field = schema.getField(column.name());
    // Spark's maximum distinguishes -0.0 from 0.0, and a Value does not.
    return new RowCondition(schema, optimizer.apply(scan.filter()))
        .convertExactly(schema)
        .filter(unused -> !field.type().isNested() && !field.type().isFloatingPoint())
        .map(
            predicate -> {
              Literal value = Subqueries.evaluateSubquery(query, ReadSet.createEmpty(target));
              Attribute parameter = Expressions.createParameter(value.dataType());
              extrema.put(
                  parameter,
                  new Extremum(
                      field,
                      function instanceof Max,
                      predicate,
                      Optional.ofNullable(SparkValues.fromInternal(field.type(), value.value()))));
              initialValues.put(parameter, value);
              return parameter;
            });
  }
}
