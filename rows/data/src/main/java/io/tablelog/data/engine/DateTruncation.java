package io.tablelog.data.engine;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/**
 * Makes {@code date_trunc} take a date for its midnight. DuckDB 2.0.0 rewrites a comparison of the
 * result as a range of dates, which is empty for a unit below a day.
 */
final class DateTruncation {
  private DateTruncation() {}

  static void shadowFunctions(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String function : List.of("date_trunc", "datetrunc")) {
        statement.execute(
            ("CREATE MACRO %s(unit, operand) AS system.main.date_trunc(unit, operand),"
                    + " (unit, operand DATE) AS system.main.date_trunc(unit, CAST(operand AS TIMESTAMP))")
                .formatted(function));
      }
    }
  }
}
