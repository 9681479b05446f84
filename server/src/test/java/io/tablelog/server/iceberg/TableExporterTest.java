package io.tablelog.server.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.Append;
import io.tablelog.client.Catalog;
import io.tablelog.client.LeaseInfo;
import io.tablelog.client.Table;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.server.request.RecordCommitter;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.apache.iceberg.rest.responses.LoadTableResponseParser;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs the exporter, the store and cleanup on one clock that the test advances. */
@Timeout(180)
final class TableExporterTest {
  private static final String TABLE = "tags";
  private static final CleanupOptions CLEANUP =
      CleanupOptions.DEFAULT.withRetention(Duration.ZERO).withLeaseGrace(Duration.ofMillis(10));

  private volatile Duration clockOffset = Duration.ZERO;
  private volatile CompletableFuture<Void> manifestGate = CompletableFuture.completedFuture(null);

  private final Scheduler system = SystemScheduler.getInstance();
  private final Scheduler scheduler =
      Reflection.newProxy(
          Scheduler.class,
          (proxy, method, arguments) ->
              switch (method.getName()) {
                case "getNanoTime" -> system.getNanoTime() + clockOffset.toNanos();
                case "getWallTime" -> system.getWallTime().plus(clockOffset);
                default -> method.invoke(system, arguments);
              });
  private final MemoryObjectStore store = new MemoryObjectStore(scheduler::getWallTime);
  private final ObjectStore gatedStore =
      Reflection.newProxy(
          ObjectStore.class,
          (proxy, method, arguments) ->
              method.getName().equals("putObject") && arguments[0].toString().endsWith(".avro")
                  ? manifestGate.thenCompose(
                      unused -> store.putObject((String) arguments[0], (byte[]) arguments[1]))
                  : method.invoke(store, arguments));
  private final EnginePool pool =
      new EnginePool(gatedStore, scheduler, EngineSettings.createDefault());
  private final ExecutorService callerThread = MoreExecutors.newDirectExecutorService();
  private final ExportThreads threads =
      new ExportThreads(
          Executors.newSingleThreadExecutor(), callerThread, callerThread, callerThread);
  private final TableExporter exporter =
      new TableExporter(
          pool, new RecordCommitter(pool, Map.of(), Optional.empty()), TABLE, scheduler, threads);
  private final Catalog catalog =
      Catalog.builder()
          .setObjectStore(store)
          .setEnvironment(Map.of())
          .setScheduler(scheduler)
          .build();
  private final Table table = catalog.createTable(TABLE, TableDefinition.parseText("id bigint"));

  @AfterEach
  void closeResources() {
    threads.close();
    catalog.close();
  }

  @Test
  void renewsTheLeaseOnlyOnALoadAfterTenMinutes() {
    Export first = loadTable();
    LeaseInfo opened = listExportLeases().get(0);

    advanceClock(5);
    assertThat(loadTable()).isSameAs(first);
    assertThat(listExportLeases()).containsExactly(opened);

    advanceClock(6);
    assertThat(listExportLeases()).containsExactly(opened);
    assertThat(loadTable()).isSameAs(first);
    assertThat(listExportLeases().get(0).renewedAt())
        .isAfterOrEqualTo(opened.renewedAt().plus(Duration.ofMinutes(11)).minusSeconds(1));
  }

  @Test
  void keepsASnapshotForAnHourAfterItsLastLoad() {
    Export export = loadTable();
    advanceClock(7);
    loadTable();
    appendFile();

    advanceClock(60);
    assertThat(table.runCleanup(CLEANUP).oldestRetainedVersion()).isLessThanOrEqualTo(1);
    assertThat(isStored(export)).isTrue();

    advanceClock(4);
    assertThat(table.runCleanup(CLEANUP).oldestRetainedVersion()).isEqualTo(2);
    assertThat(isStored(export)).isFalse();
    assertThat(isStored(loadTable())).isTrue();
  }

  @Test
  void replacesTheLeaseHourlyAndNeverServesAnOlderVersion() {
    Export first = loadTable();
    for (int step = 1; step <= 20; step++) {
      advanceClock(11);
      long version = appendFile();
      Export export = loadTable();
      table.runCleanup(CLEANUP);

      assertThat(export.version().getVersion()).isEqualTo(version);
      assertThat(isStored(export)).isTrue();
      assertThat(listExportLeases()).hasSizeBetween(1, 3);
      // The sixth load starts the replacement, and is the last under the first lease.
      assertThat(export.lease() == first.lease()).as("step %d", step).isEqualTo(step <= 6);
      assertThat(isStored(first)).as("step %d", step).isEqualTo(step <= 12);
    }
  }

  @Test
  void pinsASupersededVersionForAtMost140Minutes() {
    loadTable();
    appendFile();
    advanceClock(59);
    loadTable();
    advanceClock(69);
    loadTable();
    advanceClock(13);

    assertThat(table.runCleanup(CLEANUP).oldestRetainedVersion()).isEqualTo(2);
  }

  @Test
  void releasesOldVersionsOfATableThatBecameIdle() {
    loadTable();
    long version = appendFile();
    for (int step = 0; step < 30; step++) {
      assertThat(isStored(loadTable())).isTrue();
      advanceClock(11);
      table.runCleanup(CLEANUP);
    }

    assertThat(listExportLeases())
        .singleElement()
        .satisfies(lease -> assertThat(lease.pinnedVersion()).hasValue(version));
  }

  @Test
  void keepsTheLeaseWhenASchemaChangeNeedsAFullExport() {
    table.alterTable(SchemaChange.addColumn("n", PrimitiveType.INT));
    appendFile();
    Export narrow = loadTable();
    table.alterTable(SchemaChange.widenColumn("n", PrimitiveType.BIGINT));
    Export wide = loadTable();

    assertThat(wide.lease()).isSameAs(narrow.lease());
    assertThat(wide.dataManifests().manifests())
        .hasSize(1)
        .doesNotContainAnyElementsOf(narrow.dataManifests().manifests());
  }

  @Test
  void sharesOneExportAmongTheLoadsThatWait() {
    loadTable();
    manifestGate = new CompletableFuture<>();
    appendFile();
    CompletableFuture<Export> blocked = startLoad();
    long version = appendFile();
    List<CompletableFuture<Export>> waiting = Stream.generate(this::startLoad).limit(100).toList();
    manifestGate.complete(null);

    assertThat(isStored(blocked.join())).isTrue();
    assertThat(waiting.stream().map(CompletableFuture::join).distinct())
        .singleElement()
        .satisfies(export -> assertThat(export.version().getVersion()).isEqualTo(version));
  }

  @Test
  void releasesTheLeaseOfAFailedExport() throws InterruptedException {
    appendFile();
    manifestGate = CompletableFuture.failedFuture(new StorageException("Access denied", false));
    assertThatThrownBy(this::loadTable).hasMessageContaining("Access denied");
    while (!listExportLeases().isEmpty()) {
      Thread.sleep(20);
    }

    manifestGate = CompletableFuture.completedFuture(null);
    assertThat(isStored(loadTable())).isTrue();
  }

  private void advanceClock(int minuteCount) {
    clockOffset = clockOffset.plusMinutes(minuteCount);
  }

  private CompletableFuture<Export> startLoad() {
    return exporter.exportHead(pool.getEngine(TABLE).confirmHead().join());
  }

  @CanIgnoreReturnValue
  private Export loadTable() {
    return startLoad().join();
  }

  @CanIgnoreReturnValue
  private long appendFile() {
    try (Append append = table.beginAppend()) {
      String path = append.getFileAllocator().allocatePath();
      append.addFile(DataFile.builder().setPath(path).setByteCount(1).setRowCount(1).build());
      return append.commitWithoutBatchId().version();
    }
  }

  private List<LeaseInfo> listExportLeases() {
    return table.getLeases().stream().filter(lease -> lease.owner().contains("iceberg")).toList();
  }

  private boolean isStored(Export export) {
    String location =
        LoadTableResponseParser.fromJson(new String(export.loadResponse(), UTF_8))
            .tableMetadata()
            .currentSnapshot()
            .manifestListLocation();
    return store.headObject(location.substring(store.getLocation("").length())).join().isPresent();
  }
}
