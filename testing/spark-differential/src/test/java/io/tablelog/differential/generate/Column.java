package io.tablelog.differential.generate;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.util.QuotingUtils;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DoubleType;
import org.apache.spark.sql.types.FloatType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructType;

/** A column or a nested field, with the SQL text that refers to it. */
record Column(String sql, DataType type) {
  static List<Column> listFields(StructType struct) {
    return Arrays.stream(struct.fields())
        .map(field -> new Column(QuotingUtils.quoteIfNeeded(field.name()), field.dataType()))
        .toList();
  }

  /** Returns {@code columns} and, recursively, the fields of those that are structs. */
  static List<Column> expandStructs(List<Column> columns) {
    return columns.stream()
        .flatMap(
            column ->
                Stream.concat(Stream.of(column), expandStructs(column.listChildren()).stream()))
        .toList();
  }

  static List<Column> qualifyColumns(String qualifier, List<Column> columns) {
    return columns.stream()
        .map(column -> new Column(qualifier + "." + column.sql, column.type))
        .toList();
  }

  static List<Column> filterScalars(List<Column> columns) {
    return columns.stream().filter(Column::isScalar).toList();
  }

  static String joinColumns(List<Column> columns, Function<Column, String> formatter) {
    return String.join(", ", columns.stream().map(formatter).toList());
  }

  static String joinNames(List<Column> columns) {
    return joinColumns(columns, Column::sql);
  }

  List<Column> listChildren() {
    return type instanceof StructType struct ? qualifyColumns(sql, listFields(struct)) : List.of();
  }

  boolean isScalar() {
    return !(type instanceof StructType || type instanceof ArrayType || type instanceof MapType);
  }

  /** Since -0.0 equals 0.0, an aggregate of such a column may return either. */
  boolean isFloatingPoint() {
    return type instanceof FloatType || type instanceof DoubleType;
  }

  boolean isKey() {
    return sql.equals(TableLayout.KEY);
  }
}
