package io.tablelog.iceberg.plan;

import static org.apache.iceberg.expressions.Expressions.greaterThan;
import static org.apache.iceberg.expressions.Expressions.greaterThanOrEqual;
import static org.apache.iceberg.expressions.Expressions.isNaN;
import static org.apache.iceberg.expressions.Expressions.notNull;

import java.util.List;
import java.util.Set;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expression.Operation;
import org.apache.iceberg.expressions.ExpressionVisitors;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.UnboundPredicate;
import org.apache.iceberg.types.Type;

/**
 * Rewrites a filter that was parsed from JSON, so that its floating-point literals bind to the
 * values that the client sent. Iceberg parses each number as a double, and an infinity as a string.
 * Its readers skip row groups by the residual, so that needs the same rewrite as the plan.
 */
final class FloatLiterals extends ExpressionVisitors.ExpressionVisitor<Expression> {
  private static final Set<Object> INFINITIES = Set.of("Infinity", "-Infinity");

  private final ScanColumns columns;

  private FloatLiterals(ScanColumns columns) {
    this.columns = columns;
  }

  static Expression rewriteFilter(Expression filter, ScanColumns columns) {
    return ExpressionVisitors.visit(Expressions.rewriteNot(filter), new FloatLiterals(columns));
  }

  static boolean isFloatingPoint(Type type) {
    return type.typeId() == Type.TypeID.FLOAT || type.typeId() == Type.TypeID.DOUBLE;
  }

  @Override
  public Expression alwaysTrue() {
    return Expressions.alwaysTrue();
  }

  @Override
  public Expression alwaysFalse() {
    return Expressions.alwaysFalse();
  }

  @Override
  public Expression and(Expression left, Expression right) {
    return Expressions.and(left, right);
  }

  @Override
  public Expression or(Expression left, Expression right) {
    return Expressions.or(left, right);
  }

  @Override
  public <T> Expression predicate(UnboundPredicate<T> term) {
    String name = term.ref().name();
    Type type = columns.resolveName(name).type();
    if (term.literals() == null || !isFloatingPoint(type)) {
      return term;
    }
    boolean isFloat = type.typeId() == Type.TypeID.FLOAT;
    double maxFinite = isFloat ? Float.MAX_VALUE : Double.MAX_VALUE;
    List<Object> values = term.literals().stream().<Object>map(literal -> literal.value()).toList();
    List<Object> finiteValues =
        values.stream()
            .filter(value -> !INFINITIES.contains(value))
            .map(value -> isFloat ? roundToFloat(value) : value)
            .toList();
    if (term.op() != Operation.IN && term.op() != Operation.NOT_IN) {
      return finiteValues.isEmpty()
          ? compareToInfinity(term.op(), name, values.get(0), maxFinite)
          : Expressions.predicate(term.op(), name, finiteValues.get(0));
    }
    Expression membership =
        values.stream()
            .filter(INFINITIES::contains)
            .distinct()
            .map(infinity -> compareToInfinity(Operation.EQ, name, infinity, maxFinite))
            .reduce(
                finiteValues.isEmpty() ? alwaysFalse() : Expressions.in(name, finiteValues),
                Expressions::or);
    return term.op() == Operation.IN ? membership : membership.negate();
  }

  /** Rounds the decimal text once. Rounding it to a double first can give the adjacent float. */
  private static Object roundToFloat(Object value) {
    if (!(value instanceof Double)) {
      return value;
    }
    double rounded = Float.parseFloat(value.toString());
    return Double.isFinite(rounded) ? rounded : value;
  }

  /** Returns an equivalent without an infinite literal. Null sorts first, and NaN last. */
  private static Expression compareToInfinity(
      Operation operation, String name, Object infinity, double maxFinite) {
    boolean isPositive = infinity.equals("Infinity");
    Expression atLeast = isPositive ? greaterThan(name, maxFinite) : notNull(name);
    Expression above = isPositive ? isNaN(name) : greaterThanOrEqual(name, -maxFinite);
    return switch (operation) {
      case GT_EQ -> atLeast;
      case GT -> above;
      case EQ -> Expressions.and(atLeast, above.negate());
      case LT, LT_EQ, NOT_EQ ->
          compareToInfinity(operation.negate(), name, infinity, maxFinite).negate();
      default ->
          throw new IllegalArgumentException(
              "operation=%s does not apply to the floating-point column '%s'"
                  .formatted(operation, name));
    };
  }
}
