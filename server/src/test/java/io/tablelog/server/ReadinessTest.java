package io.tablelog.server;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tablelog.client.Append;
import io.tablelog.client.Committed;
import io.tablelog.client.Table;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.routing.ServerRanking;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Storage refuses the requests of one server, as it does for expired credentials or a full disk.
 */
class ReadinessTest extends ServerFixture {
  private volatile Predicate<String> isRefusedKey = key -> false;

  @Test
  void passesOverACommitterWithExpiredCredentialsUntilTheyAreRenewed() throws Exception {
    TableServer expiring = startRefusedServer();
    TableServer healthy = startServer(configureServer());
    List<String> addresses = List.of(expiring.getAddress(), healthy.getAddress());
    String name =
        IntStream.range(0, 100)
            .mapToObj(index -> TABLE + index)
            .filter(candidate -> ServerRanking.rankServers(candidate, addresses).equals(addresses))
            .findFirst()
            .orElseThrow();
    Table table =
        closeLater(configureClient(addresses.toArray(String[]::new)).build())
            .createTable(name, DEFINITION);
    appendBatch(table, "writer", 1);

    isRefusedKey = key -> true;

    assertThat(appendBatch(table, "writer", 2).version()).isEqualTo(3);
    waitUntil(() -> fetchPath(expiring, "/readyz").statusCode() == 503);
    assertThat(fetchPath(expiring, "/readyz").body())
        .contains("HTTP 400 ExpiredToken")
        .doesNotContain("s3://");
    assertThat(fetchPath(healthy, "/readyz").statusCode()).isEqualTo(200);

    isRefusedKey = key -> false;
    waitUntil(() -> fetchPath(expiring, "/readyz").statusCode() == 200);
  }

  @Test
  void isNotReadyIfItStartsWithInvalidCredentials() throws IOException {
    isRefusedKey = key -> true;

    TableServer server = startRefusedServer();
    assertThat(fetchPath(server, "/readyz").body()).contains("ExpiredToken");
    assertThat(fetchPath(server, "/iceberg/v1/namespaces/default/tables/" + TABLE).statusCode())
        .isEqualTo(503);
  }

  @Test
  void retriesACommitThatTheOnlyServerCouldNotWrite() throws Exception {
    TableServer server = startRefusedServer();
    Table table = openClient(server).createTable(TABLE, DEFINITION);
    Append append = closeLater(table.beginAppend());
    writeFile(table, append);

    isRefusedKey = key -> true;
    CompletableFuture<Committed> commit = append.commitWithoutBatchIdAsync();
    waitUntil(() -> fetchPath(server, "/readyz").statusCode() == 503);
    isRefusedKey = key -> false;

    assertThat(commit.join().version()).isEqualTo(2);
  }

  @Test
  void staysReadyIfStorageRefusesOnlyOneTable() throws IOException {
    TableServer server = startRefusedServer();
    isRefusedKey = key -> key.startsWith("private/");

    assertThatThrownBy(
            connectClient(server).readSnapshot(ReadRequest.newBuilder().setTable("private").build())
                ::join)
        .hasMessageContaining("was refused");

    assertThat(fetchPath(server, "/readyz").statusCode()).isEqualTo(200);
  }

  private TableServer startRefusedServer() throws IOException {
    ObjectStore refusing =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.getReturnType() == CompletableFuture.class
                        && arguments[0] instanceof String key
                        && isRefusedKey.test(key)
                    ? failedFuture(
                        new StorageException(
                            "s3://bucket/" + key + " was refused",
                            "HTTP 400 ExpiredToken",
                            false,
                            null))
                    : method.invoke(store, arguments));
    return startServer(configureServer().setObjectStore(refusing));
  }
}
