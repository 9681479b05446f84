package io.tablelog.server;

import io.tablelog.client.AsyncTable;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.ScanPlan;
import io.tablelog.client.TablelogException;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.server.iceberg.IcebergEndpoint;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads and compiles the request path, and opens storage connections, before a server takes
 * requests. Otherwise the first commits after a failover would run in the interpreter.
 */
final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final String TABLE = "warm_up";
  private static final Duration TIME_LIMIT = Duration.ofMillis(3500);
  private static final Duration STORAGE_REQUEST_INTERVAL = Duration.ofMillis(30);
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final int MAX_COMMIT_COUNT = 8_000;
  private static final int CLIENT_COUNT = 16;
  private static final int PARTITION_COUNT = 200;
  private static final int STORAGE_CONNECTION_COUNT = 8;
  private static final long CACHE_BYTE_COUNT = 16 << 20;

  /** Compiled code is shared by all servers in one JVM. */
  private static final AtomicBoolean COMPILED = new AtomicBoolean();

  private WarmUp() {}

  /** Writes nothing to {@code warehouse}. A failure only makes the first requests slower. */
  static void runWarmUp(ObjectStore warehouse, Scheduler scheduler) throws IOException {
    boolean isCompiled = COMPILED.getAndSet(true);
    long endNanos = scheduler.getNanoTime() + (isCompiled ? 0 : TIME_LIMIT.toNanos());
    for (int index = 0; index < STORAGE_CONNECTION_COUNT; index++) {
      var unused =
          Futures.repeatStep(
              () ->
                  warehouse
                      .getObject(TABLE + "/log_hint")
                      .thenCombine(
                          scheduler.completeAfter(STORAGE_REQUEST_INTERVAL),
                          (hint, elapsed) -> scheduler.getNanoTime() - endNanos < 0));
    }
    if (!isCompiled) {
      serveMemoryTable(scheduler, endNanos);
    }
  }

  private static void serveMemoryTable(Scheduler scheduler, long endNanos) throws IOException {
    ObjectStore memory = new MemoryObjectStore(scheduler::getWallTime);
    try (TableServer server =
            TableServer.startServer(
                ServerSettings.builder(TABLE)
                    .setObjectStore(memory)
                    .setWarmsUp(false)
                    .setCleanup(Optional.empty())
                    .setCacheByteCount(CACHE_BYTE_COUNT)
                    .build());
        Catalog catalog =
            Catalog.builder()
                .setObjectStore(memory)
                .setEnvironment(Map.of())
                .setServers(List.of(server.getAddress()))
                .setSilenceTimeout(TIMEOUT)
                .setRequestTimeout(TIMEOUT)
                .setDirectFallback(false)
                .build()) {
      AsyncTable table =
          catalog
              .createTable(TABLE, TableDefinition.parseText("id bigint, tag string", "tag"))
              .getAsync();
      CompletableFuture<?> icebergRequests =
          appendAndPlan(table, BatchId.of("first", 0))
              .thenCompose(plan -> loadAndPlanOverRest(server.getHttpUri()));
      AtomicLong batchNumber = new AtomicLong();
      Futures.collectResults(
              IntStream.range(0, CLIENT_COUNT)
                  .mapToObj(
                      client ->
                          Futures.repeatStep(
                              () ->
                                  appendAndPlan(
                                          table,
                                          BatchId.of(
                                              "writer-" + client, batchNumber.incrementAndGet()))
                                      .thenApply(
                                          plan ->
                                              batchNumber.get() < MAX_COMMIT_COUNT
                                                  && scheduler.getNanoTime() - endNanos < 0)))
                  .toList())
          .join();
      icebergRequests.join();
    } catch (TablelogException | CompletionException failure) {
      LOG.warn("The warm-up failed", failure);
    }
  }

  /** Loads the classes of Iceberg and Avro, for which all dashboards would otherwise wait. */
  private static CompletableFuture<?> loadAndPlanOverRest(URI serverUri) {
    String path = IcebergEndpoint.PATH + "/v1/namespaces/default/tables/" + TABLE;
    HttpRequest load = HttpRequest.newBuilder(serverUri.resolve(path)).timeout(TIMEOUT).build();
    HttpRequest plan =
        HttpRequest.newBuilder(serverUri.resolve(path + "/plan"))
            .timeout(TIMEOUT)
            .POST(BodyPublishers.ofString("{\"snapshot-id\": 2}"))
            .build();
    HttpClient client = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
    return client
        .sendAsync(load, BodyHandlers.discarding())
        .thenCompose(loaded -> client.sendAsync(plan, BodyHandlers.discarding()));
  }

  private static CompletableFuture<ScanPlan> appendAndPlan(AsyncTable table, BatchId batch) {
    String tag = "tag-" + batch.batchNumber() % PARTITION_COUNT;
    Value id = Value.ofLong(batch.batchNumber());
    return table
        .beginAppend()
        .thenCompose(
            append -> {
              List<Field> fields = append.getDefinition().getSchema().getFields();
              append.addFile(
                  DataFile.builder()
                      .setPath(append.getFileAllocator().allocatePath())
                      .setByteCount(1)
                      .setRowCount(1)
                      .addPartitionValue(fields.get(1).id(), Value.ofString(tag))
                      .addStatistics(new ColumnStatistics(fields.get(0).id(), 0, 0, id, id))
                      .build());
              return append.commitBatchAsync(batch);
            })
        .thenCompose(
            committed ->
                table.planScan(
                    Predicates.equal("tag", tag), Duration.ofSeconds(batch.batchNumber() % 2)));
  }
}
