package io.tablelog.server;

import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.CatalogBuilder;
import io.tablelog.client.Committed;
import io.tablelog.client.Table;
import io.tablelog.client.TableWrite;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.protocol.ConnectionSecurity;
import io.tablelog.protocol.GrpcConnection;
import io.tablelog.protocol.Wire;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** Starts servers and clients on one memory store, and closes them after each test. */
@Timeout(180)
abstract class ServerFixture {
  static final String TABLE = "tags";
  static final TableDefinition DEFINITION =
      TableDefinition.parseText("id bigint, tag string", "tag");

  final MemoryObjectStore store = new MemoryObjectStore(InstantSource.system());
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  @AfterEach
  final void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  final <T extends AutoCloseable> T closeLater(T resource) {
    resources.push(resource);
    return resource;
  }

  final ServerSettings.Builder configureServer() {
    return ServerSettings.builder("unused")
        .setObjectStore(store)
        .setWarmsUp(false)
        .setCacheByteCount(64 << 20);
  }

  final TableServer startServer(ServerSettings.Builder settings) throws IOException {
    return closeLater(TableServer.startServer(settings.build()));
  }

  final CatalogBuilder configureClient(String... servers) {
    return Catalog.builder()
        .setObjectStore(store)
        .setEnvironment(Map.of())
        .setServers(List.of(servers))
        .setDirectFallback(false);
  }

  /** Returns a view of the store that fails the calls whose method name and key match. */
  final ObjectStore injectFailure(
      BiPredicate<String, String> matchesCall, StorageException failure) {
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) ->
            method.getReturnType() == CompletableFuture.class
                    && arguments != null
                    && arguments[0] instanceof String key
                    && matchesCall.test(method.getName(), key)
                ? CompletableFuture.failedFuture(failure)
                : method.invoke(store, arguments));
  }

  final Catalog openClient(TableServer server) {
    return closeLater(configureClient(server.getAddress()).build());
  }

  final GrpcConnection connectClient(TableServer server) {
    return closeLater(
        new GrpcConnection(
            server.getAddress(),
            Wire.identifyWarehouse(store),
            ConnectionSecurity.NONE,
            Runnable::run));
  }

  /** Writes an empty object, and adds it to {@code write}. */
  @CanIgnoreReturnValue
  static DataFile writeFile(Table table, TableWrite write) {
    String path = write.getFileAllocator().allocatePath();
    table.getObjectStore().putObject(path, new byte[0]).join();
    DataFile file = describeFile(path);
    write.addFile(file);
    return file;
  }

  static DataFile describeFile(String path) {
    return DataFile.builder()
        .setPath(path)
        .setByteCount(0)
        .setRowCount(1)
        .addPartitionValue(DEFINITION.getPartitionFieldIds().get(0), Value.ofString("a"))
        .build();
  }

  @CanIgnoreReturnValue
  static Committed appendBatch(Table table, String writerId, long batchNumber) {
    try (Append append = table.beginAppend()) {
      writeFile(table, append);
      return append.commitBatch(BatchId.of(writerId, batchNumber));
    }
  }

  static HttpResponse<String> fetchPath(TableServer server, String path) {
    return sendRequest(
        HttpClient.newHttpClient(), HttpRequest.newBuilder(server.getHttpUri().resolve(path)));
  }

  static HttpResponse<String> sendRequest(HttpClient client, HttpRequest.Builder request) {
    return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
  }

  /** Polls until {@code condition} holds. The test's timeout bounds the wait. */
  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(20);
    }
  }
}
