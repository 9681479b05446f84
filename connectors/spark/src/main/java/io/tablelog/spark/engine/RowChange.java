package io.tablelog.spark.engine;

import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.RowCondition;
import io.tablelog.spark.convert.Seqs;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.Or;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;

/**
 * An analyzed MERGE. An UPDATE or a DELETE has no source, and one NOT MATCHED BY SOURCE clause.
 *
 * @param target a relation whose output is the table's columns, followed by any hidden ones
 * @param checksCardinality whether it is an error if several source rows match one target row
 */
public record RowChange(
    LogicalPlan target,
    Optional<LogicalPlan> source,
    Expression joinCondition,
    List<Clause> matched,
    List<Clause> notMatched,
    List<Clause> notMatchedBySource,
    boolean checksCardinality) {

  /** Returns an UPDATE or a DELETE. */
  public static RowChange ofClause(LogicalPlan target, Clause clause) {
    return new RowChange(
        target,
        Optional.empty(),
        Literal.FalseLiteral(),
        List.of(),
        List.of(),
        List.of(clause),
        false);
  }

  /**
   * Returns a merge that changes nothing, and keeps all source rows so that their matches count.
   */
  public static RowChange ofJoin(LogicalPlan target, LogicalPlan source, Expression condition) {
    return ofInsertion(
        target, source, condition, List.of(new Clause(Literal.FalseLiteral(), List.of())));
  }

  /** Returns a merge that only inserts. */
  public static RowChange ofInsertion(
      LogicalPlan target, LogicalPlan source, Expression condition, List<Clause> clauses) {
    return new RowChange(
        target, Optional.of(source), condition, List.of(), clauses, List.of(), false);
  }

  /** Returns a DELETE. */
  public static RowChange ofDeletion(RowCondition condition) {
    LogicalPlan target = Expressions.createRelation(condition.schema());
    return ofClause(
        target,
        new Clause(condition.applyToColumns(Seqs.stream(target.output()).toList()), List.of()));
  }

  public Stream<Expression> listExpressions() {
    return Stream.concat(
        listTargetRowExpressions(), notMatched.stream().flatMap(Clause::listExpressions));
  }

  /** Returns the expressions that are evaluated on rows of the target. */
  Stream<Expression> listTargetRowExpressions() {
    return Stream.concat(
        Stream.of(joinCondition),
        Stream.concat(matched.stream(), notMatchedBySource.stream())
            .flatMap(Clause::listExpressions));
  }

  /** Returns the condition under which a target row changes if no source row matches it. */
  Expression getSelection() {
    return notMatchedBySource.stream()
        .map(Clause::condition)
        .reduce(Or::new)
        .orElse(Literal.FalseLiteral());
  }

  public RowChange withSource(LogicalPlan plan) {
    return new RowChange(
        target,
        Optional.of(plan),
        joinCondition,
        matched,
        notMatched,
        notMatchedBySource,
        checksCardinality);
  }

  public RowChange mapExpressions(UnaryOperator<Expression> function) {
    return new RowChange(
        target,
        source,
        function.apply(joinCondition),
        Clause.mapExpressions(matched, function),
        Clause.mapExpressions(notMatched, function),
        Clause.mapExpressions(notMatchedBySource, function),
        checksCardinality);
  }
}
