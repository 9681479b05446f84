package io.tablelog.data.engine;

import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import io.tablelog.data.input.TextParser;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBScalarFunctionBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Makes {@link TextParser} a SQL function, because DuckDB's own casts from text round and guess.
 */
public final class TextFunction {
  private static final String NAME = "__tablelog_normalize_text";
  private static final Map<String, Type> TYPES_BY_NAME = new ConcurrentHashMap<>();

  private TextFunction() {}

  /**
   * Returns an expression that converts {@code text} to a scalar {@code type}, or is NULL if it is
   * invalid.
   */
  public static String formatCall(String text, Type type) {
    return Sql.formatCast("%s(%s, %s)".formatted(NAME, text, Sql.quoteText(type.toString())), type);
  }

  /** Returns a constant, or throws {@link IllegalArgumentException} if {@code text} is invalid. */
  public static String formatLiteral(String text, Type type) {
    Object value = TextParser.DEFAULT.parseText(type, text);
    if (value == null) {
      throw new IllegalArgumentException("A blank string is not a valid " + type);
    }
    return Sql.formatCast(Sql.quoteText(formatObject(value, type)), type);
  }

  private static String formatObject(Object value, Type type) {
    // A Value does not keep the sign of zero.
    return type.isFloatingPoint()
        ? value.toString()
        : Scalars.formatValue(Value.of(type, value), type);
  }

  static void registerFunction(Connection connection) throws SQLException {
    try (DuckDBScalarFunctionBuilder builder = DuckDBFunctions.scalarFunction()) {
      builder
          .withName(NAME)
          .withParameters(String.class, String.class)
          .withReturnType(String.class)
          .withFunction(TextFunction::normalizeText)
          .register(connection);
    }
  }

  private static @Nullable String normalizeText(@Nullable String text, String typeName) {
    Type type = TYPES_BY_NAME.computeIfAbsent(typeName, Type::parseText);
    try {
      Object value = text == null ? null : TextParser.DEFAULT.parseText(type, text);
      return value == null ? null : formatObject(value, type);
    } catch (IllegalArgumentException e) {
      // The calling query reports the value with its row and column.
      return null;
    }
  }
}
