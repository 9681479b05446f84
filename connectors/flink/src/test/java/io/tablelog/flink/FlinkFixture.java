package io.tablelog.flink;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.flink.row.RowConverter;
import io.tablelog.flink.sink.SinkSettings;
import io.tablelog.flink.sink.WriteResult;
import io.tablelog.flink.sink.write.BatchWriter;
import io.tablelog.flink.sink.write.TablelogSinkWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.metrics.groups.UnregisteredMetricsGroup;
import org.apache.flink.runtime.client.JobStatusMessage;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A warehouse for each test, read back with DuckDB, which shares no code with the sink. */
@Timeout(300)
abstract class FlinkFixture {
  private static MiniCluster cluster;

  /**
   * Deleted only after the cluster has stopped. An earlier deletion could fail a source's
   * enumerator while its job ends, upon which Flink restarts the tasks and exits its process.
   */
  @TempDir static Path classDirectory;

  Path directory;
  Catalog catalog;

  @BeforeAll
  static void startCluster() throws Exception {
    Configuration configuration = createConfiguration();
    configuration.setString("metrics.reporter.test.factory.class", MetricCollector.class.getName());
    cluster =
        new MiniCluster(
            new MiniClusterConfiguration.Builder()
                .setConfiguration(configuration)
                .setNumSlotsPerTaskManager(8)
                .build());
    cluster.start();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void openCatalog() throws IOException {
    directory = Files.createTempDirectory(classDirectory, "test");
    catalog = Catalog.openWarehouse(getWarehouse());
  }

  /** A job that a failed test has left would keep its slots from the next tests. */
  @AfterEach
  void cancelJobs() throws Exception {
    for (JobStatusMessage job : cluster.listJobs().get()) {
      if (!job.getJobState().isTerminalState()) {
        var unused = cluster.cancelJob(job.getJobId());
      }
    }
  }

  @AfterEach
  void closeCatalog() {
    catalog.close();
  }

  String getWarehouse() {
    return directory.resolve("warehouse").toString();
  }

  TablelogSink.Builder createSink() {
    return TablelogSink.builder(getWarehouse(), "t");
  }

  static TablelogSinkWriter createWriter(TablelogSink.Builder sink) {
    SinkSettings settings = sink.loadSettings();
    return new TablelogSinkWriter(
        settings.openTable("test"),
        settings,
        BatchWriter.createAppendFactory(
            settings.definition(),
            (files, row) ->
                files.writeRow(new RowConverter(settings.definition()).convertRow(row))),
        UnregisteredMetricsGroup.createSinkWriterMetricGroup());
  }

  static WriteResult finishBatch(TablelogSinkWriter writer) throws IOException {
    return Iterables.getOnlyElement(writer.prepareCommit());
  }

  /** Polls {@code condition} until it holds or the test times out. */
  static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(10);
    }
  }

  /** Asserts that table t has each id below {@code rowCount} once, and no other row. */
  void assertIdsBelow(long rowCount) throws SQLException {
    assertThat(queryTable("t", "id"))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, rowCount).mapToObj(Long::toString).toList());
  }

  static StreamExecutionEnvironment createEnvironment(Map<String, String> settings) {
    Configuration configuration = createConfiguration();
    settings.forEach(configuration::setString);
    configuration.setString("execution.target", "remote");
    configuration.setString("execution.attached", "true");
    configuration.setString("rest.port", "" + cluster.getRestAddress().join().getPort());
    return new StreamExecutionEnvironment(configuration).setParallelism(2);
  }

  static void executeJob(JobGraph job) throws Exception {
    cluster.executeJobBlocking(job);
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
