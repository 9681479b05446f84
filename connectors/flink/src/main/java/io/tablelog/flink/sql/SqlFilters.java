package io.tablelog.flink.sql;

import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import org.apache.flink.table.expressions.CallExpression;
import org.apache.flink.table.expressions.FieldReferenceExpression;
import org.apache.flink.table.expressions.ResolvedExpression;
import org.apache.flink.table.expressions.ValueLiteralExpression;
import org.apache.flink.table.functions.BuiltInFunctionDefinitions;
import org.apache.flink.table.functions.FunctionDefinition;
import org.apache.flink.table.types.logical.LogicalTypeFamily;

/** Translates SQL filters to a predicate that holds for at least the rows that they accept. */
final class SqlFilters {
  private static final Map<FunctionDefinition, BiFunction<String, Object, Predicate>> COMPARISONS =
      Map.of(
          BuiltInFunctionDefinitions.EQUALS, Predicates::equal,
          BuiltInFunctionDefinitions.LESS_THAN, Predicates::lessThan,
          BuiltInFunctionDefinitions.LESS_THAN_OR_EQUAL, Predicates::lessThanOrEqual,
          BuiltInFunctionDefinitions.GREATER_THAN, Predicates::greaterThan,
          BuiltInFunctionDefinitions.GREATER_THAN_OR_EQUAL, Predicates::greaterThanOrEqual);

  private SqlFilters() {}

  static Predicate translateFilters(List<ResolvedExpression> filters, List<Field> columns) {
    return Predicates.and(translateEach(filters, columns));
  }

  private static List<Predicate> translateEach(
      List<ResolvedExpression> filters, List<Field> columns) {
    return filters.stream()
        .map(filter -> translateFilter(filter, columns).orElse(Predicates.alwaysTrue()))
        .toList();
  }

  private static Optional<Predicate> translateFilter(
      ResolvedExpression filter, List<Field> columns) {
    if (!(filter instanceof CallExpression call)) {
      return Optional.empty();
    }
    FunctionDefinition function = call.getFunctionDefinition();
    List<ResolvedExpression> operands = call.getResolvedChildren();
    var createComparison = COMPARISONS.get(function);
    if (function.equals(BuiltInFunctionDefinitions.AND)) {
      return Optional.of(translateFilters(operands, columns));
    } else if (function.equals(BuiltInFunctionDefinitions.OR)) {
      return Optional.of(Predicates.or(translateEach(operands, columns)));
    } else if (createComparison != null
        && operands.get(0) instanceof FieldReferenceExpression reference
        && operands.get(1) instanceof ValueLiteralExpression literal) {
      boolean isEquality = function.equals(BuiltInFunctionDefinitions.EQUALS);
      return Field.findByName(columns, reference.getName())
          .flatMap(
              column ->
                  readLiteral(literal, column, isEquality)
                      .map(value -> createComparison.apply(column.name(), value)));
    }
    return Optional.empty();
  }

  /** Returns nothing unless Flink and the table compare the column with the literal alike. */
  private static Optional<?> readLiteral(
      ValueLiteralExpression literal, Field column, boolean isEquality) {
    var sqlType = literal.getOutputDataType().getLogicalType();
    if (!(column.type() instanceof PrimitiveType type)) {
      return Optional.empty();
    }
    return switch (type) {
      case INT, BIGINT ->
          literal
              .getValueAs(Number.class)
              .filter(number -> sqlType.is(LogicalTypeFamily.INTEGER_NUMERIC))
              .map(Number::longValue)
              .filter(number -> type == PrimitiveType.BIGINT || number == number.intValue());
      case STRING -> literal.getValueAs(String.class).filter(text -> isEquality);
      case DATE -> literal.getValueAs(LocalDate.class);
      case TIMESTAMP_NTZ ->
          literal
              .getValueAs(LocalDateTime.class)
              .filter(time -> time.truncatedTo(ChronoUnit.MICROS).equals(time));
      case BOOLEAN, FLOAT, DOUBLE, BINARY, TIMESTAMP -> Optional.empty();
    };
  }
}
