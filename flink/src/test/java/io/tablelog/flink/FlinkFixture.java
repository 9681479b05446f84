package io.tablelog.flink;

import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.flink.configuration.Configuration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A warehouse for each test, read back with DuckDB, which shares no code with the sink. */
@Timeout(300)
abstract class FlinkFixture {
  @TempDir Path directory;
  Catalog catalog;

  @BeforeEach
  void openCatalog() {
    catalog = Catalog.openWarehouse(getWarehouse());
  }

  @AfterEach
  void closeCatalog() {
    catalog.close();
  }

  String getWarehouse() {
    return directory.resolve("warehouse").toString();
  }

  /** Returns the settings of a local cluster that listens on the loopback interface only. */
  static Configuration createConfiguration() {
    return Configuration.fromMap(
        Map.of(
            "rest.address",
            "127.0.0.1",
            "rest.bind-address",
            "127.0.0.1",
            "rest.bind-port",
            "0",
            "jobmanager.bind-host",
            "127.0.0.1",
            "taskmanager.bind-host",
            "127.0.0.1",
            "taskmanager.host",
            "127.0.0.1"));
  }

  /** Returns the first column of {@code SELECT expression} over the table's live files. */
  List<String> queryTable(String tableName, String expression) throws SQLException {
    Table table = catalog.loadTable(tableName);
    String files =
        table.getSnapshot().scanFiles(Predicates.alwaysTrue()).stream()
            .map(file -> "'" + table.getLocation(file) + "'")
            .collect(Collectors.joining(", "));
    List<String> values = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT " + expression + " FROM read_parquet([" + files + "]) t")) {
      while (rows.next()) {
        values.add(rows.getString(1));
      }
    }
    return values;
  }
}
