package io.tablelog.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.tablelog.client.Catalog;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.SortedFiles;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.compaction.CompactionScope;
import io.tablelog.jobs.compaction.IncompleteCompactionException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MaintenanceWorkerTest extends WarehouseTest {
  private static final Duration SHORT_INTERVAL = Duration.ofMillis(100);

  @Test
  void compactsFullTiersAndLaterIdlePartitions() {
    appendFiles(0, 20, 1);
    appendFiles(1, 3, 1);

    assertThat(runOnce(Duration.ZERO).removedFileCount()).isEqualTo(20);
    assertThat(listFiles(1)).hasSize(3);
    assertThat(runOnce(Duration.ofHours(2)).removedFileCount()).isEqualTo(3);
    assertExpectedRows();
  }

  @Test
  void followsTheTablesProperties() {
    appendFiles(0, 20, 1);
    table.alterTable(SchemaChange.setProperty("maintenance", "false"));
    assertThat(runOnce(Duration.ZERO).removedFileCount()).isZero();

    table.alterTable(
        SchemaChange.setProperty("maintenance", "true"),
        SchemaChange.setProperty("target-file-size", "100"));
    assertThat(runOnce(Duration.ZERO).removedFileCount()).isZero();

    table.alterTable(SchemaChange.setProperty("target-file-size", "1MiB"));
    assertThat(runOnce(Duration.ZERO).removedFileCount()).isEqualTo(20);
    assertThatThrownBy(() -> table.alterTable(SchemaChange.setProperty("target-file-size", "0")))
        .hasMessageContaining("target-file-size");
  }

  @Test
  void purgesIdleTableOnlyNearTheDeadline() {
    appendFiles(0, 1, 100);
    deleteRow(7);

    MaintenanceStatus early = runOnce(Duration.ofDays(13));
    assertThat(early.removedFileCount()).isZero();
    assertThat(early.purgeByteCount()).isEqualTo(listFiles(0).get(0).getByteCount());
    Duration remaining =
        Duration.between(Instant.now(), Instant.ofEpochMilli(early.purgeDeadlineMs()));
    assertThat(remaining).isBetween(Duration.ofDays(19), Duration.ofDays(21));

    MaintenanceStatus late = runOnce(remaining);
    assertThat(late.purgeByteCount()).isZero();
    assertThat(late.purgeDeadlineMs()).isNull();
    assertThat(table.getSnapshot().getDeletedRowCount()).isZero();
    assertExpectedRows();
  }

  @Test
  void purgesButDoesNotCompactWithMaintenanceOff() {
    table.alterTable(SchemaChange.setProperty("maintenance", "false"));
    appendFiles(0, 3, 100);
    deleteRow(7);

    MaintenanceStatus early = runOnce(Duration.ofDays(13));
    assertThat(early.removedFileCount()).isZero();
    assertThat(early.purgeByteCount()).isPositive();

    assertThat(runOnce(Duration.ofDays(20)).removedFileCount()).isOne();
    assertThat(table.getSnapshot().getDeletedRowCount()).isZero();
    assertExpectedRows();
  }

  @Test
  void compactsThePartitionOfAnUnreadableFile() throws Exception {
    appendFiles(0, 25, 1);
    DataFile damaged = listFiles(0).get(11);
    Files.writeString(Path.of(table.getLocation(damaged)), "damaged");
    MaintenanceWorker worker = createWorker(Duration.ZERO, SHORT_INTERVAL);
    worker.startMaintenance();
    waitUntil(() -> listFiles(0).size() < 20);
    appendFiles(0, 20, 1);
    waitUntil(() -> listFiles(0).size() < 20);

    assertThat(listFiles(0)).contains(damaged);
    assertThat(worker.listStatuses().get(0).failureCount()).isOne();
  }

  @Test
  void findsTableThatIsCreatedAgain() throws Exception {
    Files.writeString(Files.createDirectory(directory.resolve("notes")).resolve("a.txt"), "text");
    MaintenanceWorker worker = createWorker(Duration.ZERO, SHORT_INTERVAL);
    worker.startMaintenance();
    waitUntil(() -> !worker.listStatuses().isEmpty());
    catalog.dropTable("t");
    table = catalog.createTable("t", DEFINITION);
    appendFiles(0, 20, 1);

    waitUntil(() -> listFiles(0).size() < 15);
    assertThat(worker.listStatuses()).extracting(MaintenanceStatus::table).containsExactly("t");
  }

  @Test
  void keepsRowsExactWithSeveralWorkersBesideAppendsAndDeletes() throws Exception {
    for (int index = 0; index < 3; index++) {
      createWorker(Duration.ZERO, SHORT_INTERVAL).startMaintenance();
    }
    appendFiles(0, 10, 10);
    CompletableFuture<Void> deletes =
        CompletableFuture.runAsync(() -> IntStream.range(0, 30).forEach(id -> deleteRow(3 * id)));
    IntStream.range(0, 4).parallel().forEach(partition -> appendFiles(partition, 70, 10));
    deletes.join();

    waitUntil(() -> IntStream.range(0, 4).allMatch(partition -> listFiles(partition).size() < 25));
    assertExpectedRows();
  }

  @Test
  void compactsAnIdlePartitionOfATableThatIsBeingWritten() {
    appendFiles(0, 5, 1);
    Catalog later = openCatalog(Duration.ofDays(1));
    table = later.loadTable("t");
    appendFiles(1, 2, 1);

    var unused =
        engine
            .createCompactor(table, CompactionOptions.DEFAULT.withScope(CompactionScope.DUE))
            .runPass();

    assertThat(listFiles(0)).hasSize(1);
    assertThat(listFiles(1)).hasSize(2);
  }

  @Test
  void compactsOtherPartitionsDespiteADamagedPuffinObjectOfMany() {
    engine
        .appendRows(
            table,
            RowSource.ofRows(
                IntStream.range(0, 110 * 10)
                    .mapToObj(index -> List.of(index % 10, index / 10))
                    .toList()))
        .commitWithoutBatchId();
    engine.deleteRows(table, "id = 0").commitWithoutBatchId();
    table
        .getObjectStore()
        .putObject(listFiles(0).get(0).findDeletionVector().orElseThrow().path(), new byte[1])
        .join();
    appendFiles(1000, 2, 1);

    assertThatThrownBy(
            engine.createCompactor(table, CompactionOptions.DEFAULT.withScope(CompactionScope.ALL))
                ::runPass)
        .isInstanceOf(IncompleteCompactionException.class);

    assertThat(listFiles(1000)).hasSize(1);
  }

  /** With the long prefix, all truncated bounds are equal. */
  @ParameterizedTest
  @CsvSource({"0, 1", "70, 1000"})
  void clustersAnIdlePartitionOnce(int prefixLength, int maxMatchCount) {
    Table sorted =
        catalog.createTable(
            "sorted",
            TableDefinition.parseText("name string, payload bigint")
                .withProperties(Map.of("sort-by", "name", "target-file-size", "200KiB")));
    Random random = new Random(1);
    String prefix = "p".repeat(prefixLength);
    for (int index = 0; index < 6; index++) {
      engine
          .appendRows(
              sorted,
              RowSource.ofRows(
                  Stream.generate(
                          () -> List.of(prefix + random.nextInt(1 << 30), random.nextLong()))
                      .limit(10_000)
                      .toList()))
          .commitWithoutBatchId();
    }
    engine.deleteRows(sorted, "payload % 100 = 0").commitWithoutBatchId();
    String query = "SELECT count(*), bit_xor(hash(name, payload))::VARCHAR FROM sorted";
    List<List<Object>> expected = engine.runQuery(catalog, query).readAllRows();
    assertThat(sorted.getSnapshot().scanFiles(Predicates.equal("name", prefix + 5)))
        .hasSizeGreaterThanOrEqualTo(6);

    createWorker(Duration.ofDays(1), SHORT_INTERVAL).runOnce();
    long version = sorted.getSnapshot().getVersion();
    createWorker(Duration.ofDays(2), SHORT_INTERVAL).runOnce();

    Snapshot head = sorted.getSnapshot();
    assertThat(head.getVersion()).isEqualTo(version);
    assertThat(head.scanFiles(Predicates.alwaysTrue()))
        .hasSizeGreaterThan(1)
        .allMatch(
            file ->
                SortedFiles.findRunId(
                        file, List.of(head.getDefinition().getSchema().getField("name")))
                    .isPresent());
    for (int key = 10; key < 100; key++) {
      assertThat(head.scanFiles(Predicates.equal("name", prefix + key)))
          .hasSizeLessThanOrEqualTo(maxMatchCount);
    }
    assertThat(engine.runQuery(catalog, query).readAllRows()).isEqualTo(expected);
  }

  private MaintenanceStatus runOnce(Duration clockOffset) {
    return Iterables.getOnlyElement(
        createWorker(clockOffset, WorkerSettings.DEFAULT.interval()).runOnce());
  }

  private MaintenanceWorker createWorker(Duration clockOffset, Duration interval) {
    MaintenanceWorker worker =
        new MaintenanceWorker(
            openCatalog(clockOffset),
            new WorkerSettings(
                Optional.empty(),
                interval,
                2,
                WorkerSettings.DEFAULT.temporaryDirectory(),
                false,
                Map.of()));
    closer.register(worker::close);
    return worker;
  }
}
