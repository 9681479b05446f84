package io.tablelog.maintenance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.data.DataEngine;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.compaction.CompactionScope;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdleTablesTest extends WarehouseTest {
  private static final Duration SHORT_INTERVAL = Duration.ofMillis(20);

  private final Queue<String> requests = new ConcurrentLinkedQueue<>();
  private volatile Duration clockOffset = Duration.ZERO;
  private volatile boolean failsListings;
  private volatile boolean failsRecordReads;

  @Test
  void probesAnExaminedTableWithoutOpeningItAndFindsADirectWrite() throws Exception {
    appendFiles(0, 1, 10);
    runUntilIdle();
    addOtherDirectories();
    requests.clear();

    MaintenanceWorker worker = startWorker();
    waitUntil(() -> listTableRequests().size() > 5);

    assertThat(listTableRequests())
        .allMatch(request -> request.matches("headObject t/log/\\d+|getObject t/maintenance_idle"));
    assertThat(worker.listStatuses()).isEmpty();

    appendFiles(0, 20, 1);
    waitUntil(() -> listFiles(0).size() < 15);
    assertExpectedRows();
  }

  @Test
  void purgesAnUnchangedTableAtItsStoredDueTime() throws Exception {
    appendFiles(0, 1, 10);
    deleteRow(3);
    runUntilIdle();
    addOtherDirectories();
    requests.clear();
    var unused = startWorker();
    waitUntil(() -> listTableRequests().size() > 3);
    assertThat(table.getSnapshot().getDeletedRowCount()).isOne();

    clockOffset = Duration.ofDays(20);

    waitUntil(() -> table.getSnapshot().getDeletedRowCount() == 0);
    assertExpectedRows();
  }

  @Test
  void purgesAnIdleTableWhileOtherTablesRunTheMaximumBatchCount() throws Exception {
    int busyTableCount = 32;
    for (int index = 0; index < busyTableCount; index++) {
      Table busy = catalog.createTable("busy" + index, DEFINITION);
      engine
          .appendRows(
              busy,
              RowSource.ofRows(IntStream.range(0, 10).mapToObj(id -> List.of(id, 0)).toList()))
          .commitWithoutBatchId();
    }
    appendFiles(0, 1, 10);
    Set<Thread> blockedThreads = ConcurrentHashMap.newKeySet();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    DataEngine blockingEngine =
        openEngine(
            (phase, completedCount, totalCount) -> {
              blockedThreads.add(Thread.currentThread());
              release.join();
            });
    Catalog later = openCatalog(Duration.ofDays(21));
    MaintenanceScheduler scheduler =
        new MaintenanceScheduler(
            later,
            createSettings(),
            new ConcurrentHashMap<>(),
            name ->
                new TableMaintenance(
                    later,
                    name,
                    name,
                    handle ->
                        (name.equals("t") ? engine : blockingEngine)
                            .createCompactor(
                                handle, CompactionOptions.DEFAULT.withScope(CompactionScope.DUE))));
    closer.register(scheduler::close);
    closer.register(() -> release.complete(true));
    // The scheduler reads this record of a server before it lists the warehouse.
    Map<String, Long> sequences = new HashMap<>();
    for (int index = 0; index < busyTableCount; index++) {
      Table busy = catalog.loadTable("busy" + index);
      engine.deleteRows(busy, "id = 3").commitWithoutBatchId();
      sequences.put(busy.getDirectory(), busy.getSnapshot().getLogSequence());
    }
    ActivityFeed.publishSequences(catalog.getObjectStore(), "host:1", sequences).join();
    scheduler.startScheduling();
    waitUntil(() -> blockedThreads.size() >= busyTableCount && hasIdleRecord());

    deleteRow(3);

    waitUntil(() -> table.getSnapshot().getDeletedRowCount() == 0);
    assertExpectedRows();
  }

  @Test
  void purgesATableWhileTheFirstBatchesOfOtherTablesAreStalled() throws Exception {
    int stalledTableCount = 4;
    for (int index = 0; index < stalledTableCount; index++) {
      Table stalled = catalog.createTable("stalled" + index, DEFINITION);
      for (int id = 0; id < 20; id++) {
        engine
            .appendRows(stalled, RowSource.ofRows(List.of(List.of(id, 0))))
            .commitWithoutBatchId();
      }
    }
    appendFiles(0, 1, 10);
    deleteRow(3);
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    DataEngine blockingEngine = openEngine((phase, completedCount, totalCount) -> release.join());
    Catalog later = openCatalog(Duration.ofDays(21));
    MaintenanceScheduler scheduler =
        new MaintenanceScheduler(
            later,
            createSettings(),
            new ConcurrentHashMap<>(),
            name ->
                new TableMaintenance(
                    later,
                    name,
                    name,
                    handle ->
                        (name.equals("t") ? engine : blockingEngine)
                            .createCompactor(
                                handle, CompactionOptions.DEFAULT.withScope(CompactionScope.DUE))));
    closer.register(scheduler::close);
    closer.register(() -> release.complete(true));

    // Tables are examined in the order of their names.
    scheduler.startScheduling();

    waitUntil(() -> table.getSnapshot().getDeletedRowCount() == 0);
    assertExpectedRows();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "damaged", "1000 999999999999999"})
  void examinesATableWhoseRecordIsInvalid(String text) throws Exception {
    appendFiles(0, 20, 1);
    table.getObjectStore().putObject("maintenance_idle", text.getBytes(UTF_8)).join();
    addOtherDirectories();

    var unused = startWorker();

    waitUntil(() -> listFiles(0).size() == 1);
    assertExpectedRows();
  }

  /** A backup may have copied the record after the log, or its restore may have left the record. */
  @Test
  void examinesATableWhoseLogEndsBeforeItsRecord() throws Exception {
    examinesATableWhoseRecordIsInvalid(
        "1000 " + Instant.now().plus(Duration.ofDays(6)).toEpochMilli());
  }

  @Test
  void examinesATableWhoseRecordCannotBeRead() throws Exception {
    failsRecordReads = true;
    examinesATableWhoseRecordIsInvalid("");
  }

  @Test
  void activatesATableThatOnlyAServerNames() throws Exception {
    failsListings = true;
    appendFiles(0, 20, 1);
    var unused = startWorker();

    ActivityFeed.publishSequences(
            catalog.getObjectStore(), "host:1", Map.of("t", table.getSnapshot().getLogSequence()))
        .join();

    waitUntil(() -> listFiles(0).size() == 1);
    assertExpectedRows();
  }

  @Test
  void forgetsADroppedTableAndFindsItsSuccessor() throws Exception {
    catalog.dropTable("t");
    MaintenanceWorker worker = startWorker();
    waitUntil(this::hasIdleRecord);

    table = catalog.createTable("t", DEFINITION);
    appendFiles(0, 20, 1);

    waitUntil(() -> listFiles(0).size() < 15);
    waitUntil(() -> worker.listStatuses().isEmpty());
    assertExpectedRows();
  }

  private void runUntilIdle() throws InterruptedException {
    // Closing the catalog releases the appends' lease, which is the last change of the log.
    catalog.close();
    catalog = openCatalog(Duration.ZERO);
    table = catalog.loadTable("t");
    MaintenanceWorker worker = startWorker();
    waitUntil(this::hasIdleRecord);
    worker.close();
  }

  private boolean hasIdleRecord() {
    return catalog.getObjectStore().headObject("t/maintenance_idle").join().isPresent();
  }

  /** A worker opens every table of a warehouse that has at most 100 directories. */
  private void addOtherDirectories() throws IOException {
    for (int index = 0; index < 100; index++) {
      Files.writeString(
          Files.createDirectory(directory.resolve("other" + index)).resolve("notes"), "text");
    }
  }

  private List<String> listTableRequests() {
    return requests.stream().filter(request -> request.contains(" t/")).toList();
  }

  private static WorkerSettings createSettings() {
    return new WorkerSettings(
        Optional.empty(),
        SHORT_INTERVAL,
        2,
        WorkerSettings.DEFAULT.temporaryDirectory(),
        false,
        Map.of());
  }

  private MaintenanceWorker startWorker() {
    ObjectStore warehouse = catalog.getObjectStore();
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              if (failsListings && method.getName().equals("listDirectories")) {
                return CompletableFuture.failedFuture(new StorageException("HTTP 403", false));
              }
              if (failsRecordReads
                  && method.getName().equals("getObject")
                  && arguments[0].equals("t/maintenance_idle")) {
                return CompletableFuture.failedFuture(new StorageException("HTTP 403", false));
              }
              if (arguments != null && method.getReturnType() == CompletableFuture.class) {
                requests.add(method.getName() + " " + arguments[0]);
              }
              return method.invoke(warehouse, arguments);
            });
    MaintenanceWorker worker =
        new MaintenanceWorker(
            openCatalog(
                Catalog.builder().setObjectStore(store), () -> Instant.now().plus(clockOffset)),
            createSettings());
    closer.register(worker::close);
    worker.startMaintenance();
    return worker;
  }
}
