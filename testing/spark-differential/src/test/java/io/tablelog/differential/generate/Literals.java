package io.tablelog.differential.generate;

import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructType;

/** Generates SQL constants of an exact type. */
final class Literals {
  /** Most constants are among the first values of their type, so that conditions match rows. */
  private static final int COMMON_VALUE_COUNT = 3;

  private final Choices choices;

  Literals(Choices choices) {
    this.choices = choices;
  }

  String generateLiteral(DataType type) {
    return choices.drawChance(12) ? "CAST(NULL AS " + type.sql() + ")" : generateNonNull(type);
  }

  String generateNonNull(DataType type) {
    if (type instanceof StructType struct) {
      List<String> fields =
          Stream.of(struct.fields())
              .map(field -> "'" + field.name() + "', " + generateLiteral(field.dataType()))
              .toList();
      return "named_struct(" + String.join(", ", fields) + ")";
    } else if (type instanceof ArrayType array) {
      return choices.drawChance(20)
          ? "CAST(array() AS " + type.sql() + ")"
          : "array(" + choices.generateList(1, 3, () -> generateLiteral(array.elementType())) + ")";
    } else if (type instanceof MapType map) {
      List<String> entries =
          choices.pickSubset(listCommonValues(map.keyType()), 0, 2).stream()
              .map(key -> key + ", " + generateLiteral(map.valueType()))
              .toList();
      return entries.isEmpty()
          ? "CAST(map() AS " + type.sql() + ")"
          : "map(" + String.join(", ", entries) + ")";
    }
    return choices.drawChance(55) ? pickCommonValue(type) : choices.pickElement(listValues(type));
  }

  String pickCommonValue(DataType type) {
    return choices.pickElement(listCommonValues(type));
  }

  private static List<String> listCommonValues(DataType type) {
    return listValues(type).stream().limit(COMMON_VALUE_COUNT).toList();
  }

  private static List<String> listValues(DataType type) {
    if (type instanceof DecimalType decimal) {
      String maximum = "9".repeat(decimal.precision()) + "E-" + decimal.scale();
      return formatValues(
          "%sBD::" + type.sql(),
          "1",
          "2",
          "-1",
          "0",
          "1E-" + decimal.scale(),
          maximum,
          "-" + maximum);
    }
    return switch (type.sql()) {
      case "BOOLEAN" -> List.of("true", "false");
      case "INT" -> List.of("1", "2", "3", "0", "-1", "7", "16777217", "2147483647", "-2147483648");
      case "BIGINT" ->
          formatValues(
              "%sL",
              "1",
              "2",
              "3",
              "0",
              "-1",
              "7",
              "2147483648",
              "9007199254740993",
              "9223372036854775807",
              "-9223372036854775808");
      case "FLOAT" ->
          formatValues(
              "float('%s')",
              "0.1",
              "NaN",
              "0.0",
              "-0.0",
              "-1.5",
              "Infinity",
              "-Infinity",
              "1.4E-45",
              "3.4028235E38");
      case "DOUBLE" ->
          formatValues(
              "double('%s')",
              "0.1",
              "NaN",
              "0.0",
              "-0.0",
              "-1.5",
              "Infinity",
              "-Infinity",
              "4.9E-324",
              "1.7976931348623157E308");
      case "STRING" ->
          List.of(
              "'a'",
              "'ab'",
              "'b'",
              "''",
              "'A'",
              "'a '",
              "'null'",
              "'1'",
              "'a/b=%c_'",
              "'é'",
              "'\\uFFFD'",
              "'😀'",
              "'\\U0010FFFF'",
              "'a\\u0000'",
              "repeat('é', 70)",
              "concat(repeat('é', 70), 'z')",
              "repeat('z', 4200)");
      case "BINARY" ->
          List.of(
              "X'01'",
              "X'80'",
              "X'0100'",
              "X''",
              "X'00'",
              "X'7F'",
              "X'FF'",
              "unhex(repeat('FF', 80))");
      case "DATE" ->
          formatValues(
              "DATE'%s'",
              "2026-01-01",
              "2026-01-02",
              "2026-03-08",
              "1970-01-01",
              "1969-12-31",
              "1582-10-10",
              "0001-01-01",
              "9999-12-31");
      case "TIMESTAMP", "TIMESTAMP_NTZ" ->
          formatValues(
              type.sql() + "'%s'",
              "2026-01-01 00:00:00",
              "2026-01-01 00:00:00.000001",
              "2026-03-08 02:30:00",
              "1969-12-31 23:59:59.999999",
              "1582-10-10 12:00:00",
              "0001-01-02 00:00:00",
              "9999-12-30 23:59:59.999999");
      default -> throw new IllegalArgumentException("No values are defined for type=" + type.sql());
    };
  }

  private static List<String> formatValues(String template, String... values) {
    return Stream.of(values).map(template::formatted).toList();
  }
}
