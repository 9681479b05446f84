package io.tablelog.data.staging;

import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.engine.TextFunction;
import io.tablelog.data.engine.ValueType;

/**
 * Writes expressions that convert a scalar to a column's type, and are NULL if that would change
 * its value. DuckDB's own casts round, truncate and guess.
 */
public final class ScalarConversions {
  private ScalarConversions() {}

  /** Converts a value of DuckDB's type {@code source}. */
  public static String convertValue(String value, String source, Type type) {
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
    if (Sql.isFloatingPoint(source) && type instanceof DecimalType decimal) {
      String converted = formatTryCast(Sql.formatWidestDecimal(value, decimal.scale()), target);
      return keepIf(
          formatTryCast(formatTryCast(converted, "VARCHAR"), source) + " = " + value, converted);
    }
    if (isNumber(source) && isNumber(target)) {
      // A binary fraction also stands for the shortest decimal that identifies it.
      boolean fractional = !source.contains("INT") && type.isFloatingPoint();
      String reversibleAsText =
          formatTryCast(formatTryCast(cast, "VARCHAR"), source) + " = " + value;
      return keepIf(fractional ? reversible + " OR " + reversibleAsText : reversible, cast);
    }
    if (source.equals("VARCHAR") && type != PrimitiveType.BINARY) {
      return TextFunction.formatCall(value, type);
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
    return Sql.isExactNumber(typeName) || Sql.isFloatingPoint(typeName);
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
}
