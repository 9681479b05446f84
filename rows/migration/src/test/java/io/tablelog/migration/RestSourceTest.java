package io.tablelog.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A REST catalog that serves the source, and refuses every other request with one status. */
class RestSourceTest extends MigrationTestBase {
  @ParameterizedTest
  @ValueSource(ints = {400, 403, 405, 406})
  void followsTheSourceAndNeedsForceToAdoptIt(int status) throws IOException {
    IcebergTestSource source = (IcebergTestSource) createSource("iceberg2");
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String path = exchange.getRequestURI().getPath();
          boolean isRead = !exchange.getRequestMethod().equals("POST");
          if (path.endsWith("/config")) {
            sendResponse(exchange, 200, "{\"defaults\":{},\"overrides\":{}}");
          } else if (isRead && path.endsWith("/events")) {
            String location = source.getMetadataLocation();
            sendResponse(
                exchange,
                200,
                "{\"metadata-location\":\"%s\",\"metadata\":%s}"
                    .formatted(location, Files.readString(Path.of(location))));
          } else {
            int code = isRead && status != 403 ? 404 : status;
            sendResponse(
                exchange,
                code,
                "{\"error\":{\"message\":\"refused\",\"type\":\"Refusal\",\"code\":%d}}"
                    .formatted(code));
          }
        });
    server.start();
    try {
      MigrationOptions options =
          source
              .createOptions()
              .setCatalogProperties(
                  Map.of("uri", "http://127.0.0.1:" + server.getAddress().getPort()));
      migrateSource(source, options);
      source.appendFile(1);
      migrateSource(source, options);

      assertThatThrownBy(() -> Migration.adoptTable(catalog, NAME, options))
          .hasMessageContaining("--force");
      assertThat(Migration.adoptTable(catalog, NAME, options.setForced(true)).warnings())
          .singleElement()
          .asString()
          .contains("gc.enabled");
      source.assertSameRows(loadTable());
    } finally {
      server.stop(0);
    }
  }

  private static void sendResponse(HttpExchange exchange, int status, String body)
      throws IOException {
    try (exchange) {
      byte[] bytes = body.getBytes(UTF_8);
      exchange.sendResponseHeaders(status, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }
}
