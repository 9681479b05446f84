package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Context;
import io.tablelog.client.Append;
import io.tablelog.client.Catalog;
import io.tablelog.client.Change;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.PermissionDeniedException;
import io.tablelog.client.Table;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.client.Transaction;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.Value;
import io.tablelog.core.service.ServiceException;
import io.tablelog.protocol.GrpcConnection;
import io.tablelog.protocol.Wire;
import io.tablelog.server.maintenance.CleanupSchedule;
import io.tablelog.server.request.ServerLimits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class TableServerTest extends ServerFixture {
  @Test
  void warmsUpWithoutWritingToTheWarehouse() throws IOException {
    TableServer server = startServer(configureServer().setWarmsUp(true));
    assertThat(fetchPath(server, "/readyz").statusCode()).isEqualTo(200);
    assertThat(store.listObjects("", "").join().objects()).isEmpty();
    assertThat(fetchPath(server, "/status.json").body()).contains("\"tables\":[]");
  }

  @Test
  void checksTheConflictsOfATransaction() throws IOException {
    Table table = openClient(startServer(configureServer())).createTable(TABLE, DEFINITION);
    try (Transaction transaction = table.beginTransaction()) {
      transaction.recordRead(Predicates.alwaysTrue());
      transaction.checkConflicts();

      try (Append append = table.beginAppend()) {
        append.addFile(
            DataFile.builder()
                .setPath(append.getFileAllocator().allocatePath())
                .setByteCount(1)
                .setRowCount(1)
                .addPartitionValue(2, Value.ofString("a"))
                .build());
        append.commitWithoutBatchId();
      }

      assertThatThrownBy(transaction::checkConflicts).isInstanceOf(CommitConflictException.class);
    }
  }

  @Test
  void cleansByItself() throws Exception {
    TableServer server =
        startServer(
            configureServer()
                .setCleanup(
                    Optional.of(
                        new CleanupSchedule(Duration.ofMillis(100), Optional.of(Duration.ZERO)))));
    Table table = openClient(server).createTable(TABLE, DEFINITION);
    DataFile removed;
    try (Transaction insert = table.beginTransaction()) {
      removed = writeFile(table, insert);
      insert.commitWithoutBatchId();
    }
    try (Transaction replace = table.beginTransaction()) {
      replace.removeFiles(replace.scanFiles(Predicates.alwaysTrue()));
      writeFile(table, replace);
      replace.commitWithoutBatchId();
    }
    waitUntil(() -> table.getObjectStore().headObject(removed.getPath()).join().isEmpty());
    assertThat(table.verifyTable().problems()).isEmpty();
    assertThatThrownBy(() -> table.getSnapshotAt(2))
        .isInstanceOf(VersionUnavailableException.class);
  }

  @Test
  void reportsThePinThatDelaysErasureAndErasesAfterIt() throws Exception {
    CleanupSchedule schedule =
        new CleanupSchedule(Duration.ofMillis(100), Optional.of(Duration.ZERO));
    TableServer server = startServer(configureServer().setCleanup(Optional.of(schedule)));
    Table table =
        openClient(server)
            .createTable(TABLE, DEFINITION.withProperties(Map.of("erasure-deadline", "1s")));
    appendBatch(table, "writer", 1);
    String label = "{table=\"%s\"} ".formatted(TABLE);
    try (Transaction pin = table.beginTransaction();
        Transaction deletion = table.beginTransaction()) {
      deletion.removeFiles(pin.scanFiles(Predicates.alwaysTrue()));
      deletion.commitWithoutBatchId();
      waitUntil(
          () ->
              fetchPath(server, "/metrics")
                  .body()
                  .contains("tablelog_erasure_delays" + label + "1.0"));
      assertThat(fetchPath(server, "/metrics").body())
          .contains("tablelog_erasure_deadline_seconds" + label);
    }

    waitUntil(
        () ->
            fetchPath(server, "/metrics")
                .body()
                .contains("tablelog_erasure_backlog_log_objects" + label + "0.0"));

    assertThat(fetchPath(server, "/metrics").body())
        .doesNotContain("tablelog_erasure_deadline_seconds" + label);
    assertThat(table.readChanges(1, 3, Predicates.alwaysTrue()))
        .hasSize(2)
        .allMatch(Change::isRedacted);
  }

  @Test
  void prefersRetentionPropertyToRetentionOfServer() throws Exception {
    TableServer server =
        startServer(
            configureServer()
                .setCleanup(
                    Optional.of(
                        new CleanupSchedule(Duration.ofMillis(100), Optional.of(Duration.ZERO)))));
    Table table =
        openClient(server).createTable(TABLE, DEFINITION.withProperties(Map.of("retention", "1h")));
    appendBatch(table, "writer", 1);
    String orphanKey;
    try (Transaction abandoned = table.beginTransaction()) {
      orphanKey = writeFile(table, abandoned).getPath();
    }
    // The pass that deletes the orphan decides on retention first.
    waitUntil(() -> table.getObjectStore().headObject(orphanKey).join().isEmpty());
    assertThat(table.getSnapshotAt(1).getFileCount()).isZero();
  }

  @Test
  void reportsItsUptimeInAPing() throws Exception {
    long startNanos = System.nanoTime();
    GrpcConnection connection = connectClient(startServer(configureServer()));

    Duration uptime = connection.pingServer(Duration.ofMinutes(1)).join().orElseThrow();

    assertThat(uptime).isBetween(Duration.ZERO, Duration.ofNanos(System.nanoTime() - startNanos));
  }

  @Test
  void ignoresCancelledContextOfCaller() throws Exception {
    GrpcConnection connection = connectClient(startServer(configureServer()));
    Context.CancellableContext context = Context.ROOT.withCancellation();
    context.cancel(null);
    assertThat(context.call(() -> connection.pingServer(Duration.ofMinutes(1))))
        .succeedsWithin(Duration.ofMinutes(1));
  }

  @Test
  void exportsMetricsOnlyForTablesThatExist() throws IOException {
    TableServer server = startServer(configureServer());
    Catalog catalog = openClient(server);
    Table table = catalog.createTable(TABLE, DEFINITION);
    appendBatch(table, "writer", 1);
    appendBatch(table, "writer", 1);
    assertThatThrownBy(() -> catalog.loadTable("missing"))
        .isInstanceOf(TableNotFoundException.class);
    assertThat(fetchPath(server, "/metrics").body())
        .contains(
            "tablelog_commits_total{outcome=\"committed\",table=\"tags\"} 2.0",
            "tablelog_commits_total{outcome=\"duplicate\",table=\"tags\"} 1.0",
            "tablelog_open_leases{table=\"tags\"} 1.0",
            "tablelog_request_duration_seconds_count{method=\"commit\"}",
            "jvm_memory_used_bytes")
        .doesNotContain("missing");
  }

  @Test
  void exportsOneDurationForEachHold() throws IOException {
    TableServer server = startServer(configureServer());
    Table table = openClient(server).createTable(TABLE, DEFINITION);
    try (Transaction transaction = table.beginTransaction()) {
      transaction.recordRead(Predicates.alwaysTrue());
      transaction.requestHold(Duration.ofSeconds(10));
      writeFile(table, transaction);
      appendBatch(table, "writer", 1);
      assertThatThrownBy(transaction::commitWithoutBatchId)
          .isInstanceOf(CommitConflictException.class);
      assertThat(transaction.advanceReadVersion()).hasSize(1);
      transaction.commitWithoutBatchId();
    }
    // On a slow machine, the hold's outcome is "expired".
    assertThat(fetchPath(server, "/metrics").body().lines())
        .filteredOn(line -> line.startsWith("tablelog_hold_duration_seconds_count"))
        .singleElement()
        .asString()
        .endsWith(" 1");
  }

  @Test
  void countsAHoldAsCommittedIfTheLastRequestAsksForNone() throws IOException {
    TableServer server = startServer(configureServer());
    Table table = openClient(server).createTable(TABLE, DEFINITION);
    try (Transaction transaction = table.beginTransaction()) {
      transaction.recordRead(Predicates.alwaysTrue());
      transaction.requestHold(Duration.ofMinutes(2));
      writeFile(table, transaction);
      appendBatch(table, "writer", 1);
      assertThatThrownBy(transaction::commitWithoutBatchId)
          .isInstanceOf(CommitConflictException.class);
      assertThat(transaction.advanceReadVersion()).hasSize(1);
      transaction.requestHold(Duration.ZERO);
      transaction.commitWithoutBatchId();
    }
    assertThat(fetchPath(server, "/metrics").body())
        .contains("tablelog_hold_duration_seconds_count{outcome=\"committed\"} 1");
  }

  @Test
  void refusesKeysOutsideTheTable() throws IOException {
    TableServer server = startServer(configureServer());
    openClient(server).createTable(TABLE, DEFINITION);
    GrpcConnection connection = connectClient(server);
    assertFails(
        connection.readSnapshot(ReadRequest.newBuilder().setTable("tags/../other").build()),
        ServiceException.Code.INVALID_REQUEST);
    CommitRequest.Builder request = CommitRequest.newBuilder().setTable(TABLE).setReadVersion(1);
    request
        .getRecordBuilder()
        .getEntryBuilder()
        .setBatch(BatchKey.newBuilder().setIncarnation(1).setWriterId("writer"))
        .getDataBuilder()
        .getRemovedBuilder()
        .setFileCount(1)
        .addPartsBuilder()
        .setKey("../other/log_hint");
    assertFails(connection.submitCommit(request.build()), ServiceException.Code.INVALID_REQUEST);
    assertFails(connection.checkConflicts(request.build()), ServiceException.Code.INVALID_REQUEST);
  }

  @Test
  void refusesADeepPredicateAndAnOversizedRequest() throws IOException {
    TableServer server = startServer(configureServer());
    Table table = openClient(server).createTable(TABLE, DEFINITION);
    Predicate nested = Predicates.equal("id", 0);
    for (int depth = 1; depth <= 100; depth++) {
      nested =
          depth % 2 == 0
              ? Predicates.and(nested, Predicates.equal("id", depth))
              : Predicates.or(nested, Predicates.equal("tag", "a"));
    }
    Predicate deep = nested;
    assertThatThrownBy(() -> table.planScan(deep)).isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(
            () -> table.planScan(Predicates.equal("tag", "x".repeat(Wire.MAX_REQUEST_BYTE_COUNT))))
        .isInstanceOf(IllegalArgumentException.class);
    assertThat(
            table
                .planScan(Predicates.in("id", LongStream.range(0, 200_000).boxed().toList()))
                .files())
        .isEmpty();
  }

  @Test
  void refusesRequestsBeyondTheRateWhileRetryingClientsSucceed() throws IOException {
    TableServer server =
        startServer(configureServer().setLimits(new ServerLimits(1000, 1 << 20, 5)));
    GrpcConnection connection = connectClient(server);
    List<CompletableFuture<ReadResponse>> reads =
        Stream.generate(
                () -> connection.readSnapshot(ReadRequest.newBuilder().setTable(TABLE).build()))
            .limit(900)
            .toList();
    assertFails(Futures.collectResults(reads), ServiceException.Code.OVERLOADED);
    assertThat(
            appendBatch(openClient(server).createTable(TABLE, DEFINITION), "writer", 1).version())
        .isEqualTo(2);
  }

  @Test
  void refusesLargeRequestsBeyondTheBufferLimitAndFreesTheirMemory() throws Exception {
    TableServer server =
        startServer(configureServer().setLimits(new ServerLimits(1000, 1 << 20, 100_000)));
    Table table = openClient(server).createTable(TABLE, DEFINITION);
    GrpcConnection connection = connectClient(server);
    ReadRequest large =
        ReadRequest.newBuilder()
            .setTable(TABLE)
            .setPredicate(
                PredicateCodec.encodePredicate(
                    Predicates.equal("tag", "x".repeat(2 << 20))
                        .bindToSchema(DEFINITION.getSchema())))
            .build();
    List<CompletableFuture<ReadResponse>> reads =
        Stream.generate(() -> connection.readSnapshot(large)).limit(32).toList();
    appendBatch(table, "writer", 1);
    assertFails(Futures.collectResults(reads), ServiceException.Code.OVERLOADED);
    waitUntil(() -> fetchPath(server, "/metrics").body().contains("tablelog_buffered_bytes 0.0"));
    assertThat(connection.readSnapshot(large).join().getVersion()).isEqualTo(2);
  }

  @Test
  void refusesOtherHttpRequests() throws IOException {
    TableServer server = startServer(configureServer());
    assertThat(fetchPath(server, "/other").statusCode()).isEqualTo(404);
    HttpRequest.Builder post =
        HttpRequest.newBuilder(server.getHttpUri().resolve("/metrics"))
            .POST(HttpRequest.BodyPublishers.noBody());
    assertThat(sendRequest(HttpClient.newHttpClient(), post).statusCode()).isEqualTo(405);
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), server.getHttpUri().getPort())) {
      socket
          .getOutputStream()
          .write(
              "GET /status.json HTTP/1.1\r\nHost: other.invalid\r\nConnection: close\r\n\r\n"
                  .getBytes(StandardCharsets.UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .startsWith("HTTP/1.1 403");
    }
  }

  @Test
  void refusesAClientOfAnotherWarehouse(@TempDir Path directory) throws IOException {
    Path served = Files.createDirectory(directory.resolve("served"));
    Path link = Files.createSymbolicLink(directory.resolve("link"), served);
    List<String> servers =
        List.of(
            startServer(ServerSettings.builder(served.toString()).setWarmsUp(false)).getAddress());
    closeLater(
            Catalog.builder()
                .setWarehouse(link + "/")
                .setServers(servers)
                .setDirectFallback(false)
                .build())
        .createTable(TABLE, DEFINITION);
    Catalog other =
        closeLater(
            Catalog.builder()
                .setWarehouse(directory + "/other")
                .setServers(servers)
                .setDirectFallback(false)
                .build());
    assertThatThrownBy(() -> other.loadTable(TABLE))
        .isInstanceOf(PermissionDeniedException.class)
        .hasMessageContainingAll("/served", "/other");
  }

  @Test
  void refusesToStartOutsideItsMemberList() {
    assertThatThrownBy(() -> startServer(configureServer().setMembers(List.of("127.0.0.1:1"))))
        .hasMessageContaining("not among the members");
  }

  private static void assertFails(CompletableFuture<?> call, ServiceException.Code expectedCode) {
    assertThatThrownBy(call::join)
        .cause()
        .isInstanceOfSatisfying(
            ServiceException.class,
            failure ->
                assertThat(failure.getCode()).as(failure.getMessage()).isEqualTo(expectedCode));
  }
}
