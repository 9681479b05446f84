package io.tablelog.spark.engine;

import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.planner.engine.Action;
import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.InternalRows;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.ExpressionWithRandomSeed;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.expressions.Nondeterministic;
import scala.runtime.BoxedUnit;

/**
 * Applies the first clause whose condition holds. Most values are plain columns, which it copies
 * directly. It interprets the others, because generating code for all columns takes longer than a
 * small statement. Not thread-safe.
 */
final class ClauseEvaluator {
  private final List<Clause> clauses;
  private final GenericInternalRow computedValue = new GenericInternalRow(1);

  ClauseEvaluator(List<Clause> boundClauses) {
    this.clauses = Clause.mapExpressions(boundClauses, ClauseEvaluator::initializeExpression);
  }

  /** With the analyzer's seed, every evaluator would return the same sequence from uuid(). */
  private static Expression initializeExpression(Expression expression) {
    if (expression.deterministic()) {
      return expression;
    }
    Expression reseeded =
        Expressions.transformNodes(
            expression,
            node ->
                node instanceof ExpressionWithRandomSeed random
                    ? random.withNewSeed(ThreadLocalRandom.current().nextLong())
                    : node);
    reseeded.foreach(
        node -> {
          if (node instanceof Nondeterministic stateful) {
            stateful.initialize(0);
          }
          return BoxedUnit.UNIT;
        });
    return reseeded;
  }

  /** Returns {@link Action#UPDATE} if it has appended a clause's values to {@code output}. */
  Action evaluateClauses(InternalRow input, RowBatch output) {
    for (Clause clause : clauses) {
      if (Boolean.TRUE.equals(clause.condition().eval(input))) {
        appendValues(clause.values(), input, output);
        return clause.deletesRow() ? Action.DELETE : Action.UPDATE;
      }
    }
    return Action.NONE;
  }

  private void appendValues(List<Expression> values, InternalRow input, RowBatch output) {
    for (int column = 0; column < values.size(); column++) {
      Expression value = values.get(column);
      if (value instanceof BoundReference reference) {
        InternalRows.appendColumn(output, column, input, reference.ordinal());
      } else {
        computedValue.update(0, value.eval(input));
        InternalRows.appendColumn(output, column, computedValue, 0);
      }
    }
  }
}
