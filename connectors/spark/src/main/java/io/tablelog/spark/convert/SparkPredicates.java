package io.tablelog.spark.convert;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.spark.sql.connector.expressions.Expression;
import org.apache.spark.sql.connector.expressions.GeneralScalarExpression;
import org.apache.spark.sql.connector.expressions.Literal;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.filter.And;
import org.apache.spark.sql.connector.expressions.filter.Or;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;

/** Converts Spark's predicates on top-level scalar columns. */
public final class SparkPredicates {
  /** Leaves room for the levels that a statement and its transaction add. */
  private static final int MAX_DEPTH = BoundPredicate.MAX_DEPTH - 16;

  private SparkPredicates() {}

  /** Returns a predicate that every row matches if it matches all of {@code conjuncts}. */
  public static Predicate convertConservatively(Schema schema, Expression[] conjuncts) {
    return limitDepth(
        Predicates.and(
            Arrays.stream(conjuncts).map(conjunct -> relaxPredicate(schema, conjunct)).toList()));
  }

  /** Returns the equivalent of the conjunction, or empty if there is none. */
  public static Optional<Predicate> convertExactly(Schema schema, Expression... conjuncts) {
    return convertAll(schema, conjuncts, false)
        .map(Predicates::and)
        .filter(predicate -> computeDepth(predicate) <= MAX_DEPTH);
  }

  /** Returns {@code predicate}, or one that matches all rows if it is too deep for a request. */
  static Predicate limitDepth(Predicate predicate) {
    return computeDepth(predicate) <= MAX_DEPTH ? predicate : Predicates.alwaysTrue();
  }

  private static int computeDepth(Predicate predicate) {
    List<Predicate> children = List.of();
    if (predicate instanceof Predicate.And and) {
      children = and.children();
    } else if (predicate instanceof Predicate.Or or) {
      children = or.children();
    } else if (predicate instanceof Predicate.Not not) {
      children = List.of(not.child());
    }
    return 1 + children.stream().mapToInt(SparkPredicates::computeDepth).max().orElse(0);
  }

  private static Predicate relaxPredicate(Schema schema, Expression expression) {
    if (expression instanceof And) {
      return convertConservatively(schema, expression.children());
    } else if (expression instanceof Or or) {
      return Predicates.or(
          List.of(relaxPredicate(schema, or.left()), relaxPredicate(schema, or.right())));
    }
    return convertPredicate(schema, expression, false).orElse(Predicates.alwaysTrue());
  }

  private static Optional<List<Predicate>> convertAll(
      Schema schema, Expression[] expressions, boolean negated) {
    List<Predicate> predicates =
        Arrays.stream(expressions)
            .flatMap(child -> convertPredicate(schema, child, negated).stream())
            .toList();
    return predicates.size() == expressions.length ? Optional.of(predicates) : Optional.empty();
  }

  /** Converts {@code expression}, which is under an odd number of NOTs if {@code negated}. */
  private static Optional<Predicate> convertPredicate(
      Schema schema, Expression expression, boolean negated) {
    if (!(expression instanceof GeneralScalarExpression call)) {
      return Optional.empty();
    }
    Expression[] children = call.children();
    return switch (call.name()) {
      case "ALWAYS_TRUE" -> Optional.of(Predicates.alwaysTrue());
      case "ALWAYS_FALSE" -> Optional.of(Predicates.alwaysFalse());
      case "AND" -> convertAll(schema, children, negated).map(Predicates::and);
      case "OR" -> convertAll(schema, children, negated).map(Predicates::or);
      case "NOT" -> convertPredicate(schema, children[0], !negated).map(Predicates::not);
      default ->
          children.length == 0
              ? Optional.empty()
              : findColumn(schema, children[0])
                  .flatMap(field -> convertComparison(call, field, negated));
    };
  }

  private static Optional<Field> findColumn(Schema schema, Expression expression) {
    return expression instanceof NamedReference reference && reference.fieldNames().length == 1
        ? schema.findField(reference.fieldNames()[0]).filter(field -> !field.type().isNested())
        : Optional.empty();
  }

  private static Optional<Predicate> convertComparison(
      GeneralScalarExpression call, Field field, boolean negated) {
    String column = field.name();
    DataType columnType = SparkSchemas.toSparkType(field.type());
    Expression[] children = call.children();
    List<@Nullable Object> literals = new ArrayList<>();
    for (int index = 1; index < children.length; index++) {
      if (!(children[index] instanceof Literal<?> literal)
          || !literal.dataType().equals(columnType)
          || (literal.value() instanceof UTF8String string && !string.isValid())) {
        return Optional.empty();
      }
      Value value = SparkValues.fromInternal(field.type(), literal.value());
      literals.add(value == null ? null : value.toObject(field.type()));
    }
    Object first = literals.isEmpty() ? null : literals.get(0);
    return switch (call.name()) {
      case "IS_NULL" -> Optional.of(Predicates.isNull(column));
      case "IS_NOT_NULL" -> Optional.of(Predicates.isNotNull(column));
      // A list with a null makes IN true or unknown, so its negation matches no row.
      case "IN" ->
          Optional.of(
              negated && literals.contains(null)
                  ? Predicates.alwaysTrue()
                  : Predicates.in(column, literals.stream().filter(Objects::nonNull).toList()));
      case "<=>" ->
          Optional.of(
              first == null
                  ? Predicates.isNull(column)
                  : Predicates.and(
                      List.of(Predicates.isNotNull(column), Predicates.equal(column, first))));
      default -> first == null ? Optional.empty() : convertOperator(call.name(), column, first);
    };
  }

  private static Optional<Predicate> convertOperator(
      String operator, String column, Object literal) {
    return Optional.ofNullable(
        switch (operator) {
          case "=" -> Predicates.equal(column, literal);
          case "<>" -> Predicates.not(Predicates.equal(column, literal));
          case "<" -> Predicates.lessThan(column, literal);
          case "<=" -> Predicates.lessThanOrEqual(column, literal);
          case ">" -> Predicates.greaterThan(column, literal);
          case ">=" -> Predicates.greaterThanOrEqual(column, literal);
          case "STARTS_WITH" ->
              literal instanceof String prefix ? Predicates.startsWith(column, prefix) : null;
          default -> null;
        });
  }
}
