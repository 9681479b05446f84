package io.tablelog.iceberg.plan;

import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.BoundPredicate;
import org.apache.iceberg.expressions.BoundReference;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionVisitors;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.UnboundPredicate;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;

/**
 * Turns an Iceberg filter into a predicate that selects at least the same rows. {@link
 * PartitionFilters} narrows its files to exactly the same partitions.
 */
final class FilterConverter extends ExpressionVisitors.ExpressionVisitor<Predicate> {
  private final ScanColumns columns;

  private FilterConverter(ScanColumns columns) {
    this.columns = columns;
  }

  static Predicate convertFilter(Expression filter, ScanColumns columns) {
    return ExpressionVisitors.visit(Expressions.rewriteNot(filter), new FilterConverter(columns));
  }

  @Override
  public <T> Predicate predicate(UnboundPredicate<T> term) {
    return bindTerm(term, columns)
        .map(bound -> ExpressionVisitors.visit(bound, this))
        .orElse(alwaysTrue());
  }

  /**
   * Returns empty for a term on a nested field, and for one whose literal does not bind exactly.
   */
  static Optional<Expression> bindTerm(UnboundPredicate<?> term, ScanColumns columns) {
    String name = term.ref().name();
    Types.NestedField column = columns.resolveName(name);
    if (columns.snapshotSchema().asStruct().field(column.fieldId()) == null
        || (column.type().equals(Types.FloatType.get()) && exceedsFloatRange(term))) {
      return Optional.empty();
    }
    // pyiceberg sends an instant as its time in UTC, without an offset.
    List<Type> literalTypes =
        column.type().equals(Types.TimestampType.withZone())
            ? List.of(column.type(), Types.TimestampType.withoutZone())
            : List.of(column.type());
    for (Type type : literalTypes) {
      try {
        Types.StructType struct =
            Types.StructType.of(Types.NestedField.optional(column.fieldId(), name, type));
        return Optional.of(term.bind(struct, true));
      } catch (ValidationException | DateTimeException mismatch) {
        // A literal's JSON form does not always give its type. The client applies the whole filter.
      }
    }
    return Optional.empty();
  }

  /** Iceberg binds such a literal as if no value were infinite. */
  private static boolean exceedsFloatRange(UnboundPredicate<?> term) {
    return term.literals() != null
        && term.literals().stream()
            .anyMatch(
                literal ->
                    literal.value() instanceof Double value && Math.abs(value) > Float.MAX_VALUE);
  }

  @Override
  public Predicate alwaysTrue() {
    return Predicates.alwaysTrue();
  }

  @Override
  public Predicate alwaysFalse() {
    return Predicates.alwaysFalse();
  }

  @Override
  public Predicate and(Predicate left, Predicate right) {
    return Predicates.and(left, right);
  }

  @Override
  public Predicate or(Predicate left, Predicate right) {
    return Predicates.or(left, right);
  }

  @Override
  public <T> Predicate predicate(BoundPredicate<T> term) {
    if (!(term.term() instanceof BoundReference<T> reference)
        || !reference.type().isPrimitiveType()) {
      return alwaysTrue();
    }
    String column = columns.snapshotSchema().findField(reference.fieldId()).name();
    // Iceberg orders -0.0 before 0.0, so an inequality may hold for equal floating-point values.
    // No partition column has such a type.
    boolean isExact = !FloatLiterals.isFloatingPoint(reference.type());
    return switch (term.op()) {
      case IS_NULL -> Predicates.isNull(column);
      case NOT_NULL -> Predicates.isNotNull(column);
      case EQ -> Predicates.equal(column, getLiteral(term));
      case LT, LT_EQ ->
          isExact && term.op() == Expression.Operation.LT
              ? Predicates.lessThan(column, getLiteral(term))
              : Predicates.lessThanOrEqual(column, getLiteral(term));
      case GT, GT_EQ ->
          isExact && term.op() == Expression.Operation.GT
              ? Predicates.greaterThan(column, getLiteral(term))
              : Predicates.greaterThanOrEqual(column, getLiteral(term));
      case IN ->
          Predicates.in(
              column,
              term.asSetPredicate().literalSet().stream()
                  .map(FilterConverter::convertLiteral)
                  .toList());
      case STARTS_WITH -> Predicates.startsWith(column, getLiteral(term).toString());
      // In Iceberg, a negation holds for null.
      case NOT_EQ, NOT_IN, NOT_STARTS_WITH ->
          isExact
              ? Predicates.or(
                  Predicates.isNull(column),
                  Predicates.not(ExpressionVisitors.visit(term.negate(), this)))
              : alwaysTrue();
      default -> alwaysTrue();
    };
  }

  private static Object getLiteral(BoundPredicate<?> term) {
    return convertLiteral(term.asLiteralPredicate().literal().value());
  }

  private static Object convertLiteral(Object literal) {
    if (literal instanceof ByteBuffer bytes) {
      return ByteBuffers.toByteArray(bytes);
    }
    return literal instanceof CharSequence text ? text.toString() : literal;
  }
}
