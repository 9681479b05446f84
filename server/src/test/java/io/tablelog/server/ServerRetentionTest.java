package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.cleanup.StoredRetention;
import io.tablelog.server.maintenance.CleanupSchedule;
import io.tablelog.storage.StorageException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ServerRetentionTest extends ServerFixture {
  @Test
  void storesItsRetentionInIdleTablesWhenItStarts() throws Exception {
    Duration retention = Duration.ofDays(30);
    Table table =
        closeLater(Catalog.builder().setObjectStore(store).build()).createTable(TABLE, DEFINITION);

    startServer(
        configureServer()
            .setCleanup(
                Optional.of(new CleanupSchedule(Duration.ofHours(1), Optional.of(retention)))));

    waitUntil(() -> StoredRetention.readRetention(table.getObjectStore()).join().objectCount() > 0);
    assertThat(StoredRetention.readRetention(table.getObjectStore()).join().period())
        .isEqualTo(retention);
  }

  @Test
  @Timeout(60)
  void storesItsRetentionAfterAStorageFailureAtItsStart() throws Exception {
    Table table = closeLater(configureClient().build()).createTable(TABLE, DEFINITION);
    AtomicBoolean hasFailed = new AtomicBoolean();

    startServer(
        configureServer()
            .setObjectStore(
                injectFailure(
                    (method, key) -> key.endsWith("retention_1") && !hasFailed.getAndSet(true),
                    new StorageException("injected", false)))
            .setCleanup(
                Optional.of(
                    new CleanupSchedule(Duration.ofHours(1), Optional.of(Duration.ofDays(30))))));

    waitUntil(() -> StoredRetention.readRetention(table.getObjectStore()).join().objectCount() > 0);
    assertThat(hasFailed).isTrue();
  }

  @Test
  @Timeout(30)
  void storesItsRetentionInATableThatIsCreatedLater() throws Exception {
    Catalog catalog = closeLater(configureClient().build());
    startServer(
        configureServer()
            .setCleanup(
                Optional.of(
                    new CleanupSchedule(
                        Duration.ofMillis(400), Optional.of(Duration.ofDays(30))))));

    for (String name : List.of("first", "second")) {
      Table table = catalog.createTable(name, DEFINITION);
      waitUntil(
          () -> StoredRetention.readRetention(table.getObjectStore()).join().objectCount() > 0);
      assertThat(StoredRetention.readRetention(table.getObjectStore()).join().period())
          .isEqualTo(Duration.ofDays(30));
    }
  }
}
