package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tablelog.client.Append;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.Value;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sends the requests of the REST specification that Iceberg's Java client does not send. */
@Tag("slow")
final class IcebergProtocolTest extends ServerFixture {
  private final HttpClient http = HttpClient.newHttpClient();
  private TableServer server;
  private Table table;

  @BeforeEach
  void createTable() throws IOException {
    server = startServer(configureServer());
    table = openClient(server).createTable(TABLE, DEFINITION);
    try (Append append = table.beginAppend()) {
      for (String tag : List.of("a", "b", "c")) {
        append.addFile(
            DataFile.builder()
                .setPath(append.getFileAllocator().allocatePath())
                .setByteCount(100)
                .setRowCount(100)
                .addPartitionValue(2, Value.ofString(tag))
                .build());
      }
      append.commitWithoutBatchId();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      a   | {"type": "lt", "left": {"type": "reference", "name": "tag"}, "right": "b"}
      c   | {"type": "lt", "left": {"type": "literal", "value": "b"}, "right": {"type": "reference", "id": 2}}
      a c | {"type": "in", "child": {"type": "reference", "id": 2}, "values": {"type": "literals", "data-type": "string", "values": ["a", "c"]}}
      b   | {"type": "not", "child": {"type": "or", "left": {"type": "is-null", "child": {"type": "reference", "id": 2}}, "right": {"type": "not-eq", "term": "tag", "value": "b"}}}
      """)
  void plansTheHeadWithEachPredicateForm(String expectedTags, String filter) {
    JsonNode plan = parseBody(callTable("POST", "/plan", "{\"filter\": " + filter + "}"));

    assertThat(plan.findValues("partition"))
        .extracting(partition -> partition.get(0).asText())
        .containsExactly(expectedTags.split(" "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      406 | UnsupportedOperationException | POST   | /plan        | {"start-snapshot-id": 1}
      400 | BadRequestException           | POST   | /plan        | {"snapshot-id": 1, "end-snapshot-id": 1}
      400 | BadRequestException           | POST   | /metrics     | {"report-type": "scan-report"}
      406 | UnsupportedOperationException | POST   | /plan        | {"filter": {"type": "eq", "left": "tag", "right": "a"}}
      400 | BadRequestException           | POST   | /plan        | {"filter": {"type": "is-null", "child": {"type": "reference", "id": 9}}}
      404 | NoSuchPlanTaskException       | POST   | /tasks       | {"plan-task": "x"}
      404 | NoSuchPlanIdException         | GET    | /plan/x      | ''
      404 | NoSuchPlanIdException         | DELETE | /plan/x      | ''
      400 | BadRequestException           | GET    | ?snapshots=x | ''
      """)
  void returnsTheSpecifiedError(
      int status, String type, String method, String suffix, String body) {
    HttpResponse<String> response = callTable(method, suffix, body);

    assertThat(response.statusCode()).isEqualTo(status);
    assertThat(parseBody(response).at("/error/type").asText()).isEqualTo(type);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      10    | {"type": "eq", "term": {"type": "transform", "transform": "truncate[10]", "term": "id"}, "value": 10}
      0 20  | {"type": "not", "child": {"type": "eq", "term": {"type": "transform", "transform": "truncate[10]", "term": "id"}, "value": 10}}
      0 20  | {"type": "or", "left": {"type": "gt", "term": {"type": "transform", "transform": "truncate[10]", "term": "id"}, "value": 10}, "right": {"type": "lt", "term": "id", "value": 10}}
      0 10 20 | {"type": "eq", "term": {"type": "transform", "transform": "bucket[4]", "term": "id"}, "value": 1}
      """)
  void plansExactlyThePartitionsOfATransformFilter(String expectedPartitions, String filter) {
    try (Transaction transaction = table.beginTransaction()) {
      transaction.removeFiles(transaction.scanFiles(Predicates.alwaysTrue()));
      transaction.commitWithoutBatchId();
    }
    table.alterTable(SchemaChange.setPartitioning("truncate(10, id)"));
    try (Append append = table.beginAppend()) {
      PartitionField field =
          table.getDefinition().getPartitioning().listFields().stream()
              .filter(candidate -> !candidate.isIdentity())
              .findFirst()
              .orElseThrow();
      for (long value : List.of(0L, 10L, 20L)) {
        append.addFile(
            DataFile.builder()
                .setPath(append.getFileAllocator().allocatePath())
                .setByteCount(100)
                .setRowCount(100)
                .setPartition(Partition.EMPTY.appendValue(field, Value.ofLong(value)))
                .build());
      }
      append.commitWithoutBatchId();
    }

    JsonNode plan = parseBody(callTable("POST", "/plan", "{\"filter\": " + filter + "}"));

    assertThat(plan.findValues("partition"))
        .extracting(partition -> partition.get(0).asText())
        .containsExactly(expectedPartitions.split(" "));
  }

  @Test
  void refusesAPlanOfTheHeadAfterAColumnNameIsReused() {
    table.alterTable(SchemaChange.renameColumn("id", "key"));
    assertThat(callTable("POST", "/plan", "{}").statusCode()).isEqualTo(200);

    table.alterTable(SchemaChange.addColumn("id", PrimitiveType.INT));
    assertThat(callTable("POST", "/plan", "{}").statusCode()).isEqualTo(406);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      406 | cannot be nested       | /namespaces                    | {"namespace": ["a", "b"]}
      406 | have no properties     | /namespaces/default/properties | {"updates": {"a": "b"}}
      406 | several tables         | /transactions/commit           | {"table-changes": []}
      400 | unsupported_grant_type | /oauth/tokens                  | grant_type=client_credentials
      """)
  void refusesAnUnsupportedFeature(int status, String message, String path, String body) {
    HttpResponse<String> response = callPath("POST", "/iceberg/v1" + path, body);

    assertThat(response.statusCode()).isEqualTo(status);
    assertThat(response.body()).contains(message);
  }

  @Test
  void acceptsAValidMetricsReport() {
    String report =
        """
        {"report-type": "commit-report", "table-name": "tags", "snapshot-id": 1,
         "sequence-number": 1, "operation": "append", "metrics": {}}""";

    assertThat(callTable("POST", "/metrics", report).statusCode()).isEqualTo(204);
  }

  @Test
  void listsThePlanEndpointsOnlyWhereTheyWork() {
    assertThat(callPath("GET", "/iceberg/v1/config", "").body()).contains("/plan", "/tasks");
    assertThat(callPath("GET", "/iceberg-append/v1/config", "").body())
        .contains("{table}")
        .doesNotContain("/plan", "/tasks");
  }

  @ParameterizedTest
  @CsvSource({"sales, orders", "default, orders"})
  void refusesToChangeATableOutsideItsInitialDirectory(String namespace, String name) {
    assertThat(
            callPath("POST", "/iceberg/v1/namespaces", "{\"namespace\": [\"sales\"]}").statusCode())
        .isEqualTo(200);
    Catalog client = openClient(server);
    client.createTable("sales.first", DEFINITION);
    client.renameTable("sales.first", namespace + "." + name);
    String path = "/iceberg/v1/namespaces/%s/tables/%s".formatted(namespace, name);

    assertThat(callPath("DELETE", path, "").statusCode()).isEqualTo(403);
    assertThat(callPath("POST", path, "{\"updates\": []}").statusCode()).isEqualTo(403);
    client.dropTable(namespace + "." + name);
    assertThat(callPath("DELETE", path, "").statusCode()).isEqualTo(404);
  }

  @Test
  void coversEveryRowIdByTheRangeOfASnapshot() {
    JsonNode metadata =
        parseBody(
                callPath(
                    "GET",
                    "/iceberg-v3/v1/namespaces/default/tables/" + TABLE + "?snapshots=refs",
                    ""))
            .get("metadata");

    assertThat(metadata.at("/snapshots/0/first-row-id").asLong()).isZero();
    assertThat(metadata.at("/snapshots/0/added-rows").asLong())
        .isEqualTo(metadata.get("next-row-id").asLong())
        .isGreaterThanOrEqualTo(300);
  }

  @Test
  void answersHeadAndGetAlike() {
    List<String> suffixes = List.of("", ":v1", ":v9", ":20000101000000000", "_missing");

    assertThat(suffixes)
        .extracting(suffix -> callTable("GET", suffix, "").statusCode())
        .containsExactly(200, 200, 404, 404, 404);
    assertThat(suffixes)
        .extracting(suffix -> callTable("HEAD", suffix, "").statusCode())
        .containsExactly(204, 204, 404, 404, 404);
  }

  @Test
  void loadsOnlyReferencedSnapshotsOnRequest() {
    assertThat(
            parseBody(callTable("GET", "?snapshots=all", ""))
                .at("/metadata/snapshots")
                .findValuesAsText("snapshot-id"))
        .containsExactly("1", "2");
    assertThat(
            parseBody(callTable("GET", "?snapshots=refs", ""))
                .at("/metadata/snapshots")
                .findValuesAsText("snapshot-id"))
        .containsExactly("2");
  }

  @Test
  void exportsColumnComments() {
    table.alterTable(SchemaChange.setProperty("comment.2", "The campaign"));

    assertThat(parseBody(callTable("GET", "", "")).findParents("doc"))
        .singleElement()
        .returns("tag", field -> field.get("name").asText())
        .returns("The campaign", field -> field.get("doc").asText());
  }

  @Test
  void requiresServerPlanningOnlyOfJavaClients() {
    table.alterTable(SchemaChange.setProperty("iceberg.server-planning", "true"));
    String header = "X-Client-Version";

    assertThat(callTable("GET", "", "", header, "Apache Iceberg 1.11.0 (commit 0)").body())
        .contains("\"scan-planning-mode\":\"server\"");
    assertThat(callTable("GET", "", "", header, "Apache Iceberg 1.10.1 (commit 0)").body())
        .contains("BadRequestException", "X-Tablelog-Accept-All-Files");
    assertThat(
            List.of(
                callTable("GET", "", "", header, "PyIceberg 0.11.1"),
                callTable(
                    "GET",
                    "",
                    "",
                    header,
                    "Apache Iceberg 1.10.1",
                    "X-Tablelog-Accept-All-Files",
                    "true")))
        .allSatisfy(
            response ->
                assertThat(response.body())
                    .contains("metadata-location")
                    .doesNotContain("scan-planning-mode"));
  }

  @Test
  void exportsMisreadFilesToAnotherCatalogOnlyOnRequest() {
    table.alterTable(
        SchemaChange.setProperty("iceberg.server-planning", "true"),
        SchemaChange.setProperty("retention", "36500d"));

    assertThat(callTable("POST", "/export", "").body()).contains("compact --all");
    assertThat(table.getObjectStore().listObjects("iceberg/", "").join().objects()).isEmpty();
    assertThat(callTable("POST", "/export", "", "X-Tablelog-Accept-All-Files", "true").statusCode())
        .isEqualTo(200);
  }

  @Test
  void listsAnUnusedSchemaForDecimalColumnsOnlyToPyiceberg() {
    String[] pyiceberg = {"User-Agent", "PyIceberg/0.11.1"};
    assertThat(callTable("GET", "", "", pyiceberg).body()).doesNotContain("unused_");
    table.alterTable(SchemaChange.addColumn("price", new DecimalType(9, 2)));

    HttpResponse<String> adapted = callTable("GET", "", "", pyiceberg);
    HttpResponse<String> plain =
        callTable("GET", "", "", "X-Client-Version", "Apache Iceberg 1.12.0");

    assertThat(adapted.body()).containsOnlyOnce("unused_");
    assertThat(plain.body()).contains("decimal(9, 2)").doesNotContain("unused_");
    assertThat(adapted.headers().firstValue("ETag"))
        .isNotEqualTo(plain.headers().firstValue("ETag"));
  }

  @Test
  void omitsSnapshotsWithAReusedNameOnlyForPyiceberg() {
    String[] pyiceberg = {"User-Agent", "PyIceberg/0.11.1"};
    table.alterTable(SchemaChange.addColumn("points", PrimitiveType.INT));
    callTable("GET", "", "");
    table.alterTable(SchemaChange.dropColumn("points"));
    assertThat(countSnapshots(pyiceberg)).isEqualTo(countSnapshots());

    table.alterTable(SchemaChange.addColumn("points", PrimitiveType.INT));

    assertThat(countSnapshots(pyiceberg)).isEqualTo(countSnapshots() - 1);
  }

  private int countSnapshots(String... headers) {
    return JsonUtil.parse(
        callTable("GET", "", "", headers).body(), json -> json.at("/metadata/snapshots").size());
  }

  private HttpResponse<String> callTable(
      String method, String suffix, String body, String... headers) {
    return callPath(
        method, "/iceberg/v1/namespaces/default/tables/" + TABLE + suffix, body, headers);
  }

  private HttpResponse<String> callPath(
      String method, String path, String body, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(server.getHttpUri().resolve(path))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    return sendRequest(http, headers.length == 0 ? request : request.headers(headers));
  }

  private static JsonNode parseBody(HttpResponse<String> response) {
    return JsonUtil.parse(response.body(), node -> node);
  }
}
