package io.tablelog.data.input;

import static io.tablelog.data.engine.Sql.quoteText;

import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.engine.ValueType;

/**
 * Writes expressions that convert a scalar to a column's type, and are NULL if that would change
 * its value. DuckDB's own casts round, truncate and guess.
 */
final class ScalarConversions {
  private static final String DATE = "[0-9]{4}[-/][0-9]{1,2}[-/][0-9]{1,2}";
  private static final String DATE_TIME =
      DATE + "([ T][0-9]{1,2}:[0-9]{2}(:[0-9]{2}(\\.[0-9]{1,6}0*)?)?)?";
  private static final String ZONE = "(Z| UTC|[-+][01][0-9](:?[0-5][0-9])?)";

  private ScalarConversions() {}

  /** Converts text, which for any type but string has no surrounding spaces. */
  static String parseText(String text, Type type, InputOptions options) {
    String number = options.decimalComma() ? "translate(" + text + ", ',.', '.,')" : text;
    String cast = formatTryCast(text, Sql.formatType(type));
    String numberCast = formatTryCast(number, Sql.formatType(type));
    if (type instanceof DecimalType decimal) {
      // With an exponent, up to 15 digits survive the comparison as doubles, unless they underflow.
      return keepIf(
          "%s OR (%s AND %s)"
              .formatted(
                  formatMatch(number, "[-+]?[0-9]*(\\.[0-9]{0," + decimal.scale() + "}0*)?"),
                  formatMatch(number, "[-+]?[0-9](\\.[0-9]{1,14})?[eE][-+]?0?[0-9]{1,2}"),
                  formatTryCast(formatTryCast(numberCast, "VARCHAR"), "DOUBLE")
                      + " = "
                      + formatTryCast(number, "DOUBLE")),
          numberCast);
    }
    return switch ((PrimitiveType) type) {
      case STRING -> text;
      case BOOLEAN, BINARY -> cast;
      // A fraction has at most 15 digits, because JSON's passes through a double.
      case INT, BIGINT -> keepIf(formatMatch(number, "[-+]?([0-9]+|[0-9]{1,15}\\.0*)"), numberCast);
      case FLOAT, DOUBLE ->
          keepIf(
              "NOT contains(%s, '_') AND NOT starts_with(%1$s, '+-') AND (NOT isinf(%s) OR %1$s ILIKE '%%inf%%')"
                  .formatted(text, numberCast),
              numberCast);
      case DATE ->
          options.dateFormat().isEmpty()
              ? keepIf(formatMatch(text, DATE + "([ T]00:00(:00(\\.0+)?)?)?"), cast)
              : convertValue(formatStrptime(text, options.dateFormat()), "TIMESTAMP", type);
      case TIMESTAMP, TIMESTAMP_NTZ -> parseTimestamp(text, type, options.timestampFormat());
    };
  }

  private static String parseTimestamp(String text, Type type, String format) {
    if (!format.isEmpty()) {
      String parsedType =
          (format.matches(".*%[zZ].*") ? "TIMESTAMPTZ" : "TIMESTAMP")
              + (format.contains("%n") ? "_NS" : "");
      return convertValue(formatStrptime(text, format), parsedType, type);
    }
    String local = formatTryCast(text, "TIMESTAMP");
    if (type == PrimitiveType.TIMESTAMP_NTZ) {
      return keepIf(formatMatch(text, DATE_TIME), local);
    }
    return "CASE WHEN %s THEN %s WHEN %s THEN %s END"
        .formatted(
            formatMatch(text, DATE_TIME + "(Z|\\+00(:00)?)?"),
            Sql.assumeUtc(local),
            formatMatch(text, DATE_TIME + ZONE),
            // DuckDB accepts an offset only after seconds.
            formatTryCast(
                "regexp_replace(%s, '([ T][0-9]+:[0-9]+)([-+Z ])', '\\1:00\\2')".formatted(text),
                "TIMESTAMPTZ"));
  }

  /** Converts a value of DuckDB's type {@code source}. */
  static String convertValue(String value, String source, Type type) {
    String target = Sql.formatType(type);
    String cast = formatTryCast(value, target);
    String reversible = formatTryCast(cast, source) + " = " + value;
    if (source.equals(ValueType.INT96)) {
      String time = "CAST(" + value + "['time'] AS TIME)";
      String timestamp =
          keepIf(
              "CAST(%s AS TIME_NS) = %s['time']".formatted(time, value),
              value + "['date'] + " + time);
      return convertValue(timestamp, "TIMESTAMP", type);
    }
    if (isTemporal(source) && isTemporal(target)) {
      return convertTemporal(value, source, type);
    }
    if (source.equals(target)) {
      return value;
    }
    if (isNumber(source) && isNumber(target)) {
      // A binary fraction also stands for the shortest decimal that identifies it.
      boolean fractional =
          !source.contains("INT")
              && !target.contains("INT")
              && (type.isFloatingPoint() || !Sql.isExactNumber(source));
      String reversibleAsText =
          formatTryCast(formatTryCast(cast, "VARCHAR"), source) + " = " + value;
      return keepIf(fractional ? reversible + " OR " + reversibleAsText : reversible, cast);
    }
    if (type == PrimitiveType.STRING && source.matches("UUID|JSON|ENUM\\(.*")) {
      return cast;
    }
    if (type == PrimitiveType.STRING && source.equals("BLOB")) {
      return "TRY(decode(" + value + "))";
    }
    return type == PrimitiveType.BINARY && source.equals("VARCHAR")
        ? "encode(" + value + ")"
        : Sql.formatNull(type);
  }

  private static String convertTemporal(String value, String source, Type type) {
    String target = Sql.formatType(type);
    boolean zoned = source.contains("ZONE") || source.contains("TZ");
    if (source.equals(target)) {
      return keepIf("isfinite(" + value + ")", value);
    }
    if (zoned && type != PrimitiveType.TIMESTAMP) {
      return Sql.formatNull(type);
    }
    if (!zoned && type == PrimitiveType.TIMESTAMP) {
      return Sql.assumeUtc(convertTemporal(value, source, PrimitiveType.TIMESTAMP_NTZ));
    }
    String cast = formatTryCast(value, target);
    return keepIf(
        "isfinite(%s) AND %s = %s".formatted(cast, formatTryCast(cast, source), value), cast);
  }

  private static boolean isNumber(String typeName) {
    return Sql.isExactNumber(typeName) || typeName.matches("FLOAT|DOUBLE");
  }

  private static boolean isTemporal(String typeName) {
    return typeName.equals("DATE") || typeName.startsWith("TIMESTAMP");
  }

  static String keepIf(String condition, String value) {
    return "CASE WHEN " + condition + " THEN " + value + " END";
  }

  private static String formatTryCast(String value, String typeName) {
    return "TRY_CAST(" + value + " AS " + typeName + ")";
  }

  private static String formatMatch(String text, String pattern) {
    return "regexp_full_match(" + text + ", " + quoteText(pattern) + ")";
  }

  private static String formatStrptime(String text, String format) {
    String parsed = "try_strptime(" + text + ", " + quoteText(format) + ")";
    // With any format, DuckDB reads these words as 1900-01-01.
    String valid = "NOT " + formatMatch(text, "(?i)\\s*(-?infinity|epoch)\\s*");
    if (format.contains("%Y")) {
      String micros = format.contains("%n") ? formatTryCast(parsed, "TIMESTAMPTZ") : parsed;
      // DuckDB's %Y also takes the "24" of 01/02/24, as the year 24.
      valid +=
          " AND (%1$s >= 1000 OR contains(%2$s, lpad(CAST(%1$s AS VARCHAR), 4, '0')))"
              .formatted("year(" + micros + ")", text);
    }
    if (format.contains("%Z")) {
      // DuckDB takes BST for Bangladesh, and applies daylight saving time to PST.
      valid += " AND " + formatMatch(text, ".*(UTC|GMT|[A-Za-z]/[A-Za-z]).*");
    }
    return keepIf(valid, parsed);
  }
}
