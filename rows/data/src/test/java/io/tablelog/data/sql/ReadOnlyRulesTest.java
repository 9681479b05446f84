package io.tablelog.data.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReadOnlyRulesTest {
  @Test
  void classifiesEveryVolatileFunctionOfDuckDb() throws SQLException {
    Set<String> names = new HashSet<>(Set.of("pg_sleep"));
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                "SELECT function_name FROM duckdb_functions() WHERE (has_side_effects OR stability = 'VOLATILE') AND function_name <> 'error'")) {
      while (result.next()) {
        names.add(result.getString(1));
      }
    }
    assertThat(names)
        .isEqualTo(Sets.union(ReadOnlyRules.RANDOM_FUNCTIONS, ReadOnlyRules.STATEFUL_FUNCTIONS));
  }
}
