package io.tablelog.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tablelog.client.Catalog;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.TableService;
import io.tablelog.storage.MemoryObjectStore;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class RecordCommitterTest {
  private static final String TABLE = "tags";

  private final Instant now = Instant.now();

  /** The wall clock stands still, so the last writer always counts as active. */
  private final Scheduler scheduler =
      Reflection.newProxy(
          Scheduler.class,
          (proxy, method, arguments) ->
              method.getName().equals("getWallTime")
                  ? now
                  : method.invoke(SystemScheduler.getInstance(), arguments));

  private final MemoryObjectStore store = new MemoryObjectStore(() -> now);
  private final EnginePool committer = createPool("committer:1");
  private final EnginePool standby = createPool("standby:1");

  @BeforeEach
  void createTable() {
    try (Catalog catalog =
        Catalog.builder()
            .setObjectStore(store)
            .setEnvironment(Map.of())
            .setScheduler(scheduler)
            .build()) {
      catalog.createTable(TABLE, TableDefinition.parseText("id bigint"));
    }
    assertThat(commitAndGetWriter(committer, Map.of())).isEqualTo("committer:1");
  }

  @Test
  void commitsThroughTheCommitter() {
    assertThat(commitAndGetWriter(standby, Map.of("committer:1", committer)))
        .isEqualTo("committer:1");
  }

  @Test
  void commitsDirectlyIfTheCommitterIsNotAMember() {
    assertThat(commitAndGetWriter(standby, Map.of("other:1", committer))).isEqualTo("standby:1");
  }

  @Test
  void commitsDirectlyIfTheCommitterFails() {
    TableService unreachable =
        Reflection.newProxy(
            TableService.class,
            (proxy, method, arguments) ->
                CompletableFuture.failedFuture(
                    new ServiceException(ServiceException.Code.SERVER_UNAVAILABLE, "Refused")));

    assertThat(commitAndGetWriter(standby, Map.of("committer:1", unreachable)))
        .isEqualTo("standby:1");
  }

  private EnginePool createPool(String address) {
    return new EnginePool(
        store, scheduler, EngineSettings.createDefault().withServerAddress(address));
  }

  private static String commitAndGetWriter(EnginePool pool, Map<String, TableService> peers) {
    LogRecord.Builder record =
        LogRecord.newBuilder()
            .setOpenLease(OpenLease.newBuilder().setOwner("test").setTimeoutMs(60_000));
    assertThat(
            new RecordCommitter(pool, peers, Optional.empty())
                .commitRecord(TABLE, record)
                .join()
                .hasAccepted())
        .isTrue();
    return pool.getEngine(TABLE).confirmHead().join().position().writerAddress();
  }
}
