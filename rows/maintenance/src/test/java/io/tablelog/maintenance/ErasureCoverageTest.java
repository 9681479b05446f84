package io.tablelog.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Append;
import io.tablelog.client.Backup;
import io.tablelog.client.Catalog;
import io.tablelog.client.ReplicaPromotion;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.ErasureDelay;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.jobs.compaction.IncompleteCompactionException;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Erasure beside fences, renames, failed tasks and unreadable files. */
@Tag("slow")
class ErasureCoverageTest extends WarehouseTest {
  private static final CleanupOptions NO_RETENTION =
      CleanupOptions.DEFAULT.withRetention(Duration.ZERO);

  private volatile Duration elapsedTime = Duration.ZERO;
  private final InstantSource clock = () -> Instant.now().plus(elapsedTime);
  private final ObjectStore store = new MemoryObjectStore(clock);

  @BeforeEach
  void createTableInMemory() {
    catalog = openCatalog(Catalog.builder().setObjectStore(store), clock);
    table = catalog.createTable("t", DEFINITION);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeNamesTheFenceUntilTheTableIsDropped(boolean hasRetention) throws Exception {
    CleanupOptions options = hasRetention ? CleanupOptions.DEFAULT : NO_RETENTION;
    appendFiles(0, 1, 100);
    deleteRow(7);
    String key = getKey(listFiles(0).get(0));
    promoteReplica();

    PurgeResult result = purgeTable(options);

    assertThat(result.complete()).isFalse();
    assertThat(result.retainedUntil()).isNull();
    assertThat(result.delays()).map(delay -> delay.cause().name()).containsExactly("FENCED_TABLE");
    catalog.dropTable("t");
    elapsedTime = Duration.ofDays(8);
    assertThat(purgeTable(options).complete()).isTrue();
    assertThat(store.headObject(key).join()).isEmpty();
  }

  @Test
  void purgesAFencedTableWithoutDeletedRows() throws Exception {
    appendFiles(0, 1, 100);
    promoteReplica();

    PurgeResult result = purgeTable(NO_RETENTION);

    assertThat(result.complete()).isTrue();
    assertThat(result.delays()).isEmpty();
  }

  @Test
  void workerKeepsTheBacklogOfAFencedTableAndFails() {
    appendFiles(0, 1, 100);
    deleteRow(7);
    promoteReplica();
    elapsedTime = Duration.ofDays(21);
    MaintenanceWorker worker = createWorker(Optional.empty());

    assertThatThrownBy(worker::runOnce).hasMessageContaining("fenced");
    assertThatThrownBy(worker::runOnce).hasMessageContaining("fenced");

    assertThat(worker.listStatuses().get(0).purgeDeadlineMs()).isLessThan(clock.millis());
    catalog.dropTable("t");
    assertThat(worker.runOnce().get(0).purgeDeadlineMs()).isNull();
  }

  @Test
  void namedWorkerErasesEachTableThatHasHadItsName() {
    appendFiles(0, 1, 100);
    deleteRow(7);
    String renamedKey = getKey(listFiles(0).get(0));
    table = catalog.createTable("successor", DEFINITION);
    appendFiles(0, 1, 100);
    deleteRow(107);
    String successorKey = getKey(listFiles(0).get(0));
    reopenCatalog();
    MaintenanceWorker worker = createWorker(Optional.of("t"));
    worker.runOnce();

    catalog.renameTable("t", "former");
    catalog.renameTable("successor", "t");
    for (int dayCount : List.of(21, 29)) {
      elapsedTime = Duration.ofDays(dayCount);
      worker.runOnce();
    }

    assertThat(store.headObject(renamedKey).join()).isEmpty();
    assertThat(store.headObject(successorKey).join()).isEmpty();
  }

  @Test
  void namedWorkerInTheBackgroundFindsTheSuccessor() throws Exception {
    MaintenanceWorker worker = createWorker(Optional.of("t"));
    worker.startMaintenance();
    waitUntil(() -> !worker.listStatuses().isEmpty());
    table = catalog.createTable("successor", DEFINITION);
    appendFiles(0, 20, 1);

    catalog.renameTable("t", "former");
    catalog.renameTable("successor", "t");

    waitUntil(() -> listFiles(0).size() < 20);
    assertThat(worker.listStatuses()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeCoversADroppedTableOfTheSameName(boolean isSuccessorDropped) throws Exception {
    appendFiles(0, 1, 100);
    String key = getKey(listFiles(0).get(0));
    reopenCatalog();
    catalog.dropTable("t");
    catalog.createTable("successor", DEFINITION);
    catalog.renameTable("successor", "t");
    if (isSuccessorDropped) {
      catalog.dropTable("t");
    }

    PurgeResult result = purgeTable(NO_RETENTION);

    assertThat(result.complete()).isFalse();
    assertThat(result.delays())
        .map(ErasureDelay::cause)
        .containsExactly(ErasureDelay.Cause.DROPPED_TABLE);
    assertThat(store.headObject(key).join()).isPresent();
    elapsedTime = Duration.ofDays(8);
    assertThat(purgeTable(NO_RETENTION).complete()).isTrue();
    assertThat(store.headObject(key).join()).isEmpty();
  }

  @Test
  void purgeNamesTheFileOfAFailedTaskUntilItsLeaseCloses() throws Exception {
    appendFiles(1, 2, 1);
    engine.deleteRows(table, "id = 0").commitWithoutBatchId();
    // The lease's listing now lacks a file that it has committed.
    assertThat(purgeTable(NO_RETENTION).delays()).isEmpty();
    DataFile failed;
    try (Append append = table.beginAppend()) {
      failed = writeFile(append);
      append.addFiles(List.of(writeFile(append)));
      append.commitWithoutBatchId();
    }

    assertThat(purgeTable(NO_RETENTION).delays())
        .singleElement()
        .matches(delay -> delay.cause() == ErasureDelay.Cause.UNCOMMITTED_FILES)
        .matches(delay -> delay.message().contains("protects 1 uncommitted"));

    reopenCatalog();
    assertThat(purgeTable(NO_RETENTION).delays()).isEmpty();
    assertThat(store.headObject(getKey(failed)).join()).isEmpty();
  }

  @Test
  void erasesADroppedColumnBesideAnUnreadableFile() {
    appendFiles(0, 2, 10);
    appendFiles(1, 1, 10);
    table.alterTable(
        SchemaChange.setProperty("maintenance", "false"),
        SchemaChange.addColumn("other", PrimitiveType.INT),
        SchemaChange.dropColumn("id"));
    List<DataFile> files = table.getSnapshot().scanFiles(Predicates.alwaysTrue());
    DataFile damaged = listFiles(0).get(0);
    store.putObject(getKey(damaged), new byte[1]).join();
    reopenCatalog();
    elapsedTime = Duration.ofDays(21);

    assertThatThrownBy(createWorker(Optional.empty())::runOnce)
        .isInstanceOf(IncompleteCompactionException.class);

    assertThat(table.getSnapshot().scanFiles(Predicates.alwaysTrue()))
        .hasSize(3)
        .filteredOn(files::contains)
        .containsExactly(damaged);
  }

  private DataFile writeFile(Append append) {
    try (TableWriter writer =
        new TableWriter(
            append.getDefinition(),
            table.getObjectStore(),
            append.getFileAllocator()::allocatePath,
            WriterOptions.DEFAULT)) {
      RowBatch rows = new RowBatch(writer.getColumns());
      rows.appendRow(new Object[] {1, 0});
      writer.writeBatch(rows);
      return writer.finishFiles().get(0);
    }
  }

  private void promoteReplica() {
    reopenCatalog();
    Catalog target =
        openCatalog(Catalog.builder().setWarehouse(directory.resolve("replica").toString()), clock);
    try (Backup backup = Backup.openBackup(catalog, "t", target)) {
      var unused = backup.copyChanges();
    }
    ReplicaPromotion.findReplica(target, "t").promoteAfterFence(catalog);
  }

  /** Releases the lease of the appends, whose expiry would take a grace of real time. */
  private void reopenCatalog() {
    catalog.close();
    catalog = openCatalog(Catalog.builder().setObjectStore(store), clock);
    table = catalog.loadTable("t");
  }

  private String getKey(DataFile file) {
    return table.getDirectory() + "/" + file.getPhysicalPath();
  }

  private PurgeResult purgeTable(CleanupOptions options) throws InterruptedException {
    return createWorker(Optional.empty()).purgeTable("t", Predicates.alwaysTrue(), options);
  }

  private MaintenanceWorker createWorker(Optional<String> tableName) {
    MaintenanceWorker worker =
        new MaintenanceWorker(
            catalog,
            new WorkerSettings(
                tableName,
                Duration.ofMillis(100),
                2,
                WorkerSettings.DEFAULT.temporaryDirectory(),
                /* runsCleanup= */ true,
                Map.of()));
    closer.register(worker::close);
    return worker;
  }
}
