package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tablelog.client.Append;
import io.tablelog.client.Catalog;
import io.tablelog.client.Committed;
import io.tablelog.client.Table;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.runtime.Futures;
import io.tablelog.protocol.GrpcConnection;
import io.tablelog.server.request.ServerLimits;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A running writer renews its lease while the server refuses other requests as overloaded. */
class LeaseRenewalTest extends ServerFixture {
  private static final int MAX_PENDING_COUNT = 20;

  private volatile CompletableFuture<Void> busyLogWritable =
      CompletableFuture.completedFuture(null);

  @Test
  void renewsWhileCommitsToAnotherTableFillTheServer() throws Exception {
    TableServer server =
        startServer(
            configureServer()
                .setObjectStore(delayBusyLog())
                .setLimits(new ServerLimits(MAX_PENDING_COUNT, 1 << 20, 100_000)));
    Table busy = openClient(server).createTable("busy", DEFINITION);
    List<Append> backlog = Stream.generate(busy::beginAppend).limit(2 * MAX_PENDING_COUNT).toList();
    backlog.forEach(append -> writeFile(busy, append));
    Catalog writer =
        closeLater(
            configureClient(server.getAddress()).setLeaseTimeout(Duration.ofSeconds(1)).build());
    Table quiet = writer.createTable(TABLE, DEFINITION);
    writeFile(quiet, closeLater(quiet.beginAppend()));
    Table observed = closeLater(Catalog.builder().setObjectStore(store).build()).loadTable(TABLE);

    busyLogWritable = new CompletableFuture<>();
    List<CompletableFuture<Committed>> commits =
        backlog.stream().map(Append::commitWithoutBatchIdAsync).toList();
    // The catalog keeps to its window, so only a bare connection can fill the server.
    GrpcConnection connection = connectClient(server);
    CommitRequest.Builder opening = CommitRequest.newBuilder().setTable("busy");
    opening.getRecordBuilder().getOpenLeaseBuilder().setTimeoutMs(60_000);
    for (int index = 0; index < MAX_PENDING_COUNT; index++) {
      var unused = connection.submitCommit(opening.build());
    }
    waitUntil(() -> fetchPath(server, "/metrics").body().contains("code=\"overloaded\""));
    long objectCount = countLogObjects();
    waitUntil(() -> countLogObjects() >= objectCount + 3);

    assertThat(commits).noneMatch(CompletableFuture::isDone);
    assertThat(observed.getLeases()).hasSize(1);
    busyLogWritable.complete(null);
    assertThat(Futures.collectResults(commits).join()).hasSameSizeAs(backlog);
  }

  /** Only renewals extend the log of the quiet table. */
  private long countLogObjects() {
    return store.listObjects(TABLE + "/log/", "").join().objects().size();
  }

  private ObjectStore delayBusyLog() {
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) ->
            method.getName().equals("createIfAbsent")
                    && arguments[0] instanceof String key
                    && key.startsWith("busy/log/")
                ? busyLogWritable.thenCompose(
                    unused -> store.createIfAbsent(key, (byte[]) arguments[1]))
                : method.invoke(store, arguments));
  }
}
