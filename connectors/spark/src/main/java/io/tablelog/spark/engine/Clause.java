package io.tablelog.spark.engine;

import java.io.Serializable;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Expression;

/**
 * A WHEN clause.
 *
 * @param values one for each column of the table, or none if the clause deletes the row
 */
public record Clause(Expression condition, List<Expression> values) implements Serializable {
  boolean deletesRow() {
    return values.isEmpty();
  }

  public Clause withCondition(Expression newCondition) {
    return new Clause(newCondition, values);
  }

  Stream<Expression> listExpressions() {
    return Stream.concat(Stream.of(condition), values.stream());
  }

  static List<Clause> mapExpressions(List<Clause> clauses, UnaryOperator<Expression> function) {
    return clauses.stream()
        .map(
            clause ->
                new Clause(
                    function.apply(clause.condition),
                    clause.values.stream().map(function).toList()))
        .toList();
  }
}
