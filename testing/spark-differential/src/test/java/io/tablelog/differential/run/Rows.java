package io.tablelog.differential.run;

import java.util.HexFormat;
import java.util.List;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import scala.jdk.javaapi.CollectionConverters;

/** Formats rows as text that is equal for equal values, and distinguishes -0.0 from 0.0. */
public final class Rows {
  private Rows() {}

  /** Returns the rows in sorted order. */
  public static List<String> collectRows(Dataset<Row> rows) {
    return rows.collectAsList().stream().map(Rows::formatValue).sorted().toList();
  }

  private static String formatValue(Object value) {
    if (value instanceof Row row) {
      return formatValue(row.toSeq());
    } else if (value instanceof scala.collection.Seq<?> elements) {
      return CollectionConverters.asJava(elements).stream()
          .map(Rows::formatValue)
          .toList()
          .toString();
    } else if (value instanceof scala.collection.Map<?, ?> map) {
      return CollectionConverters.asJava(map).entrySet().stream()
          .map(entry -> formatValue(entry.getKey()) + ": " + formatValue(entry.getValue()))
          .sorted()
          .toList()
          .toString();
    } else if (value instanceof byte[] bytes) {
      return "X'" + HexFormat.of().formatHex(bytes) + "'";
    }
    return value instanceof String text ? "'" + text + "'" : String.valueOf(value);
  }
}
