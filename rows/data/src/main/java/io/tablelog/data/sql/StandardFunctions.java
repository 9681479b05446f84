package io.tablelog.data.sql;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import io.tablelog.data.engine.DecimalDivision;
import io.tablelog.data.engine.ValueType;
import io.tablelog.data.sql.TypedSql.IntervalUnit;
import io.tablelog.data.sql.TypedSql.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The functions and operators of the standard dialect, by the names that DuckDB's parser uses. */
record StandardFunctions(TypeRules types) {
  private static final int MIN_QUOTIENT_SCALE = 16;
  private static final String DATETIME_FIELDS =
      "year|quarter|month|week|day|doy|isodow|hour|minute|epoch";
  private static final ValueType DOUBLE = new ValueType("DOUBLE", Map.of());
  private static final List<Kind> STRING = List.of(Kind.STRING);
  private static final List<Kind> INTEGER = List.of(Kind.INTEGER);
  private static final List<Kind> DATETIME = List.of(Kind.DATETIME);
  private static final List<Kind> BYTES = List.of(Kind.STRING, Kind.BINARY);
  private static final List<Kind> NUMBER = List.of(Kind.INTEGER, Kind.DECIMAL, Kind.FLOAT);
  private static final List<Kind> ARITHMETIC =
      List.of(Kind.INTEGER, Kind.DECIMAL, Kind.FLOAT, Kind.DATETIME, Kind.INTERVAL);
  private static final List<Kind> PRINTABLE =
      List.of(Kind.STRING, Kind.INTEGER, Kind.DECIMAL, Kind.DATETIME);

  /** The functions that keep the months and the days of an interval apart. */
  private static final Set<String> INTERVAL_PRESERVING_FUNCTIONS =
      Set.of(
          "+",
          "-",
          "*",
          "coalesce",
          "list_value",
          "list_append",
          "list_concat",
          "||",
          "concat",
          "len",
          "length");

  TypedSql compileCall(String name, List<TypedSql> arguments) {
    if (!INTERVAL_PRESERVING_FUNCTIONS.contains(name)) {
      checkIntervalUnits(arguments);
    }
    TypedSql result = compileFunction(name, arguments);
    boolean subtractsTimes =
        name.equals("-") && arguments.stream().allMatch(value -> value.getKind() == Kind.DATETIME);
    return subtractsTimes
        ? result.withIntervalUnits(Set.of(IntervalUnit.DAY_TIME))
        : result.inheritIntervalUnits(arguments);
  }

  private TypedSql compileFunction(String name, List<TypedSql> arguments) {
    return switch (name) {
      case "+", "-", "*" -> {
        checkArgument(
            !TypedSql.collectIntervalUnits(arguments).contains(IntervalUnit.YEAR_MONTH)
                || arguments.stream()
                    .noneMatch(
                        value -> List.of(Kind.DECIMAL, Kind.FLOAT).contains(value.getKind())),
            "An interval of years or months can be multiplied only by an integer; found %s",
            arguments);
        // A number literal with a sign still takes the type of its context.
        yield name.equals("+") && arguments.size() == 1 && arguments.get(0).getKind().isNumber()
            ? arguments.get(0)
            : compileArithmetic(name, TypeRules.unifyFloatOperands(arguments));
      }
      case "abs", "sign", "round", "trunc", "floor", "ceil", "ceiling" ->
          compileArithmetic(name, arguments);
      case "%", "mod" -> {
        // DuckDB itself fails on an exact divisor of zero.
        List<TypedSql> operands = TypeRules.unifyFloatOperands(checkCount(name, arguments, 2));
        TypedSql remainder = compileArithmetic(name, operands);
        yield remainder.getKind() == Kind.FLOAT
            ? bindCall(name, List.of(operands.get(0), restrictDivisor(operands.get(1))))
            : remainder;
      }
      // Outside a function's domain, DuckDB returns NaN, which is greater than every number.
      case "sqrt" -> compileInDomain(name, arguments, "v < 0", "at least 0");
      case "ln", "log10" -> compileInDomain(name, arguments, "v <= 0", "above 0");
      case "power", "pow" ->
          TypeRules.restrictValue(
              bindCall(
                  name, checkArguments(TypeRules.unifyFloatOperands(arguments), List.of(NUMBER))),
              "NOT isfinite(v)",
              "a finite result of " + name);
      case "exp" ->
          TypeRules.restrictValue(
              bindCall(name, checkArguments(arguments, List.of(NUMBER))),
              "isinf(v)",
              "a finite result of " + name);
      case "/" ->
          compileDivision(
              checkArguments(
                  TypeRules.unifyFloatOperands(checkCount(name, arguments, 2)), List.of(NUMBER)));
      case "coalesce", "greatest", "least", "list_value" ->
          bindCall(name, types.unifyOperands(arguments));
      case "nullif" -> bindCall(name, unifyCompared(arguments));
      case "list_contains", "list_append" ->
          bindCall(name, matchChild(checkCount(name, arguments, 2), Kind.LIST, "element"));
      case "map_contains" ->
          bindCall(name, matchChild(checkCount(name, arguments, 2), Kind.MAP, "key"));
      case "||", "concat", "list_concat" ->
          arguments.stream().anyMatch(value -> value.getKind() == Kind.LIST)
              ? bindCall(name, types.unifyOperands(arguments))
              : bindCall(name, checkArguments(arguments, List.of(PRINTABLE)));
      case "substring", "substr" -> {
        // DuckDB counts a negative position from the end.
        List<TypedSql> values = checkArguments(arguments, List.of(STRING, INTEGER));
        values.replaceAll(
            value ->
                value.getKind() == Kind.INTEGER
                    ? TypeRules.restrictValue(value, "v < 0", "a position or length of at least 0")
                    : value);
        yield bindCall(name, values);
      }
      case "trim", "ltrim", "rtrim" -> {
        // By default, DuckDB also removes no-break spaces and Unicode's other separators.
        List<TypedSql> values = checkArguments(arguments, List.of(STRING));
        if (values.size() == 1) {
          values.add(new TypedSql("' '", "VARCHAR"));
        }
        yield bindCall(name, values);
      }
      case "to_timestamp" -> {
        // DuckDB reads the seconds as a double, which lacks the microseconds of far years.
        TypedSql seconds = checkArguments(checkCount(name, arguments, 1), List.of(NUMBER)).get(0);
        yield seconds.getKind().isExactNumber()
            ? types.bindSql(
                "make_timestamptz(CAST(CAST(%s AS DECIMAL(24,6)) * 1000000 AS BIGINT))"
                    .formatted(seconds.sql()))
            : bindCall(name, arguments);
      }
      case "date_part" -> {
        // DuckDB drops the fraction of SECOND, and engines number the days of DOW differently.
        String field = checkCount(name, arguments, 2).get(0).sql();
        checkArgument(
            field.matches("(?i)'(" + DATETIME_FIELDS + ")'"),
            "Cannot extract %s, expected one of %s",
            field,
            DATETIME_FIELDS);
        yield bindCall(name, checkArguments(arguments, List.of(STRING, DATETIME)));
      }
      case "timezone" -> {
        // DuckDB drops the minutes of UTC+05:30, and takes an abbreviation for some region.
        List<TypedSql> values =
            checkArguments(checkCount(name, arguments, 2), List.of(STRING, DATETIME));
        values.set(
            0,
            TypeRules.restrictValue(
                values.get(0),
                "NOT regexp_full_match(v, '(?i)UTC|GMT|[a-z]+/[a-z_/-]+')",
                "an unambiguous time zone: UTC, or a region such as Asia/Kolkata"));
        if (values.get(1).type().name().equals("DATE")) {
          // DuckDB would choose a nanosecond type, which no column's type compares with.
          values.set(1, types.bindSql("CAST(" + values.get(1).sql() + " AS TIMESTAMP)"));
        }
        yield bindCall(name, values);
      }
      default -> bindCall(name, checkArguments(arguments, getParameters(name)));
    };
  }

  /** Returns the kinds of each parameter. The last entry also applies to any further arguments. */
  private static List<List<Kind>> getParameters(String name) {
    return switch (name) {
      case "~~", "!~~", "~~*", "!~~*", "like_escape", "ilike_escape" -> List.of(STRING);
      case "lower", "upper", "replace", "reverse" -> List.of(STRING);
      case "starts_with", "ends_with", "contains", "position", "strpos" -> List.of(STRING);
      case "regexp_matches", "regexp_replace", "char_length", "unhex" -> List.of(STRING);
      case "json_extract_string", "->>", "string_split" -> List.of(STRING);
      case "left", "right", "repeat" -> List.of(STRING, INTEGER);
      case "lpad", "rpad" -> List.of(STRING, INTEGER, STRING);
      case "split_part", "regexp_extract" -> List.of(STRING, STRING, INTEGER);
      case "concat_ws" -> List.of(STRING, PRINTABLE);
      case "md5", "sha256", "hex", "octet_length" -> List.of(BYTES);
      case "length", "len" -> List.of(List.of(Kind.STRING, Kind.LIST));
      case "//", "make_date" -> List.of(INTEGER);
      case "isnan", "isfinite" -> List.of(NUMBER);
      case "sum", "avg" -> List.of(NUMBER);
      case "year", "quarter", "month", "day", "hour", "minute", "epoch" -> List.of(DATETIME);
      case "epoch_ms", "epoch_us", "epoch_ns" -> List.of(List.of(Kind.DATETIME, Kind.INTEGER));
      case "date_trunc", "date_diff" -> List.of(STRING, DATETIME);
      case "strftime" -> List.of(DATETIME, STRING);
      case "map", "list_sort" -> List.of(List.of(Kind.LIST));
      case "map_keys", "map_values", "cardinality" -> List.of(List.of(Kind.MAP));
      case "now", "today", "hash", "row", "min", "max", "count", "count_star" ->
          List.of(List.of(Kind.values()));
      default ->
          throw ExpressionCompiler.createUnsupportedError("The function or operator " + name);
    };
  }

  /** Engines disagree on how a null member of a struct or a map compares. */
  List<TypedSql> unifyCompared(List<TypedSql> operands) {
    for (TypedSql operand : operands) {
      checkArgument(
          isComparable(operand.type()),
          "%s cannot be compared; cast it, or compare its members",
          operand);
    }
    checkIntervalUnits(operands);
    return types.unifyOperands(operands);
  }

  /** DuckDB compares intervals as if a month had 30 days, and a year 360. */
  private static void checkIntervalUnits(List<TypedSql> operands) {
    checkArgument(
        TypedSql.collectIntervalUnits(operands).size() <= 1,
        "An interval of years or months is compared with one of days or less in %s; compare times instead, as in placed < now() - INTERVAL 7 YEAR",
        operands);
  }

  private static boolean isComparable(ValueType type) {
    return switch (Kind.classifyType(type)) {
      case LIST -> isComparable(type.getChild("element"));
      case STRUCT, MAP, OTHER -> false;
      default -> true;
    };
  }

  /** Compiles {@code container[key]}. */
  TypedSql compileSubscript(TypedSql container, TypedSql key) {
    container.checkKind(List.of(Kind.LIST, Kind.MAP, Kind.STRUCT));
    List<TypedSql> operands = List.of(container, key);
    if (container.getKind() == Kind.MAP) {
      checkIntervalUnits(operands);
      return bindCall("map_extract_value", matchChild(operands, Kind.MAP, "key"))
          .inheritIntervalUnits(operands);
    }
    boolean isStruct = container.getKind() == Kind.STRUCT;
    key.checkKind(isStruct ? STRING : INTEGER);
    return bindCall(isStruct ? "struct_extract" : "list_extract", operands)
        .inheritIntervalUnits(operands);
  }

  /** Converts the second argument to the type of the elements or keys of the first. */
  private static List<TypedSql> matchChild(List<TypedSql> arguments, Kind kind, String childName) {
    TypedSql container = arguments.get(0);
    checkArgument(container.getKind() == kind, "Found %s, expected %s", container, kind);
    ValueType childType = container.type().getChild(childName);
    Kind childKind = Kind.classifyType(childType);
    TypedSql value = TypeRules.resolveLiteral(arguments.get(1), childType);
    value.checkKind(childKind.isNumber() ? NUMBER : List.of(childKind));
    return List.of(container, TypeRules.convertValue(value, childType));
  }

  private TypedSql compileArithmetic(String name, List<TypedSql> arguments) {
    TypedSql result = bindCall(name, checkArguments(arguments, List.of(ARITHMETIC)));
    checkArgument(
        result.getKind() != Kind.FLOAT
            || arguments.stream().anyMatch(value -> !value.getKind().isExactNumber()),
        "The result of %s on %s would not be exact; cast an operand",
        name,
        arguments);
    return result;
  }

  private TypedSql compileInDomain(
      String name, List<TypedSql> arguments, String invalidCondition, String domain) {
    TypedSql argument = checkArguments(checkCount(name, arguments, 1), List.of(NUMBER)).get(0);
    String expectation = "an argument of " + name + " that is " + domain;
    return bindCall(
        name, List.of(TypeRules.restrictValue(argument, invalidCondition, expectation)));
  }

  private static TypedSql restrictDivisor(TypedSql divisor) {
    return TypeRules.restrictValue(divisor, "v = 0", "a divisor other than 0");
  }

  /** DuckDB divides decimals as doubles, and returns infinity for a divisor of zero. */
  private TypedSql compileDivision(List<TypedSql> operands) {
    TypedSql dividend = operands.get(0);
    TypedSql divisor = restrictDivisor(operands.get(1));
    List<Kind> kinds = Lists.transform(operands, TypedSql::getKind);
    if (kinds.contains(Kind.FLOAT)) {
      return bindCall("/", List.of(dividend, divisor));
    }
    if (!kinds.contains(Kind.DECIMAL)) {
      return bindCall(
          "/",
          List.of(
              TypeRules.convertValue(dividend, DOUBLE), TypeRules.convertValue(divisor, DOUBLE)));
    }
    int scale = Math.max(MIN_QUOTIENT_SCALE, TypeRules.getScale(dividend.type()));
    return types.bindSql(DecimalDivision.formatCall(dividend.sql(), divisor.sql(), scale));
  }

  private static List<TypedSql> checkCount(String name, List<TypedSql> arguments, int count) {
    checkArgument(
        arguments.size() == count,
        "%s has %s arguments, expected %s",
        name,
        arguments.size(),
        count);
    return arguments;
  }

  private static List<TypedSql> checkArguments(
      List<TypedSql> arguments, List<List<Kind>> parameters) {
    List<TypedSql> values = new ArrayList<>();
    for (TypedSql argument : arguments) {
      argument.checkKind(parameters.get(Math.min(values.size(), parameters.size() - 1)));
      values.add(argument);
    }
    return values;
  }

  private TypedSql bindCall(String name, List<TypedSql> arguments) {
    List<String> operands = Lists.transform(arguments, TypedSql::sql);
    if (Character.isLetter(name.charAt(0))) {
      // The parser has reordered the arguments of position(a IN b).
      return types.bindSql(
          (name.equals("position") ? "strpos" : name) + "(" + String.join(", ", operands) + ")");
    }
    String prefix = operands.size() == 1 ? name + " " : "";
    return types.bindSql("(" + prefix + String.join(" " + name + " ", operands) + ")");
  }
}
