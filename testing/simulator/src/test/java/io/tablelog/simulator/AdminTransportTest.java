package io.tablelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class AdminTransportTest {
  private static final int NO_RESPONSE = 0;

  private final AtomicInteger requestCount = new AtomicInteger();
  private HttpServer server;

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void keepsSendingCopiesWhileOneIsSilent() throws IOException {
    AdminTransport transport =
        startServer(requestIndex -> requestIndex == 0 ? NO_RESPONSE : requestIndex < 8 ? 503 : 200);

    assertThat(transport.callAnyNode("call", List.of(), Duration.ofMillis(50))).isEmpty();
    assertThat(requestCount).hasValueGreaterThan(8);
  }

  @Test
  void failsOnceAllAttemptsHaveFailed() throws IOException {
    AdminTransport transport = startServer(requestIndex -> 503);

    assertThatThrownBy(() -> transport.callAnyNode("call", List.of(), Duration.ofMinutes(1)))
        .hasMessageContaining("answered 503");
    assertThat(requestCount).hasValue(6);
  }

  private AdminTransport startServer(IntUnaryOperator statusByRequestIndex) throws IOException {
    server = HttpServer.create(new InetSocketAddress(StorageNodeSettings.LOOPBACK_ADDRESS, 0), 0);
    server.createContext(
        "/",
        exchange -> {
          int status = statusByRequestIndex.applyAsInt(requestCount.getAndIncrement());
          if (status != NO_RESPONSE) {
            exchange.sendResponseHeaders(status, -1);
            exchange.close();
          }
        });
    server.start();
    URI endpoint =
        URI.create(
            "http://%s:%d"
                .formatted(StorageNodeSettings.LOOPBACK_ADDRESS, server.getAddress().getPort()));
    return new AdminTransport(Collections.nCopies(3, endpoint));
  }
}
