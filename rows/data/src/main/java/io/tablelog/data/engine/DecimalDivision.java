package io.tablelog.data.engine;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.sql.Connection;
import java.sql.SQLException;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBScalarFunctionBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Divides decimals in SQL. DuckDB's operator divides them as doubles, and its {@code
 * decimal_division} refuses wide types.
 */
public final class DecimalDivision {
  private static final String NAME = "__tablelog_divide";

  /** Exceeds the scale of every decimal type, so the cast of a truncated quotient rounds once. */
  private static final int INTERMEDIATE_SCALE = 39;

  private DecimalDivision() {}

  /** Returns the quotient of two exact numbers, rounded half away from zero to {@code scale}. */
  public static String formatCall(String dividend, String divisor, int scale) {
    return "CAST(%s(CAST(%s AS VARCHAR), CAST(%s AS VARCHAR)) AS DECIMAL(38,%s))"
        .formatted(NAME, dividend, divisor, scale);
  }

  static void registerFunction(Connection connection) throws SQLException {
    try (DuckDBScalarFunctionBuilder builder = DuckDBFunctions.scalarFunction()) {
      builder
          .withName(NAME)
          .withParameters(String.class, String.class)
          .withReturnType(String.class)
          .withFunction(DecimalDivision::divideNumbers)
          .register(connection);
    }
  }

  private static @Nullable String divideNumbers(
      @Nullable String dividend, @Nullable String divisor) {
    return dividend == null || divisor == null
        ? null
        : new BigDecimal(dividend)
            .divide(new BigDecimal(divisor), INTERMEDIATE_SCALE, RoundingMode.DOWN)
            .toPlainString();
  }
}
