package io.tablelog.data.engine;

import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;

/** Moves scalars between DuckDB and Java as text, without loss and without time zones. */
public final class Scalars {
  private Scalars() {}

  /** Returns an expression whose text {@link #parseExported} reads. */
  public static String exportExpression(String expression, Type type) {
    if (!(type instanceof PrimitiveType primitive)) {
      return expression;
    }
    return switch (primitive) {
      case BOOLEAN, INT, BIGINT, DOUBLE, STRING -> expression;
      case FLOAT -> "CAST(" + expression + " AS DOUBLE)";
      case BINARY -> "hex(" + expression + ")";
      case DATE -> "(" + expression + " - DATE '1970-01-01')";
      case TIMESTAMP, TIMESTAMP_NTZ -> "epoch_us(" + expression + ")";
    };
  }

  /** Returns a literal for {@link Value#of} or a predicate. */
  public static Object parseExported(String text, Type type) {
    if (!(type instanceof PrimitiveType primitive)) {
      return new BigDecimal(text);
    }
    return switch (primitive) {
      case BOOLEAN -> Boolean.valueOf(text);
      case INT, BIGINT, DATE, TIMESTAMP, TIMESTAMP_NTZ -> new BigDecimal(text);
      case FLOAT, DOUBLE -> Double.valueOf(text.replace("inf", "Infinity").replace("nan", "NaN"));
      case STRING -> text;
      case BINARY -> HexFormat.of().parseHex(text);
    };
  }

  /** Returns text that DuckDB casts to {@code value}. */
  public static String formatValue(Value value, Type type) {
    if (type == PrimitiveType.BINARY) {
      return HexFormat.of().withPrefix("\\x").formatHex(value.toBytes());
    }
    String text =
        type == PrimitiveType.TIMESTAMP_NTZ
            ? ((LocalDateTime) value.toObject(type)).format(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
            : value.formatAs(type);
    // ISO 8601 gives a year after 9999 a plus sign, which DuckDB does not read.
    return type != PrimitiveType.STRING && text.startsWith("+") ? text.substring(1) : text;
  }
}
