package io.tablelog.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Table;
import io.tablelog.server.request.ServerLimits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Tests the HTTP port with clients that ask for more than they read. */
class HttpOverloadTest extends ServerFixture {
  private static final int POOL_BYTE_COUNT = 32 << 20;
  private static final int CONNECTION_COUNT = 100;

  /** Each task repeats the filter, so few files give a response that fills the socket's buffers. */
  private static final String LONG_FILTER =
      "{\"type\": \"not-eq\", \"term\": \"tag\", \"value\": \"" + "x".repeat(2_000) + "\"}";

  private TableServer server;
  private long version;

  @BeforeEach
  void createTable() throws IOException {
    server =
        startServer(
            configureServer().setLimits(new ServerLimits(10_000, POOL_BYTE_COUNT, 100_000)));
    Table table = openClient(server).createTable(TABLE, DEFINITION);
    try (Append append = table.beginAppend()) {
      for (int index = 0; index < 2_500; index++) {
        writeFile(table, append);
      }
      version = append.commitBatch(BatchId.of("writer", 1)).version();
    }
  }

  @Test
  void servesSmallRequestsWithinItsMemoryWhileResponsesAreUnread() throws Exception {
    List<Socket> connections = sendLargePlans();

    assertThat(fetchPath(server, "/iceberg/v1/config").statusCode()).isEqualTo(200);
    assertThat(readResponse(sendPlan("false")))
        .startsWith("HTTP/1.1 200")
        .contains("\"file-scan-tasks\":[]");
    assertThat(readGauge("tablelog_buffered_bytes")).isLessThan(POOL_BYTE_COUNT);

    for (Socket connection : connections) {
      connection.close();
    }

    waitUntil(() -> readGauge("tablelog_pending_reads") == 0);
  }

  @Test
  void answersEveryWaitingPlanOnceResponsesAreRead() throws Exception {
    List<CompletableFuture<Boolean>> outcomes =
        sendLargePlans().stream()
            .map(
                connection ->
                    CompletableFuture.supplyAsync(
                        () -> readResponse(connection).contains("\"plan-tasks\""),
                        task -> new Thread(task).start()))
            .toList();

    assertThat(outcomes).allMatch(CompletableFuture::join);
  }

  private List<Socket> sendLargePlans() throws IOException, InterruptedException {
    List<Socket> connections = new ArrayList<>();
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      connections.add(sendPlan(LONG_FILTER));
    }
    // A response that fits in the socket's buffers is no longer pending.
    waitUntil(() -> readGauge("tablelog_pending_reads") > CONNECTION_COUNT / 2.0);
    return connections;
  }

  private Socket sendPlan(String filter) throws IOException {
    Socket connection = closeLater(new Socket());
    connection.setReceiveBufferSize(64 << 10);
    connection.connect(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), server.getHttpUri().getPort()));
    String body = "{\"snapshot-id\": %d, \"filter\": %s}".formatted(version, filter);
    String request =
        String.join(
            "\r\n",
            "POST /iceberg/v1/namespaces/default/tables/tags/plan HTTP/1.1",
            "Host: localhost",
            "Connection: close",
            "Content-Length: " + body.length(),
            "",
            body);
    connection.getOutputStream().write(request.getBytes(UTF_8));
    return connection;
  }

  private static String readResponse(Socket connection) {
    try (connection) {
      return new String(connection.getInputStream().readAllBytes(), UTF_8);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private double readGauge(String name) {
    return fetchPath(server, "/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .findFirst()
        .orElseThrow();
  }
}
