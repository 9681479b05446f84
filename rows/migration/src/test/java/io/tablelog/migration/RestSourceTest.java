package io.tablelog.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.rest.CatalogHandlers;
import org.apache.iceberg.rest.RESTCatalogProperties;
import org.apache.iceberg.rest.RESTSerializers;
import org.apache.iceberg.rest.requests.CreateTableRequest;
import org.apache.iceberg.rest.requests.RenameTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A source behind a REST catalog, whose responses name a file access that no client here has. */
class RestSourceTest extends MigrationTestBase {
  private static final String TABLES_PATH = "/v1/namespaces/analytics/tables";

  private final ObjectMapper json =
      new ObjectMapper()
          .setVisibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY)
          .setPropertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE);
  private IcebergTestSource source;
  private HttpServer server;
  private MigrationOptions options;
  private volatile Pattern refusedRequests = Pattern.compile("");
  private volatile int refusalStatus;

  @BeforeEach
  void startCatalog() throws IOException {
    RESTSerializers.registerAll(json);
    source = (IcebergTestSource) createSource("iceberg2");
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
    options =
        source
            .createOptions()
            .setCatalogProperties(
                Map.of("uri", "http://127.0.0.1:" + server.getAddress().getPort()));
  }

  @AfterEach
  void stopCatalog() {
    server.stop(0);
  }

  @Test
  void fencesTheSource() {
    source.appendFile(1);
    migrateSource(source, options);

    assertThat(Migration.adoptTable(catalog, NAME, options).warnings()).isEmpty();

    source.assertSameRows(loadTable());
    assertThat(source.catalog.listTables(Namespace.of("analytics")))
        .map(TableIdentifier::name)
        .containsExactlyInAnyOrder("events", "events_adopted_by_tablelog");
    assertThatThrownBy(
            () ->
                source
                    .catalog
                    .loadTable(TableIdentifier.parse(source.getLocation()))
                    .newScan()
                    .planFiles())
        .hasMessageContaining("adopted-by-tablelog");
  }

  @ParameterizedTest
  @CsvSource({
    "400, POST .*/rename",
    "405, POST .*/rename",
    "406, POST .*/rename",
    "403, POST .*/tables",
    "403, .*/events_.*"
  })
  void followsTheSourceAndNeedsForceIfAStepOfTheFenceIsRefused(int status, String requests) {
    refusalStatus = status;
    refusedRequests = Pattern.compile(requests);
    migrateSource(source, options);
    source.appendFile(1);
    migrateSource(source, options);

    assertThatThrownBy(() -> Migration.adoptTable(catalog, NAME, options))
        .hasMessageContaining("--force");
    assertThat(source.catalog.listTables(Namespace.of("analytics")))
        .map(TableIdentifier::name)
        .containsExactly("events");
    assertThat(Migration.adoptTable(catalog, NAME, options.setForced(true)).warnings()).isEmpty();
    source.assertSameRows(loadTable());
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    String method = exchange.getRequestMethod();
    String path = exchange.getRequestURI().getPath();
    int status = refusalStatus;
    JsonNode body = json.createObjectNode();
    try {
      if (!refusedRequests.matcher(method + " " + path).matches()) {
        body = callCatalog(method, path, exchange.getRequestBody());
        status = 200;
      }
    } catch (NoSuchTableException absent) {
      status = 404;
    }
    if (status != 200) {
      body =
          json.valueToTree(
              Map.of("error", Map.of("message", "refused", "type", "Refusal", "code", status)));
    }
    try (exchange) {
      byte[] bytes = json.writeValueAsBytes(body);
      exchange.sendResponseHeaders(status, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }

  private JsonNode callCatalog(String method, String path, InputStream request) throws IOException {
    TableIdentifier name =
        TableIdentifier.of("analytics", path.substring(path.lastIndexOf('/') + 1));
    if (path.endsWith("/config")) {
      return json.valueToTree(Map.of("defaults", Map.of(), "overrides", Map.of()));
    } else if (path.endsWith("/rename")) {
      CatalogHandlers.renameTable(
          source.catalog, json.readValue(request, RenameTableRequest.class));
      return json.createObjectNode();
    } else if (method.equals("DELETE")) {
      CatalogHandlers.dropTable(source.catalog, name);
      return json.createObjectNode();
    }
    ObjectNode response =
        json.valueToTree(
            path.equals(TABLES_PATH)
                ? CatalogHandlers.createTable(
                    source.catalog,
                    name.namespace(),
                    json.readValue(request, CreateTableRequest.class))
                : method.equals("POST")
                    ? CatalogHandlers.updateTable(
                        source.catalog, name, json.readValue(request, UpdateTableRequest.class))
                    : CatalogHandlers.loadTable(
                        source.catalog, name, RESTCatalogProperties.SnapshotMode.ALL));
    response.putObject("config").put("io-impl", "absent.FileIo");
    return response;
  }
}
