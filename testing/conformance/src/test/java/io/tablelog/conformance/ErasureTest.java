package io.tablelog.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.google.common.collect.ObjectArrays;
import com.google.common.collect.Streams;
import com.google.common.io.Closer;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.Catalog;
import io.tablelog.client.LeaseInfo;
import io.tablelog.client.Table;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.DataEngine;
import io.tablelog.data.input.RowSource;
import io.tablelog.flink.TablelogSink;
import io.tablelog.maintenance.MaintenanceWorker;
import io.tablelog.maintenance.WorkerSettings;
import io.tablelog.server.ServerSettings;
import io.tablelog.server.TableServer;
import io.tablelog.server.maintenance.CleanupSchedule;
import io.tablelog.storage.LocalObjectStore;
import io.tablelog.storage.ObjectStore;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.types.Row;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Plants values through a running Flink job, deletes them, and searches every stored object. */
@Timeout(600)
@Tag("slow")
class ErasureTest {
  private static final String TABLE = "users";
  private static final String SECRET = "SECRET";
  private static final int INITIAL_ROW_COUNT = 20;

  /** They hold a column's lower bound, a value between the bounds, and a partition value. */
  private static final Map<Long, Row> PLANTED_ROWS =
      Map.of(
          3L, Row.of(3L, SECRET + "@example.com", "north"),
          5L, Row.of(5L, "user-5-" + SECRET, "north"),
          7L, Row.of(7L, "user-7", SECRET + "-region"));

  @TempDir Path warehouse;
  private final Closer closer = Closer.create();
  private final RESTCatalog iceberg = new RESTCatalog();
  private TableServer server;
  private Table table;
  private JobClient stream;

  @AfterEach
  void stopJobs() throws IOException {
    closer.close();
  }

  @Test
  void purgeLeavesNoValueWithARetentionOfOneSecond() throws Exception {
    startJobs(
        ServerSettings.builder(warehouse.toString())
            .setCleanup(Optional.of(new CleanupSchedule(Duration.ofSeconds(1), Optional.empty()))));
    deletePlantedRows();
    runCommand("alter", TABLE, "--set-property=retention=1s");

    CompletableFuture<String> purge =
        CompletableFuture.supplyAsync(() -> runCommand("purge", TABLE));
    while (!purge.isDone()) {
      readUnlessExpired();
    }

    assertThat(purge.join()).contains("The deleted rows are erased.");
    assertErasure();
  }

  @Test
  void dailyMaintenanceLeavesNoValueAfter30Days() throws Exception {
    SimulatedClock clock = new SimulatedClock();
    closer.register(clock::close);
    ObjectStore store = clock.wrapStore(new LocalObjectStore(warehouse));
    closer.register(store::close);
    startJobs(ServerSettings.builder(warehouse.toString()).setObjectStore(store));
    Catalog catalog =
        Catalog.builder().setObjectStore(store).setServers(List.of(server.getAddress())).build();
    closer.register(catalog::close);
    MaintenanceWorker worker = new MaintenanceWorker(catalog, WorkerSettings.DEFAULT);
    closer.register(worker::close);
    deletePlantedRows();
    try (DataEngine engine = DataEngine.builder().setThreadCount(2).build()) {
      engine
          .deleteRows(createPlantedTable(catalog, engine, "idle"), "email = 'SECRET'")
          .commitWithoutBatchId();
      catalog.dropTable(createPlantedTable(catalog, engine, "dropped").getName());
    }
    long flinkLeaseId =
        table.getSnapshot().scanFiles(Predicates.equal("id", 0L)).get(0).findUpload().leaseId();

    for (int day = 1; day <= 30; day++) {
      clock.advanceTime(Duration.ofDays(1));
      waitForRows(table.getSnapshot().getRowCount() + 1);
      // The grace before a lease expires passes in real time.
      var unused =
          catalog.cleanupTable(TABLE, CleanupOptions.DEFAULT.withLeaseGrace(Duration.ofMillis(50)));
      worker.runOnce();
      assertIcebergRows();
    }

    assertThat(table.getLeases()).extracting(LeaseInfo::id).contains(flinkLeaseId);
    assertErasure();
  }

  private void startJobs(ServerSettings.Builder settings) throws Exception {
    server = TableServer.startServer(settings.setWarmsUp(false).build());
    closer.register(server::close);
    Catalog catalog = Catalog.openWarehouse(warehouse.toString());
    closer.register(catalog::close);
    table =
        catalog.createTable(
            TABLE, TableDefinition.parseText("id bigint, email string, region string", "region"));
    closer.register(iceberg).setConf(new org.apache.hadoop.conf.Configuration());
    iceberg.initialize("tablelog", Map.of("uri", server.getHttpUri() + "/iceberg"));

    StreamExecutionEnvironment flink = FlinkConnector.createEnvironment().enableCheckpointing(300);
    flink
        .fromSequence(0, Long.MAX_VALUE - 1)
        .map(ErasureTest::createRow, FlinkConnector.describeRow(Engines.getColumns(table)))
        .sinkTo(
            TablelogSink.builder(warehouse.toString(), TABLE)
                .setServers(List.of(server.getAddress()))
                .setWriterId("stream")
                .build())
        .uid("sink");
    stream = flink.executeAsync();
    closer.register(() -> stream.cancel().join());
    waitForRows(INITIAL_ROW_COUNT);
  }

  private static Table createPlantedTable(Catalog catalog, DataEngine engine, String name) {
    Table planted = catalog.createTable(name, TableDefinition.parseText("email string"));
    engine
        .appendRows(
            planted,
            RowSource.ofRows(
                IntStream.range(0, INITIAL_ROW_COUNT)
                    .mapToObj(id -> List.of(id == 0 ? SECRET : "user"))
                    .toList()))
        .commitWithoutBatchId();
    return planted;
  }

  private static Row createRow(long id) throws InterruptedException {
    Thread.sleep(id < INITIAL_ROW_COUNT ? 0 : 20);
    return PLANTED_ROWS.getOrDefault(
        id, Row.of(id, "user-" + id, id < INITIAL_ROW_COUNT ? "north" : "south"));
  }

  private void deletePlantedRows() throws IOException {
    runCommand("checkpoint", TABLE);
    assertThat(readInitialIds()).hasSize(INITIAL_ROW_COUNT);
    runCommand(
        "delete",
        TABLE,
        "--no-batch-id",
        "--where=email IN ('SECRET@example.com', 'user-5-SECRET') OR region = 'SECRET-region'");
    assertIcebergRows();
    assertThat(table.getSnapshot().getDeletedRowCount()).isPositive();
    assertThat(StoredValues.findKeys(warehouse, SECRET))
        .anyMatch(key -> key.endsWith(".avro"))
        .extracting(key -> key.split("/")[1])
        .contains("data", "log", "metadata");
  }

  private void assertErasure() throws Exception {
    assertThat(StoredValues.findKeys(warehouse, SECRET)).isEmpty();
    runCommand("alter", TABLE, "--set-property=retention=7d");
    waitForRows(table.getSnapshot().getRowCount() + 1);
    assertIcebergRows();
    assertThat(runCommand("history", TABLE, "--limit=10000")).contains("create", "delete");
    assertThat(runCommand("changes", TABLE, "--from=0", "--json"))
        .contains("data/")
        .doesNotContain(SECRET);
    assertThat(table.verifyTable().problems()).isEmpty();
    assertThat(StoredValues.findKeys(warehouse, SECRET)).isEmpty();
  }

  private void assertIcebergRows() throws IOException {
    assertThat(readInitialIds())
        .hasSize(INITIAL_ROW_COUNT - PLANTED_ROWS.size())
        .doesNotHaveDuplicates()
        .doesNotContainAnyElementsOf(PLANTED_ROWS.keySet());
  }

  /** A read may outlast its snapshot and miss an object, but must never return wrong rows. */
  private void readUnlessExpired() throws IOException {
    try {
      assertIcebergRows();
    } catch (RuntimeException failure) {
      if (Throwables.getCausalChain(failure).stream()
          .noneMatch(
              cause ->
                  cause instanceof NotFoundException || cause instanceof FileNotFoundException)) {
        throw failure;
      }
    }
  }

  private List<Object> readInitialIds() throws IOException {
    try (CloseableIterable<Record> rows =
        IcebergGenerics.read(iceberg.loadTable(TableIdentifier.of("default", TABLE)))
            .where(Expressions.lessThan("id", INITIAL_ROW_COUNT))
            .build()) {
      return Streams.stream(rows).map(row -> row.getField("id")).toList();
    }
  }

  private void waitForRows(long rowCount) throws InterruptedException {
    while (table.getSnapshot().getRowCount() < rowCount) {
      assertThat(stream.getJobExecutionResult()).isNotDone();
      Thread.sleep(20);
    }
  }

  @CanIgnoreReturnValue
  private String runCommand(String... arguments) {
    return new CommandLine(warehouse)
        .runCommand(ObjectArrays.concat(arguments, "--servers=" + server.getAddress()));
  }
}
