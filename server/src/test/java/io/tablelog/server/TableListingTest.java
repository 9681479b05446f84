package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Catalog;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One unreadable table does not fail the listing of the others. */
final class TableListingTest extends ServerFixture {
  @BeforeEach
  void createTables() {
    try (Catalog catalog = configureClient().setDirectFallback(true).build()) {
      catalog.createTable("other", DEFINITION);
      catalog.createTable(TABLE, DEFINITION);
    }
  }

  @Test
  void listsADamagedTableInTheIcebergCatalog() throws IOException {
    damageOtherTable();
    TableServer server = startServer(configureServer());

    assertThat(fetchPath(server, "/iceberg/v1/namespaces/default/tables").body())
        .contains("\"other\"", TABLE);
  }

  @Test
  void listsADamagedTableInTheClient() throws IOException {
    damageOtherTable();
    Catalog direct = openDirectClient(store);

    assertThat(direct.listTables()).containsExactly("other", TABLE);
    assertThat(openClient(startServer(configureServer())).listTables())
        .containsExactly("other", TABLE);
    assertThatThrownBy(() -> direct.loadTable("other")).hasMessageContaining("log/");
  }

  @Test
  void omitsATableThatTheStorageRoleMayNotRead() {
    ObjectStore role =
        injectFailure(
            (method, key) -> !key.isEmpty() && !key.startsWith(TABLE + "/"),
            new StorageException("GET failed", "HTTP 403 AccessDenied", false, null));

    assertThat(openDirectClient(role).listTables()).containsExactly(TABLE);
  }

  private void damageOtherTable() {
    store.putObject("other/log/00000000000000000001", new byte[20]).join();
  }

  private Catalog openDirectClient(ObjectStore clientStore) {
    return closeLater(
        configureClient().setObjectStore(clientStore).setDirectFallback(true).build());
  }
}
