package io.tablelog.server.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tablelog.client.Catalog;
import io.tablelog.client.DroppedTable;
import io.tablelog.client.FileAllocator;
import io.tablelog.client.Transaction;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.format.CleanupProgress;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.routing.ServerRanking;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.server.metrics.ServerMetrics;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The server never commits to the table, so only its daily and weekly passes clean it. */
@Timeout(120)
class CleanupSchedulerTest {
  private static final String TABLE = "tags";
  private static final int HOURS_PER_WEEK = 168;

  /** The hour of the table's weekly pass. */
  private final Instant weeklyTime =
      Instant.EPOCH.plus(
          Duration.ofHours(
              3000L * HOURS_PER_WEEK - Math.floorMod(TABLE.hashCode(), HOURS_PER_WEEK)));

  private volatile Instant wallTime = weeklyTime.minus(Duration.ofHours(25));
  private final MemoryObjectStore store = new MemoryObjectStore(() -> wallTime);
  private final Scheduler scheduler =
      Reflection.newProxy(
          Scheduler.class,
          (proxy, method, arguments) ->
              method.getName().equals("getWallTime")
                  ? wallTime
                  : method.invoke(SystemScheduler.getInstance(), arguments));

  @Test
  void cleansDailyAndSweepsFullyWeekly() throws InterruptedException {
    FileAllocator allocator = abandonTransaction();
    EnginePool pool = new EnginePool(store, scheduler, EngineSettings.createDefault());
    CleanupScheduler cleanup = startCleanup(pool, "server", List.of("server"));
    try {
      String orphanKey = writeOrphan(allocator);
      wallTime = weeklyTime.minus(Duration.ofDays(1));
      while (pool.getEngine(TABLE)
              .confirmHead()
              .join()
              .getHeader()
              .getCleanupProgress()
              .getSweptSequence()
          == 0) {
        Thread.sleep(20);
      }
      assertThat(store.headObject(orphanKey).join()).isEmpty();

      // Only a full sweep lists a lease again.
      String lateKey = writeOrphan(allocator);
      wallTime = weeklyTime;
      while (store.headObject(lateKey).join().isPresent()) {
        Thread.sleep(20);
      }
    } finally {
      cleanup.close();
      pool.shutDown().join();
    }
  }

  /** An active committer may have {@code --no-cleanup}, or passes that fail. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cleansTheTablesOfAServerThatDoesNot(boolean isCommitting) throws InterruptedException {
    String orphanKey = writeOrphan(abandonTransaction());
    List<String> members = ServerRanking.rankServers(TABLE, List.of("first", "second"));
    if (isCommitting) {
      commitAsServer(members.get(0), weeklyTime);
    }
    EnginePool pool = new EnginePool(store, scheduler, EngineSettings.createDefault());
    CleanupScheduler cleanup = startCleanup(pool, members.get(1), members);
    try {
      wallTime = weeklyTime;
      while (store.headObject(orphanKey).join().isPresent()) {
        Thread.sleep(20);
      }
    } finally {
      cleanup.close();
      pool.shutDown().join();
    }
  }

  @Test
  void recordsADropThatBypassedTheCatalogOnceADailyPassExpiresAVersion()
      throws InterruptedException {
    ObjectStore storeWithoutCatalog =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.getReturnType() == CompletableFuture.class
                        && arguments[0] instanceof String key
                        && key.startsWith("catalog.log/")
                    ? CompletableFuture.failedFuture(
                        new StorageException(
                            "Request failed", "HTTP 403 AccessDenied", false, null))
                    : method.invoke(store, arguments));
    try (Catalog catalog = openCatalog(store);
        Catalog restricted = openCatalog(storeWithoutCatalog)) {
      catalog.createTable(TABLE, TableDefinition.parseText("id int"));
      restricted.dropTable(TABLE);
      EnginePool pool = new EnginePool(store, scheduler, EngineSettings.createDefault());
      CleanupScheduler cleanup = startCleanup(pool, "server", List.of("server"));
      try {
        // Cleanup refreshes the catalog's entry when it expires a version of the table.
        wallTime = weeklyTime.plus(Duration.ofDays(8));
        while (catalog.listDroppedTables().isEmpty()) {
          Thread.sleep(20);
        }
        assertThat(catalog.listDroppedTables()).containsExactly(new DroppedTable(TABLE, TABLE));
        assertThat(catalog.listTables()).isEmpty();
      } finally {
        cleanup.close();
        pool.shutDown().join();
      }
    }
  }

  private CleanupScheduler startCleanup(EnginePool pool, String address, List<String> members) {
    return new CleanupScheduler(
        pool,
        scheduler,
        address,
        members,
        CleanupSchedule.DEFAULT,
        new MemberRetentions(
            store,
            scheduler,
            address,
            () -> CompletableFuture.completedFuture(members),
            Optional.empty()),
        new ServerMetrics(scheduler),
        Map.of());
  }

  private Catalog openCatalog(ObjectStore warehouse) {
    return Catalog.builder().setObjectStore(warehouse).setScheduler(scheduler).build();
  }

  private void commitAsServer(String address, Instant time) {
    Instant startTime = wallTime;
    wallTime = time;
    EnginePool pool =
        new EnginePool(store, scheduler, EngineSettings.createDefault().withServerAddress(address));
    CommitRequest request =
        CommitRequest.newBuilder()
            .setTable(TABLE)
            .setRecord(
                LogRecord.newBuilder().setRecordCleanup(CleanupProgress.getDefaultInstance()))
            .build();
    assertThat(pool.submitCommit(request).join().hasAccepted()).isTrue();
    pool.shutDown().join();
    wallTime = startTime;
  }

  private FileAllocator abandonTransaction() {
    try (Catalog catalog = openCatalog(store);
        Transaction abandoned =
            catalog.createTable(TABLE, TableDefinition.parseText("id int")).beginTransaction()) {
      return abandoned.getFileAllocator();
    }
  }

  private String writeOrphan(FileAllocator allocator) {
    String key = TABLE + "/" + allocator.allocatePath();
    store.putObject(key, new byte[1]).join();
    return key;
  }
}
