package io.tablelog.data.sql;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import io.tablelog.data.engine.ValueType;
import io.tablelog.data.sql.TypedSql.Kind;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A compiled expression.
 *
 * @param sql DuckDB SQL that can be an operand without further parentheses
 * @param literalText the value of a string or number literal, which takes the type of its context
 * @param intervalUnits the units that the intervals in the value may have
 */
record TypedSql(
    String sql, ValueType type, @Nullable String literalText, Set<IntervalUnit> intervalUnits) {
  static final TypedSql NULL = new TypedSql("NULL", "\"NULL\"");

  /** A group of types to which the same operations apply. */
  enum Kind {
    NULL("\"NULL\""),
    BOOLEAN("BOOLEAN"),
    INTEGER("U?(TINYINT|SMALLINT|INTEGER|BIGINT|HUGEINT)"),
    DECIMAL("DECIMAL\\(.*"),
    FLOAT("FLOAT|DOUBLE"),
    STRING("VARCHAR"),
    BINARY("BLOB"),
    DATETIME("DATE|TIMESTAMP.*"),
    INTERVAL("INTERVAL"),
    LIST(ValueType.LIST),
    MAP(ValueType.MAP),
    STRUCT(ValueType.STRUCT),
    OTHER("(?s).*");

    private final Pattern typeNames;

    Kind(String typeNames) {
      this.typeNames = Pattern.compile(typeNames);
    }

    static Kind classifyType(ValueType type) {
      return Stream.of(values())
          .filter(kind -> kind.typeNames.matcher(type.name()).matches())
          .findFirst()
          .orElseThrow();
    }

    boolean isExactNumber() {
      return this == INTEGER || this == DECIMAL;
    }

    boolean isNumber() {
      return isExactNumber() || this == FLOAT;
    }
  }

  /** A month has no fixed number of days, so these units do not convert to each other. */
  enum IntervalUnit {
    YEAR_MONTH,
    DAY_TIME;

    static IntervalUnit classifyName(String unitName) {
      return unitName.matches("(?i)year|month") ? YEAR_MONTH : DAY_TIME;
    }
  }

  TypedSql(String sql, ValueType type, @Nullable String literalText) {
    this(sql, type, literalText, Set.of());
  }

  TypedSql(String sql, String scalarTypeName) {
    this(sql, new ValueType(scalarTypeName, Map.of()), null);
  }

  TypedSql withLiteralText(String text) {
    return new TypedSql(sql, type, text);
  }

  TypedSql withIntervalUnits(Set<IntervalUnit> units) {
    return new TypedSql(sql, type, literalText, hasInterval(type) ? units : Set.of());
  }

  /**
   * Returns this result with the interval units of the {@code operands} that it is computed from.
   */
  TypedSql inheritIntervalUnits(List<TypedSql> operands) {
    return withIntervalUnits(collectIntervalUnits(operands));
  }

  static Set<IntervalUnit> collectIntervalUnits(List<TypedSql> values) {
    return values.stream()
        .flatMap(value -> value.intervalUnits.stream())
        .collect(Collectors.toSet());
  }

  private static boolean hasInterval(ValueType type) {
    return Kind.classifyType(type) == Kind.INTERVAL
        || type.children().values().stream().anyMatch(TypedSql::hasInterval);
  }

  Kind getKind() {
    return Kind.classifyType(type);
  }

  /** Throws {@link IllegalArgumentException} unless this is NULL or has one of {@code kinds}. */
  void checkKind(List<Kind> kinds) {
    checkArgument(
        getKind() == Kind.NULL || kinds.contains(getKind()),
        "Found %s, expected %s",
        this,
        kinds.stream().map(Kind::name).collect(Collectors.joining(" or ")));
  }

  @Override
  public String toString() {
    return Ascii.truncate(sql, 80, "...") + " of type " + type.name();
  }
}
