package io.tablelog.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tablelog.client.internal.connection.LocalEngines;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

/** The catalogs of a process share the permits for the first loads of tables. */
class CatalogPermitsTest {
  private static final int TIMEOUT_SECONDS = 5;
  private static final int PERMIT_COUNT =
      Math.toIntExact(
          Runtime.getRuntime().maxMemory()
              / 5
              / EngineSettings.createDefault().checkpointByteCount());

  private final ObjectStore store = new MemoryObjectStore(InstantSource.system());
  private final CompletableFuture<Object> stalledResponse = new CompletableFuture<>();
  private final CountDownLatch freePermits = new CountDownLatch(PERMIT_COUNT);

  @Test
  void releasesThePermitsOfRunningAndQueuedLoadsOnClose() throws InterruptedException {
    try (Catalog writer = openCatalog(store)) {
      writer.createTable("events", TableDefinition.parseText("id bigint, day bigint", "day"));
    }
    List<CompletableFuture<?>> stalledLoads = new ArrayList<>();
    try (Catalog reader = openCatalog(store)) {
      try (Catalog stalled = openCatalog(createStalledStore())) {
        for (int index = 0; index < 2 * PERMIT_COUNT; index++) {
          stalledLoads.add(stalled.getAsync().loadTable("t" + index));
        }
        assertThat(freePermits.await(TIMEOUT_SECONDS, SECONDS)).isTrue();
      }

      assertThat(reader.getAsync().loadTable("events")).succeedsWithin(TIMEOUT_SECONDS, SECONDS);
      for (CompletableFuture<?> load : stalledLoads) {
        assertThat(load)
            .failsWithin(TIMEOUT_SECONDS, SECONDS)
            .withThrowableThat()
            .withMessageContaining("closed");
      }
    } finally {
      stalledResponse.completeExceptionally(new StorageException("The test has ended", false));
    }
  }

  @Test
  void loadsATableWhileTheStoreOfAnotherCatalogIsStalled() throws InterruptedException {
    try (Catalog writer = openCatalog(store)) {
      writer.createTable("events", TableDefinition.parseText("id bigint"));
    }
    try (Catalog reader = openCatalog(store);
        Catalog stalled = openCatalog(createStalledStore())) {
      for (int index = 0; index < 100 * PERMIT_COUNT; index++) {
        var unused = stalled.getAsync().loadTable("t" + index);
      }
      freePermits.await();

      assertThat(reader.getAsync().loadTable("events")).succeedsWithin(30, SECONDS);
    } finally {
      stalledResponse.completeExceptionally(new StorageException("The test has ended", false));
    }
  }

  @Test
  void failsALoadThatReachesThePoolAfterTheClose() {
    LocalEngines engines =
        new LocalEngines(store, SystemScheduler.getInstance(), /* hasServers= */ false);
    EnginePool pool = engines.getPool();

    engines.close();

    assertThatThrownBy(pool.readSnapshot(ReadRequest.newBuilder().setTable("t").build())::join)
        .hasMessageContaining("closed");
    assertThat(pool.listEngines()).isEmpty();
  }

  private ObjectStore createStalledStore() {
    Set<String> requestedTables = ConcurrentHashMap.newKeySet();
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) -> {
          // A load reads the hint before it takes a permit.
          if (method.getReturnType() != CompletableFuture.class
              || arguments[0].toString().endsWith("/log_hint")) {
            return method.invoke(store, arguments);
          }
          if (requestedTables.add(arguments[0].toString().replaceFirst("/.*", ""))) {
            freePermits.countDown();
          }
          return stalledResponse.copy();
        });
  }

  private static Catalog openCatalog(ObjectStore warehouse) {
    return Catalog.builder().setObjectStore(warehouse).build();
  }
}
