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
        // The sum turns only a date into a timestamp. An overload for dates would also get every
        // operand whose type is unknown when the macro expands, such as an aggregate.
        statement.execute(
            "CREATE MACRO %s(unit, operand) AS system.main.date_trunc(unit, operand + INTERVAL '0 seconds')"
                .formatted(function));
      }
    }
  }
}
