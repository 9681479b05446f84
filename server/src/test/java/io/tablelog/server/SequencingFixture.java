package io.tablelog.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.reflect.Reflection;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.CatalogBuilder;
import io.tablelog.client.Committed;
import io.tablelog.client.LeaseInfo;
import io.tablelog.client.Table;
import io.tablelog.core.routing.ServerRanking;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.KeyedTable;
import io.tablelog.server.access.TlsFiles;
import io.tablelog.server.sequencing.SequencerServer;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Servers whose sequencers run in this process, behind proxies, on stores that can stall. */
abstract class SequencingFixture extends ServerFixture {
  static final TableDefinition KEYED_DEFINITION =
      TableDefinition.parseText("id bigint, tag string not null, city string")
          .withPrimaryKey(List.of("id"), null);
  static final Map<String, String> ENVIRONMENT =
      Map.of(SequencerServer.TOKEN_VARIABLE, "shared-secret");

  /** A server and its sequencer, which commits directly. */
  final class Node {
    final TcpProxy serverProxy = closeLater(new TcpProxy());
    final TcpProxy sequencerProxy = closeLater(new TcpProxy());
    final AtomicInteger uploadCount = new AtomicInteger();
    final TableServer server;
    volatile CompletableFuture<Void> uploadPermission = completedFuture(null);
    volatile boolean hasStorageOutage;

    Node() throws IOException {
      ObjectStore stallingStore =
          Reflection.newProxy(
              ObjectStore.class,
              (proxy, method, arguments) -> {
                if (hasStorageOutage && method.getReturnType() == CompletableFuture.class) {
                  return CompletableFuture.failedFuture(
                      new StorageException("outage", /* retryable= */ true));
                }
                if (method.getName().equals("putObject")
                    && arguments[0] instanceof String key
                    && key.contains("/data/")) {
                  CompletableFuture<Void> permission = uploadPermission;
                  uploadCount.incrementAndGet();
                  return permission.thenCompose(
                      unused -> store.putObject(key, (byte[]) arguments[1]));
                }
                return method.invoke(store, arguments);
              });
      sequencerProxy.setTargetPort(
          startSequencer(configureClient().setObjectStore(stallingStore), Optional.empty()));
      server =
          startServer(
              configureServer()
                  .setEnvironment(ENVIRONMENT)
                  .setSequencerAddress(sequencerProxy.getAddress()));
      serverProxy.setTargetPort(server.getPort());
    }

    /** Runs {@code submit}, and returns when the sequencer waits for {@link #resumeUploads}. */
    <T> T stallAtUpload(Supplier<T> submit) throws InterruptedException {
      uploadPermission = new CompletableFuture<>();
      int initialCount = uploadCount.get();
      T result = submit.get();
      waitUntil(() -> uploadCount.get() > initialCount);
      return result;
    }

    void resumeUploads() {
      uploadPermission.complete(null);
    }
  }

  /** Returns the sequencer's port. */
  final int startSequencer(CatalogBuilder catalog, Optional<TlsFiles> tls) throws IOException {
    return closeLater(
            new SequencerServer(
                closeLater(catalog.build()),
                ENVIRONMENT,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                tls))
        .getPort();
  }

  /** Returns the nodes by their rank for the table. */
  final List<Node> startNodes(int nodeCount) throws IOException {
    Map<String, Node> nodes = new HashMap<>();
    while (nodes.size() < nodeCount) {
      Node node = new Node();
      nodes.put(node.serverProxy.getAddress(), node);
    }
    return ServerRanking.rankServers(TABLE, nodes.keySet()).stream().map(nodes::get).toList();
  }

  final CatalogBuilder configureClient(List<Node> nodes) {
    return configureClient(
        nodes.stream().map(node -> node.serverProxy.getAddress()).toArray(String[]::new));
  }

  final Catalog openClient(List<Node> nodes) {
    return closeLater(configureClient(nodes).build());
  }

  static CompletableFuture<Committed> upsertRow(
      Table table, String writerId, long batchNumber, Map<String, ?> row) {
    return KeyedTable.of(table)
        .commitBatchAsync(
            ChangeBatch.builder(table.getDefinition()).addUpsert(row).build(),
            BatchId.of(writerId, batchNumber),
            null);
  }

  static void waitForIdleSequencers(Table table) throws InterruptedException {
    waitUntil(
        () ->
            table.getLeases().stream()
                .noneMatch(lease -> lease.kind() == LeaseInfo.Kind.TRANSACTION));
  }

  static List<Object> readTags(Table table, long id) {
    return KeyedTable.of(table).lookUpRows(Map.of("id", id)).stream()
        .map(row -> row.get("tag"))
        .toList();
  }
}
