package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Backup;
import io.tablelog.client.Catalog;
import io.tablelog.client.PermissionDeniedException;
import io.tablelog.client.ReplicaPromotion;
import io.tablelog.core.state.LeaseHolders;
import io.tablelog.storage.MemoryObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The standby warehouse has a server with tokens. */
class PromotionRightsTest extends ServerFixture {
  private static final String NAME = "sales.orders";

  private final Catalog source =
      closeLater(
          Catalog.builder().setObjectStore(new MemoryObjectStore(InstantSource.system())).build());
  @TempDir private Path directory;
  private Path tokens;
  private TableServer server;

  @BeforeEach
  void createReplica() throws IOException {
    tokens =
        Files.writeString(
            directory.resolve("tokens.json"),
            "[%s, %s]".formatted(formatGrant("admin"), formatGrant("read")));
    server = startServer(configureServer().setTokenFile(tokens));
    source.createNamespace("sales");
    appendBatch(source.createTable(NAME, DEFINITION), "loader", 1);
    assertThat(copyTable()).isEqualTo(2);
  }

  @Test
  void changesNothingWithoutTheAdminRight() {
    Catalog reader = openAs("read");
    ReplicaPromotion promotion = ReplicaPromotion.findReplica(reader, NAME);

    assertThatThrownBy(promotion::promoteWithoutFence)
        .isInstanceOf(PermissionDeniedException.class);
    assertThatThrownBy(() -> promotion.promoteAfterFence(source))
        .isInstanceOf(PermissionDeniedException.class);

    appendBatch(source.loadTable(NAME), "loader", 2);
    assertThat(copyTable()).isEqualTo(3);
  }

  @Test
  void promotesWithTheAdminRightOnTheNamespace() {
    Catalog standby = openAs("admin");

    ReplicaPromotion.findReplica(standby, NAME).promoteAfterFence(source);

    assertThat(appendBatch(standby.loadTable(NAME), "loader", 2).version()).isEqualTo(3);
  }

  @Test
  void takesTheServersOfItsWarehouseFromTheEnvironment() throws IOException {
    String warehouse = Files.createDirectory(directory.resolve("warehouse")).toString();
    String address =
        startServer(ServerSettings.builder(warehouse).setWarmsUp(false).setTokenFile(tokens))
            .getAddress();
    Map<String, String> variables = Map.of("TABLELOG_SERVERS", address);
    Catalog denied =
        closeLater(Catalog.builder().setWarehouse(warehouse).setEnvironment(variables).build());
    Catalog unrelated =
        closeLater(
            Catalog.builder()
                .setWarehouse(Files.createDirectory(directory.resolve("other")).toString())
                .setEnvironment(
                    Map.of("TABLELOG_SERVERS", address, "TABLELOG_WAREHOUSE", warehouse))
                .build());

    assertThatThrownBy(denied::listTables).isInstanceOf(PermissionDeniedException.class);
    assertThat(unrelated.listTables()).isEmpty();
  }

  private long copyTable() {
    try (Backup backup = Backup.openBackup(source, NAME, openAs("read"))) {
      return backup.copyChanges().version();
    }
  }

  private Catalog openAs(String right) {
    return closeLater(configureClient(server.getAddress()).setToken(right + "-secret").build());
  }

  private static String formatGrant(String right) {
    return "{\"principal\": \"%s\", \"token_sha256\": \"%s\", \"rights\": {\"sales.*\": \"%s\"}}"
        .formatted(right, LeaseHolders.hashToken(right + "-secret"), right);
  }
}
