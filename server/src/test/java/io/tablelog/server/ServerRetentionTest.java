package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.cleanup.StoredRetention;
import io.tablelog.server.maintenance.CleanupSchedule;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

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
}
