package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tablelog.client.Committed;
import io.tablelog.client.PermissionDeniedException;
import io.tablelog.client.Table;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.time.InstantSource;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client has the server's warehouse location, but in another store. */
class OtherStoreTest extends ServerFixture {
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void deniesItsCommit(boolean isCopy, boolean hasDiverged) throws IOException {
    TableServer server = startServer(configureServer());
    Table table = openClient(server).createTable(TABLE, DEFINITION);
    MemoryObjectStore objects = new MemoryObjectStore(InstantSource.system());
    ObjectStore other =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.invoke(method.getName().equals("getLocation") ? store : objects, arguments));
    if (isCopy) {
      for (ObjectInfo object : store.listObjects(TABLE + "/log/", "").join().objects()) {
        other
            .putObject(object.key(), store.getObject(object.key()).join().orElseThrow().bytes())
            .join();
      }
    }
    if (hasDiverged) {
      appendBatch(
          closeLater(configureClient().setObjectStore(other).build()).loadTable(TABLE), "copy", 1);
    }
    Table misconfigured =
        closeLater(configureClient(server.getAddress()).setObjectStore(other).build())
            .loadTable(TABLE);

    assertThatThrownBy(() -> appendBatch(misconfigured, "loader", 1))
        .isInstanceOf(PermissionDeniedException.class)
        .hasMessageContaining("another store");
    assertThat(appendBatch(table, "loader", 1)).isEqualTo(new Committed(2, false));
  }
}
