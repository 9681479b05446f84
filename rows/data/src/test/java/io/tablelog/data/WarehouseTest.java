package io.tablelog.data;

import static io.tablelog.data.engine.Sql.quoteText;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.input.RowSource;
import io.tablelog.data.sql.SqlDialect;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.ProgressListener;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A local warehouse and an engine for each test, with plain DuckDB as the reference. */
abstract class WarehouseTest {
  @TempDir Path directory;
  Catalog catalog;
  DataEngine engine;
  Connection reference;
  ProgressListener progress = ProgressListener.NONE;

  @BeforeEach
  void openWarehouse() throws SQLException {
    catalog = Catalog.openWarehouse(directory.resolve("warehouse").toString());
    engine = configureEngine().build();
    reference =
        DriverManager.getConnection("jdbc:duckdb:;threads=2;autoinstall_known_extensions=false");
    executeReference("SET TimeZone = 'UTC'");
  }

  DataEngine.Builder configureEngine() {
    return DataEngine.builder()
        .setThreadCount(4)
        .setFileAccessAllowed(true)
        .setTemporaryDirectory(directory.resolve("temporary"))
        .setImportJournalDirectory(directory.resolve("journals"))
        .setProgressListener(
            (phase, completedCount, totalCount) ->
                progress.reportProgress(phase, completedCount, totalCount));
  }

  void setDialect(SqlDialect dialect) {
    engine.close();
    engine = configureEngine().setDialect(dialect).build();
  }

  @AfterEach
  void closeWarehouse() throws SQLException {
    reference.close();
    engine.close();
    catalog.close();
    assertThat(directory.resolve("temporary")).isEmptyDirectory();
  }

  Table createTable(String schema, String... partitionColumns) {
    return catalog.createTable("t", TableDefinition.parseText(schema, partitionColumns));
  }

  static List<Object> createRow(Object... values) {
    return Arrays.asList(values);
  }

  static RowSource createSource(List<?>... rows) {
    return RowSource.ofRows(List.of(rows));
  }

  @CanIgnoreReturnValue
  JobResult appendRows(Table table, List<?>... rows) {
    return engine.appendRows(table, createSource(rows)).commitWithoutBatchId();
  }

  @CanIgnoreReturnValue
  JobResult appendFile(Table table, Path path) {
    return engine.appendRows(table, RowSource.ofFiles(List.of(path))).commitWithoutBatchId();
  }

  List<List<Object>> queryRows(String sql) {
    return engine.runQuery(catalog, sql).readAllRows();
  }

  /** Returns all rows of table "t", sorted, in DuckDB's text form. */
  List<String> readTable() {
    return queryRows(
            "SELECT concat_ws('|', *COLUMNS(*)) FROM (SELECT coalesce(COLUMNS(*)::VARCHAR, 'NULL') FROM t) ORDER BY 1")
        .stream()
        .map(row -> (String) row.get(0))
        .toList();
  }

  List<DataFile> listFiles(Table table) {
    return table.getSnapshot().scanFiles(Predicates.alwaysTrue());
  }

  Path writeFile(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }

  /** Writes the result of {@code query} with plain DuckDB. */
  @CanIgnoreReturnValue
  Path writeParquet(String name, String query, String... options) throws Exception {
    Path path = directory.resolve(name);
    Files.createDirectories(path.getParent());
    executeReference(
        "COPY (%s) TO %s (%s)"
            .formatted(
                query,
                quoteText(path.toString()),
                String.join(", ", Lists.asList("FORMAT parquet", options))));
    return path;
  }

  void executeReference(String sql) throws SQLException {
    try (Statement statement = reference.createStatement()) {
      statement.execute(sql);
    }
  }

  List<String> queryReference(String sql) throws SQLException {
    try (Statement statement = reference.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<String> texts = new ArrayList<>();
      while (result.next()) {
        texts.add(result.getString(1));
      }
      return texts;
    }
  }
}
