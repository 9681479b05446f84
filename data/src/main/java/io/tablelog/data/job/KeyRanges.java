package io.tablelog.data.job;

import static io.tablelog.data.engine.Sql.quoteName;
import static java.util.Objects.requireNonNull;

import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import io.tablelog.data.engine.Scalars;
import io.tablelog.data.engine.Session;
import io.tablelog.parquet.format.Bounds;
import java.util.List;

/** Summarizes the values of a merge key as a predicate that is small enough for the log. */
final class KeyRanges {
  private static final int MAX_VALUE_COUNT = 256;
  private static final int MAX_PARTITION_VALUE_COUNT = 4096;
  private static final int MAX_TEXT_LENGTH = 32_768;
  private static final int RANGE_COUNT = 64;

  private KeyRanges() {}

  /** Returns a predicate that matches every non-null value of {@code key} in {@code relation}. */
  static Predicate coverValues(
      Session session, String relation, Field key, boolean partitionColumn) {
    Type type = key.type();
    String keys =
        "FROM (SELECT %s AS k FROM %s) WHERE k IS NOT NULL"
            .formatted(Scalars.exportExpression(quoteName(key.name()), type), relation);
    int limit = partitionColumn ? MAX_PARTITION_VALUE_COUNT : MAX_VALUE_COUNT;
    long estimatedCount =
        Long.parseLong(session.queryTexts("SELECT approx_count_distinct(k) " + keys).get(0));
    if (estimatedCount <= 2L * limit) {
      List<String> texts =
          session.queryTexts("SELECT CAST(k AS VARCHAR) FROM (SELECT DISTINCT k " + keys + ")");
      if (texts.size() <= limit
          && texts.stream().mapToLong(String::length).sum() <= MAX_TEXT_LENGTH) {
        return Predicates.in(
            key.name(), texts.stream().map(text -> Scalars.parseExported(text, type)).toList());
      }
    }
    // The extremes of equal-width buckets leave out the wide gaps between clusters of keys.
    boolean bucketed =
        type != PrimitiveType.STRING && type != PrimitiveType.BINARY && !type.isFloatingPoint();
    String bucket =
        bucketed
            ? "floor(CAST(k AS DOUBLE) / (SELECT (CAST(max(k) AS DOUBLE) - CAST(min(k) AS DOUBLE) + 1) / %s %s))"
                .formatted(RANGE_COUNT, keys)
            : "k IS NULL";
    return Predicates.or(
        session.queryRows(
            "SELECT CAST(min(k) AS VARCHAR), CAST(max(k) AS VARCHAR) %s GROUP BY %s ORDER BY min(k)"
                .formatted(keys, bucket),
            row -> coverRange(key, row.getString(1), row.getString(2))));
  }

  private static Predicate coverRange(Field key, String minimum, String maximum) {
    Type type = key.type();
    ColumnStatistics range =
        Bounds.truncateBounds(
            new ColumnStatistics(
                key.id(),
                0,
                0,
                Value.of(type, Scalars.parseExported(minimum, type)),
                Value.of(type, Scalars.parseExported(maximum, type))),
            type);
    Predicate lowerLimit =
        Predicates.greaterThanOrEqual(key.name(), requireNonNull(range.lowerBound()));
    Value upper = range.upperBound();
    return upper == null
        ? lowerLimit
        : Predicates.and(lowerLimit, Predicates.lessThanOrEqual(key.name(), upper));
  }
}
