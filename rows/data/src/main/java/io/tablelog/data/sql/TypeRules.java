package io.tablelog.data.sql;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.data.engine.Sql.joinItems;
import static io.tablelog.data.engine.Sql.quoteText;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.engine.TextFunction;
import io.tablelog.data.engine.ValueType;
import io.tablelog.data.sql.TypedSql.Kind;
import io.tablelog.data.staging.ScalarConversions;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The conversions of the standard dialect. An implicit one never changes a value. */
final class TypeRules {
  static final String DIALECT_HINT =
      "To use DuckDB's rules instead, set --dialect duckdb, or DataEngine.Builder.setDialect(SqlDialect.DUCKDB) in Java";

  /** The exact types whose values are all distinct as doubles. */
  private static final Pattern FITS_DOUBLE =
      Pattern.compile("U?(TINYINT|SMALLINT|INTEGER)|DECIMAL\\((\\d|1[0-5]),.*");

  private static final Pattern UTC_SUFFIX = Pattern.compile("(?<=\\d)( ?Z| UTC| ?\\+00(:?00)?)$");

  private final Session session;
  private final String fromClause;
  private final Map<String, ValueType> typesBySql = new HashMap<>();

  /** {@code fromClause} provides the columns of all expressions. */
  TypeRules(Session session, String fromClause) {
    this.session = session;
    this.fromClause = fromClause;
  }

  /** Adds {@link #DIALECT_HINT} to a refusal by {@code compilation}. */
  static String runCompilation(Supplier<String> compilation) {
    try {
      return compilation.get();
    } catch (IllegalArgumentException e) {
      // An error of DuckDB itself, such as an unknown column, occurs in both dialects.
      throw e.getCause() instanceof SQLException
          ? e
          : new IllegalArgumentException(e.getMessage() + ". " + DIALECT_HINT, e);
    }
  }

  /** Has DuckDB derive the type of {@code sql}, whose operands the caller has checked. */
  TypedSql bindSql(String sql) {
    return new TypedSql(sql, typesBySql.computeIfAbsent(sql, this::describeSql), null);
  }

  /** Resolves the target type of the node {@code cast}, which may be an alias such as TEXT. */
  ValueType resolveCastType(JsonNode cast) {
    ObjectNode typedNull = cast.deepCopy();
    typedNull.set("child", SqlParser.parseExpression(session, "NULL"));
    ValueType type = bindSql(SqlParser.formatExpressions(session, List.of(typedNull))).type();
    // DuckDB ignores the length of a VARCHAR, and gives a plain DECIMAL three fractional digits.
    checkArgument(
        !type.children().isEmpty()
            || cast.at("/type_expr/children").isEmpty()
                != (Kind.classifyType(type) == Kind.DECIMAL),
        "In a cast, DECIMAL requires a precision, and no other scalar type has a parameter");
    return type;
  }

  private ValueType describeSql(String sql) {
    return ValueType.parseName(
        session,
        session.describeQuery("SELECT " + sql + " " + fromClause).values().iterator().next());
  }

  /** Converts operands that are compared, or are alternative results, to a common type. */
  List<TypedSql> unifyOperands(List<TypedSql> operands) {
    Map<ValueType, TypedSql> operandsByType = new LinkedHashMap<>();
    List<TypedSql> values = resolveLiterals(operands);
    values.forEach(value -> operandsByType.putIfAbsent(value.type(), value));
    operandsByType.remove(TypedSql.NULL.type());
    List<TypedSql> distinct = List.copyOf(operandsByType.values());
    if (distinct.size() <= 1) {
      return values;
    }
    TypedSql first = distinct.get(0);
    for (TypedSql other : distinct) {
      checkArgument(
          first.getKind() == other.getKind()
              || (first.getKind().isNumber() && other.getKind().isNumber()),
          "%s is compared with, or combined with, %s; cast one of them",
          first,
          other);
    }
    List<TypedSql> floats =
        distinct.stream().filter(value -> value.getKind() == Kind.FLOAT).toList();
    checkArgument(
        floats.size() <= 1,
        "A float is compared with, or combined with, a double in %s, and 0.1 differs between them; cast one of them",
        floats);
    ValueType common =
        floats.isEmpty() ? findCommonType(distinct) : new ValueType("DOUBLE", Map.of());
    int scale = distinct.stream().mapToInt(value -> getScale(value.type())).max().orElseThrow();
    if (floats.isEmpty() && getScale(common) < scale) {
      // DuckDB would round to make room for integer digits. This fails on an overflow instead.
      ValueType decimal = new ValueType("DECIMAL(38," + scale + ")", Map.of());
      return values.stream().map(value -> castValue(value, decimal, /* isTry= */ false)).toList();
    }
    return convertValues(values, common);
  }

  private static List<TypedSql> convertValues(List<TypedSql> values, ValueType common) {
    // DuckDB would convert an exact number to the type of a float operand.
    return values.stream()
        .map(
            value ->
                value.getKind() == Kind.FLOAT
                    ? castValue(value, common, /* isTry= */ false)
                    : convertValue(value, common))
        .toList();
  }

  /**
   * Converts the exact operands of floating-point arithmetic to doubles. DuckDB would round them to
   * the type of the other operand. Returns any other {@code operands} as they are.
   */
  static List<TypedSql> unifyFloatOperands(List<TypedSql> operands) {
    Optional<TypedSql> floatingPoint =
        operands.stream().filter(value -> value.getKind() == Kind.FLOAT).findFirst();
    if (floatingPoint.isEmpty()
        || !operands.stream().allMatch(value -> value.getKind().isNumber())) {
      return operands;
    }
    List<TypedSql> values =
        operands.stream()
            .map(
                value ->
                    value.getKind().isExactNumber()
                        ? resolveLiteral(value, floatingPoint.get().type())
                        : value)
            .toList();
    return values.stream().anyMatch(value -> value.getKind().isExactNumber())
        ? convertValues(values, new ValueType("DOUBLE", Map.of()))
        : values;
  }

  private ValueType findCommonType(List<TypedSql> values) {
    String nulls = joinItems(values, value -> "CAST(NULL AS " + value.type().formatName() + ")");
    return bindSql("coalesce(" + nulls + ")").type();
  }

  /** Reads each literal as the type of the other operands. */
  private static List<TypedSql> resolveLiterals(List<TypedSql> operands) {
    ValueType context =
        Stream.concat(
                operands.stream().filter(value -> value.literalText() == null),
                operands.stream().filter(value -> value.getKind().isNumber()))
            .filter(value -> value.getKind() != Kind.NULL)
            .findFirst()
            .orElse(TypedSql.NULL)
            .type();
    return operands.stream().map(value -> resolveLiteral(value, context)).toList();
  }

  /**
   * Returns any other {@code value} than a literal that can have the type {@code context} as is.
   */
  static TypedSql resolveLiteral(TypedSql value, ValueType context) {
    String text = value.literalText();
    if (text == null || value.type().equals(context)) {
      return value;
    }
    Kind kind = Kind.classifyType(context);
    if (value.getKind() == Kind.FLOAT && kind.isExactNumber()) {
      BigDecimal number = new BigDecimal(text);
      return countDigits(number) > DecimalType.MAX_PRECISION
          ? value
          : parseNumber(number.toPlainString());
    }
    boolean takesType =
        value.getKind() == Kind.STRING
            ? kind.isNumber() || List.of(Kind.BOOLEAN, Kind.BINARY, Kind.DATETIME).contains(kind)
            : kind == Kind.FLOAT;
    try {
      return takesType ? parseLiteral(text, getColumnType(context)) : value;
    } catch (IllegalArgumentException e) {
      if (value.getKind() == Kind.STRING) {
        throw e;
      }
      // An integer that a float cannot hold may still compare as a double.
      return value;
    }
  }

  /** DuckDB would read a number of over 38 digits as a double. */
  static TypedSql parseNumber(String text) {
    if (text.contains("e") || text.contains("E")) {
      double rounded = Double.parseDouble(text);
      checkArgument(
          Double.isFinite(rounded) && (rounded != 0 || new BigDecimal(text).signum() == 0),
          "The number %s is outside the range of a double",
          text);
      return new TypedSql(text, "DOUBLE").withLiteralText(text);
    }
    BigDecimal number = new BigDecimal(text);
    long digitCount = countDigits(number);
    checkArgument(
        digitCount <= DecimalType.MAX_PRECISION, "The number %s has over 38 digits", text);
    String typeName = "DECIMAL(" + digitCount + "," + number.scale() + ")";
    return (text.contains(".") || number.toBigInteger().bitLength() >= Long.SIZE
            ? new TypedSql("CAST('" + text + "' AS " + typeName + ")", typeName)
            : new TypedSql(text, digitCount <= 9 ? "INTEGER" : "BIGINT"))
        .withLiteralText(text);
  }

  private static long countDigits(BigDecimal number) {
    return Math.max(0, (long) number.precision() - number.scale()) + Math.max(0, number.scale());
  }

  /**
   * Parses {@code text} by the rules for input. The time zone is UTC, so that suffix is redundant.
   */
  static TypedSql parseLiteral(String text, Type type) {
    String typeName = Sql.formatType(type);
    boolean isDatetime = Kind.classifyType(new ValueType(typeName, Map.of())) == Kind.DATETIME;
    try {
      return new TypedSql(
          TextFunction.formatLiteral(
              isDatetime ? UTC_SUFFIX.matcher(text).replaceFirst("") : text, type),
          typeName);
    } catch (IllegalArgumentException e) {
      String expected =
          type == PrimitiveType.DATE
              ? "; expected YYYY-MM-DD without a time of day"
              : "; expected YYYY-MM-DD hh:mm:ss.ffffff, with an offset such as +05:30 only in a TIMESTAMPTZ";
      throw new IllegalArgumentException(
          "The literal '%s' is not an exact %s%s"
              .formatted(Ascii.truncate(text, 80, "..."), typeName, isDatetime ? expected : ""),
          e);
    }
  }

  /** Converts implicitly. The statement fails on a value that {@code target} cannot hold. */
  static TypedSql convertValue(TypedSql value, ValueType target) {
    if (widensExactly(value.type(), target)) {
      return value;
    }
    checkArgument(
        target.children().isEmpty(),
        "%s is compared with, or combined with, a value whose members have other types",
        value);
    Type type = getColumnType(target);
    return createCheckedCast(
        value, type, ScalarConversions.convertValue("v", value.type().name(), type), "v");
  }

  /** Returns whether DuckDB's implicit cast keeps every value for which it does not fail. */
  static boolean widensExactly(ValueType source, ValueType target) {
    Kind kind = Kind.classifyType(source);
    if (kind == Kind.NULL || source.equals(target)) {
      return true;
    }
    if (kind.isExactNumber()) {
      return Kind.classifyType(target).isExactNumber()
          ? getScale(source) <= getScale(target)
          : target.name().equals("DOUBLE") && FITS_DOUBLE.matcher(source.name()).matches();
    }
    if (kind == Kind.DATETIME) {
      return Kind.classifyType(target) == kind && !source.name().endsWith("_NS");
    }
    return source.name().equals(target.name())
        && source.children().keySet().equals(target.children().keySet())
        && source.children().keySet().stream()
            .allMatch(name -> widensExactly(source.getChild(name), target.getChild(name)));
  }

  /**
   * Converts explicitly, which may round a number or drop a time of day, but parses text exactly.
   */
  static TypedSql castValue(TypedSql value, ValueType target, boolean isTry) {
    Kind from = value.getKind();
    Kind to = Kind.classifyType(target);
    String cast = (isTry ? "TRY_CAST(" : "CAST(") + "%s AS %s)";
    String operand = value.sql();
    if (from == Kind.STRING && to != Kind.STRING) {
      checkArgument(
          !target.name().equals("TIMESTAMP_MS"), "A cast of %s to milliseconds may round", value);
      Type type = getColumnType(target);
      // TRY_CAST fails on text that a lenient cast accepts, because NULL would select other rows.
      String validValue = isTry ? cast.formatted("v", target.name()) : "v";
      operand =
          value.literalText() != null && !isTry
              ? parseLiteral(value.literalText(), type).sql()
              : createCheckedCast(value, type, TextFunction.formatCall("v", type), validValue)
                  .sql();
    } else if (from == Kind.FLOAT && to == Kind.DECIMAL) {
      operand =
          createCheckedCast(
                  value,
                  getColumnType(target),
                  Sql.formatWidestDecimal("v", getScale(target)),
                  isTry ? "NULL" : "v")
              .sql();
    } else {
      checkArgument(
          widensExactly(value.type(), target)
              || (to == Kind.STRING && value.type().children().isEmpty())
              || (to.isNumber() && (from.isNumber() || from == Kind.BOOLEAN))
              || (to == Kind.DATETIME && from == to),
          "Cannot cast %s to %s",
          value,
          target.name());
    }
    return new TypedSql(
        target.children().isEmpty() ? cast.formatted(operand, target.name()) : operand,
        target.children().isEmpty() ? target : value.type(),
        null);
  }

  /**
   * Returns {@code conversion}, and fails if that is null and {@code validValue} is not. Both refer
   * to the value as {@code v}, so that nested casts do not grow exponentially.
   */
  private static TypedSql createCheckedCast(
      TypedSql value, Type type, String conversion, String validValue) {
    String reason = "' cannot be converted to " + type + " without change. " + DIALECT_HINT;
    return new TypedSql(
        "list_transform([%s], lambda v: coalesce(%s, CASE WHEN %s IS NOT NULL THEN error(concat('The value ''', v, %s)) END))[1]"
            .formatted(value.sql(), conversion, validValue, quoteText(reason)),
        Sql.formatType(type));
  }

  /** Makes the statement fail on a value {@code v} for which {@code invalidCondition} is true. */
  static TypedSql restrictValue(TypedSql value, String invalidCondition, String expectation) {
    return new TypedSql(
        "list_transform([%s], lambda v: CASE WHEN %s THEN error(concat('Found ''', v, %s)) ELSE v END)[1]"
            .formatted(
                value.sql(),
                invalidCondition,
                quoteText("', expected " + expectation + ". " + DIALECT_HINT)),
        value.type(),
        null);
  }

  static int getScale(ValueType type) {
    return Kind.classifyType(type) == Kind.DECIMAL
        ? ((DecimalType) getColumnType(type)).scale()
        : 0;
  }

  /** Returns the column type whose rules for input apply to the scalar {@code type}. */
  private static Type getColumnType(ValueType type) {
    return switch (type.name()) {
      case "BOOLEAN", "BIGINT", "FLOAT", "DOUBLE", "DATE" -> PrimitiveType.valueOf(type.name());
      case "TINYINT", "UTINYINT", "SMALLINT", "USMALLINT", "INTEGER" -> PrimitiveType.INT;
      case "UINTEGER", "UBIGINT", "HUGEINT" -> new DecimalType(DecimalType.MAX_PRECISION, 0);
      case "BLOB" -> PrimitiveType.BINARY;
      case "TIMESTAMP", "TIMESTAMP_MS", "TIMESTAMP_NS" -> PrimitiveType.TIMESTAMP_NTZ;
      case "TIMESTAMP WITH TIME ZONE" -> PrimitiveType.TIMESTAMP;
      default -> {
        checkArgument(
            Kind.classifyType(type) == Kind.DECIMAL, "Cannot convert a value to %s", type.name());
        yield Type.parseText(Ascii.toLowerCase(type.name()));
      }
    };
  }
}
