package io.tablelog.conformance;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.Temporal;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;

/** Draws queries that mean the same in Spark and DuckDB, over a table with a unique column "id". */
record QueryGenerator(Random random, String tableName, List<Field> columns) {
  /** A query whose rows have one defined order. */
  record Query(String sql, List<Field> resultColumns) {}

  /** A condition, with its Iceberg form unless Iceberg gives it another meaning. */
  record Filter(String sql, Optional<Expression> expression) {}

  Query drawQuery() {
    String source = tableName + (random.nextBoolean() ? "" : " WHERE " + drawFilter().sql());
    Field column = drawItem(columns);
    Field key = drawItem(columns);
    String ordering =
        key.name()
            + drawItem(List.of(" ASC", " DESC"))
            + drawItem(List.of(" NULLS FIRST", " NULLS LAST"));
    return switch (random.nextInt(5)) {
      case 0 ->
          createQuery(
              "SELECT min(%s) AS a, max(%1$s) AS b FROM %s".formatted(column.name(), source),
              "a %s, b %1$s".formatted(column.type()));
      case 1 ->
          createQuery(
              "SELECT count(*) AS a, count(%s) AS b FROM %s".formatted(column.name(), source),
              "a bigint, b bigint");
      case 2 ->
          createQuery(
              "SELECT %s AS a, max(%s) AS b, count(DISTINCT %2$s) AS c FROM %s GROUP BY %1$s ORDER BY %s"
                  .formatted(key.name(), column.name(), source, ordering),
              "a %s, b %s, c bigint".formatted(key.type(), column.type()));
      case 3 ->
          createQuery(
              "SELECT %s AS a FROM %s ORDER BY %s LIMIT %s"
                  .formatted(key.name(), source, ordering, 1 + random.nextInt(3)),
              "a " + key.type());
      default ->
          new Query(
              "SELECT * FROM %s ORDER BY %s, id LIMIT %s OFFSET %s"
                  .formatted(source, ordering, 1 + random.nextInt(5), random.nextInt(3)),
              columns);
    };
  }

  private static Query createQuery(String sql, String resultSchema) {
    return new Query(sql, Schema.parseText(resultSchema).getFields());
  }

  Filter drawFilter() {
    if (random.nextInt(3) > 0) {
      return drawComparison();
    }
    Filter left = drawFilter();
    Filter right = drawFilter();
    boolean conjunction = random.nextBoolean();
    return new Filter(
        "(%s %s %s)".formatted(left.sql(), conjunction ? "AND" : "OR", right.sql()),
        left.expression()
            .flatMap(
                first ->
                    right
                        .expression()
                        .map(
                            second ->
                                conjunction
                                    ? Expressions.and(first, second)
                                    : Expressions.or(first, second))));
  }

  private Filter drawComparison() {
    Field column = drawItem(columns);
    String name = column.name();
    Object value = drawItem(SampleValues.listValues(column.type()));
    if (value == null) {
      return random.nextBoolean()
          ? new Filter(name + " IS NULL", Optional.of(Expressions.isNull(name)))
          : new Filter(name + " IS NOT NULL", Optional.of(Expressions.notNull(name)));
    }
    Map.Entry<String, Expression.Operation> operator =
        drawItem(
            List.of(
                Map.entry("=", Expression.Operation.EQ),
                Map.entry("<>", Expression.Operation.NOT_EQ),
                Map.entry("<", Expression.Operation.LT),
                Map.entry("<=", Expression.Operation.LT_EQ),
                Map.entry(">", Expression.Operation.GT),
                Map.entry(">=", Expression.Operation.GT_EQ)));
    String sql = "%s %s %s".formatted(name, operator.getKey(), formatLiteral(column.type(), value));
    // Iceberg orders null first and -0.0 before 0.0, and has no NaN literal.
    return new Filter(
        sql,
        column.type().isFloatingPoint()
            ? Optional.empty()
            : Optional.of(
                Expressions.and(
                    Expressions.notNull(name),
                    Expressions.predicate(
                        operator.getValue(), name, convertLiteral(column.type(), value)))));
  }

  private static Object convertLiteral(Type type, Object value) {
    if (value instanceof Temporal) {
      return Value.of(type, value).toLong();
    }
    return value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value;
  }

  private static String formatLiteral(Type type, Object value) {
    if (value instanceof byte[] bytes) {
      return "unhex('" + HexFormat.of().formatHex(bytes) + "')";
    } else if (value instanceof String text) {
      // The dialects escape quotes and backslashes differently.
      return text.matches("[^'\\\\\0]*")
          ? "'" + text + "'"
          : "url_decode('"
              + HexFormat.of().withPrefix("%").formatHex(text.getBytes(StandardCharsets.UTF_8))
              + "')";
    } else if (value instanceof LocalDateTime time) {
      return "TIMESTAMP '" + time.format(DateTimeFormatter.ISO_LOCAL_DATE_TIME) + "'";
    }
    return "CAST('%s' AS %s)"
        .formatted(value instanceof BigDecimal decimal ? decimal.toPlainString() : value, type);
  }

  <T> T drawItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
