package io.tablelog.data.engine;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Makes an unknown column such as {@code user} an error. DuckDB binds such a name to a function
 * without arguments, so a mistyped column would be a constant, and could match every row.
 */
final class ValueKeywords {
  private static final Map<String, String> KEYWORDS_BY_FUNCTION =
      Map.of(
          "current_catalog",
          "current_catalog",
          "current_localtime",
          "localtime",
          "current_role",
          "current_role",
          "current_schema",
          "current_schema",
          "current_user",
          "current_user",
          "session_user",
          "session_user",
          "user",
          "user");
  private static final Pattern BINDING_ERROR =
      Pattern.compile(
          "^Binder Error: Macro \"?("
              + String.join("|", KEYWORDS_BY_FUNCTION.keySet())
              + ")\"?\\(\\) does not support.*",
          Pattern.DOTALL);

  private ValueKeywords() {}

  /** Shadows each function with a macro that has a parameter, so that it binds in no scope. */
  static void shadowFunctions(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String function : KEYWORDS_BY_FUNCTION.keySet()) {
        statement.execute("CREATE MACRO %s(unused) AS NULL".formatted(Sql.quoteName(function)));
      }
    }
  }

  /** Names the unknown column if {@code message} is the binding error of a shadowed function. */
  static String translateMessage(String message) {
    return BINDING_ERROR
        .matcher(message)
        .replaceFirst(
            match ->
                "Binder Error: Column '%s' does not exist"
                    .formatted(KEYWORDS_BY_FUNCTION.get(match.group(1))));
  }
}
