package io.tablelog.spark.statement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.engine.Clause;
import io.tablelog.spark.engine.RowChange;
import io.tablelog.spark.read.ReadSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BinaryComparison;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.Exists;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.InSubquery;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.Not;
import org.apache.spark.sql.catalyst.expressions.RowOrdering;
import org.apache.spark.sql.catalyst.expressions.ScalarSubquery;
import org.apache.spark.sql.catalyst.expressions.SubExprUtils;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.plans.logical.Distinct;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.Limit;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OneRowRelation;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DoubleType;
import org.apache.spark.sql.types.FloatType;

/**
 * Removes the common forms of subqueries from a row change, so that the planner can still catch up
 * with concurrent commits row by row.
 */
final class Subqueries {
  private Subqueries() {}

  /** A query, and the condition under which one of its rows matches a target row. */
  private record SemiJoin(LogicalPlan rows, Expression condition) {}

  /** Runs each uncorrelated scalar or EXISTS subquery, and substitutes its result. */
  static RowChange substituteConstants(RowChange change, ReadSet reads) {
    return change.mapExpressions(
        root ->
            Expressions.transformNodes(
                root, node -> isConstantSubquery(node) ? evaluateSubquery(node, reads) : node));
  }

  private static boolean isConstantSubquery(Expression node) {
    return (node instanceof ScalarSubquery || node instanceof Exists)
        && !((SubqueryExpression) node).isCorrelated();
  }

  static Literal evaluateSubquery(Expression subquery, ReadSet reads) {
    LogicalPlan query =
        Expressions.projectColumns(
            new OneRowRelation(), Stream.of(Expressions.createAlias(subquery)));
    InternalRow row = reads.planQuery(query).executedPlan().executeCollect()[0];
    return new Literal(row.get(0, subquery.dataType()), subquery.dataType());
  }

  /**
   * Returns a merge for an UPDATE or DELETE that has IN, EXISTS or NOT EXISTS among its conjuncts.
   * The subquery becomes the source.
   */
  static Optional<RowChange> convertToMerge(RowChange change) {
    if (change.source().isPresent()) {
      return Optional.empty();
    }
    Clause clause = change.notMatchedBySource().get(0);
    Map<Boolean, List<Expression>> conjuncts =
        Expressions.splitConjuncts(clause.condition()).stream()
            .collect(Collectors.partitioningBy(SubqueryExpression::hasSubquery));
    Expression subquery =
        Expressions.combineConjuncts(requireNonNull(conjuncts.get(true)).stream());
    Expression filter = Expressions.combineConjuncts(requireNonNull(conjuncts.get(false)).stream());
    List<Clause> clauses = List.of(clause.withCondition(filter));
    boolean negated = subquery instanceof Not not && not.child() instanceof Exists;
    return findSemiJoin(negated ? subquery.children().head() : subquery)
        .filter(join -> join.rows.outputSet().intersect(change.target().outputSet()).isEmpty())
        .map(
            join ->
                new RowChange(
                    change.target(),
                    Optional.of(selectDistinctKeys(join)),
                    new And(filter, join.condition),
                    negated ? List.of() : clauses,
                    List.of(),
                    negated ? clauses : List.of(),
                    false));
  }

  private static Optional<SemiJoin> findSemiJoin(Expression predicate) {
    if (predicate instanceof InSubquery in && !in.query().isCorrelated()) {
      LogicalPlan rows = in.query().plan();
      return Optional.of(
          new SemiJoin(
              rows,
              Expressions.combineConjuncts(
                  Streams.zip(
                      Seqs.stream(in.values()), Seqs.stream(rows.output()), EqualTo::new))));
    }
    if (predicate instanceof Exists exists
        && exists.plan() instanceof Project project
        && project.child() instanceof Filter filter
        && !SubExprUtils.hasOuterReferences(filter.child())) {
      List<Expression> conjuncts = Expressions.splitConjuncts(filter.condition());
      Expression correlated =
          Expressions.combineConjuncts(conjuncts.stream().filter(SubExprUtils::containsOuter));
      Expression uncorrelated =
          Expressions.combineConjuncts(
              conjuncts.stream().filter(conjunct -> !SubExprUtils.containsOuter(conjunct)));
      return Optional.of(
          new SemiJoin(
              new Filter(uncorrelated, filter.child()),
              SubExprUtils.stripOuterReference(correlated)));
    }
    return Optional.empty();
  }

  /** The planner compares a target row with every source row that has its key. */
  private static LogicalPlan selectDistinctKeys(SemiJoin join) {
    List<Attribute> keys = Expressions.listReadColumns(join.rows, Stream.of(join.condition));
    LogicalPlan rows = Expressions.projectColumns(join.rows, keys.stream());
    if (keys.isEmpty()) {
      return (LogicalPlan) Limit.apply(new Literal(1, DataTypes.IntegerType), rows);
    }
    return keys.stream().allMatch(key -> allowsDistinct(key, join.condition))
        ? new Distinct(rows)
        : rows;
  }

  /**
   * Returns whether {@code condition} has one result for all values of {@code key} that DISTINCT
   * merges. A function can distinguish 0.0 from -0.0, and strings that are equal in a collation.
   */
  private static boolean allowsDistinct(Attribute key, Expression condition) {
    DataType type = key.dataType();
    boolean isOnlyCompared =
        !condition.exists(
            node ->
                !(node instanceof BinaryComparison) && node.children().exists(key::semanticEquals));
    return RowOrdering.isOrderable(type) && (mergesOnlyIdenticalValues(type) || isOnlyCompared);
  }

  static boolean mergesOnlyIdenticalValues(DataType type) {
    return UnsafeRowUtils.isBinaryStable(type)
        && !type.existsRecursively(
            member -> member instanceof FloatType || member instanceof DoubleType);
  }
}
