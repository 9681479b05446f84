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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Timeout(60)
  void usesTheLastRetentionOfAMemberThatIsDown(boolean keepsRetention) throws Exception {
    String peerAddress = closeLater(new TcpProxy()).getAddress();
    TcpProxy proxy = closeLater(new TcpProxy());
    List<String> members = List.of(peerAddress, proxy.getAddress());
    ServerSettings.Builder peer =
        configureServer()
            .setCleanup(
                Optional.of(
                    new CleanupSchedule(Duration.ofHours(1), Optional.of(Duration.ofDays(30)))));
    peer.setAdvertisedAddress(peerAddress).setMembers(members);
    TableServer.startServer(peer.build()).close();
    if (!keepsRetention) {
      TableServer.startServer(peer.setCleanup(Optional.of(CleanupSchedule.DEFAULT)).build())
          .close();
    }
    TableServer server =
        startServer(
            configureServer()
                .setAdvertisedAddress(proxy.getAddress())
                .setMembers(members)
                .setCleanup(
                    Optional.of(
                        new CleanupSchedule(Duration.ofMillis(20), Optional.of(Duration.ZERO)))));
    proxy.setTargetPort(server.getPort());
    Table table = openClient(server).createTable(TABLE, DEFINITION);
    appendBatch(table, "writer", 1);

    waitUntil(
        () ->
            table.getSnapshot().getOldestRetainedVersion() > 1
                || StoredRetention.readRetention(table.getObjectStore()).join().objectCount() > 0);

    assertThat(table.getSnapshot().getOldestRetainedVersion()).isEqualTo(keepsRetention ? 1 : 2);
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
