package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.Append;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.format.ExactFileNames;
import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks which data files an export reads to find those that Iceberg misreads. */
final class IcebergInspectionTest extends ServerFixture {
  @Test
  void readsOnlyTheFilesThatThePublishedExportLacks() throws IOException {
    Table table =
        closeLater(configureClient().build())
            .createTable(TABLE, TableDefinition.parseText("score double"));
    DataFile kept = appendFile(table);
    DataFile removed = appendFile(table);
    assertThat(listReadsOfNewServer()).containsOnly(kept.getPath(), removed.getPath());

    DataFile added = appendFile(table);
    removeFile(table, removed);

    assertThat(listReadsOfNewServer()).containsOnly(added.getPath());
  }

  /** The file is far larger than the sample, so the export cannot know whether it has a -0.0. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void selectsServerPlanningForAnUninspectedFileUnlessItsNameIsExact(boolean isExact)
      throws Exception {
    Table table =
        closeLater(configureClient().build())
            .createTable(TABLE, TableDefinition.parseText("score double"));
    appendFile(table, 1L << 60, isExact ? ExactFileNames::derivePath : path -> path);

    String response = fetchLoadResponse("Apache Iceberg 1.12.0");

    assertThat(response).contains("metadata-location");
    assertThat(response.contains("scan-planning-mode")).isEqualTo(!isExact);
  }

  @Test
  void refusesAClientWithoutServerPlanningForAnUninspectedFile() throws Exception {
    Table table =
        closeLater(configureClient().build())
            .createTable(TABLE, TableDefinition.parseText("score double"));
    appendFile(table, 1L << 60, path -> path);

    String response = fetchLoadResponse("Apache Iceberg 1.10.1");

    assertThat(response).contains("BadRequestException", "Iceberg 1.11", "compact --all");
  }

  @Test
  void keepsServerPlanningUntilTheUninspectedFileIsRemoved() throws Exception {
    Table table =
        closeLater(configureClient().build())
            .createTable(TABLE, TableDefinition.parseText("score double"));
    DataFile uninspected = appendFile(table, 1L << 60, path -> path);
    DataFile exact = appendFile(table, 100, ExactFileNames::derivePath);
    appendFile(table, 100, ExactFileNames::derivePath);
    assertThat(fetchLoadResponse("Apache Iceberg 1.12.0")).contains("scan-planning-mode");

    removeFile(table, exact);
    assertThat(fetchLoadResponse("Apache Iceberg 1.12.0")).contains("scan-planning-mode");

    removeFile(table, uninspected);
    assertThat(fetchLoadResponse("Apache Iceberg 1.10.1")).contains("metadata-location");
  }

  @Test
  void refusesAStandaloneExportOfAnUninspectedFile() throws Exception {
    Table table =
        closeLater(configureClient().build())
            .createTable(
                TABLE,
                TableDefinition.parseText("score double")
                    .withProperties(Map.of("retention", "36500d")));
    appendFile(table, 1L << 60, path -> path);
    TableServer server = closeLater(TableServer.startServer(configureServer().build()));
    HttpRequest.Builder request =
        HttpRequest.newBuilder(
                URI.create(
                    server.getHttpUri()
                        + "/iceberg/v1/namespaces/default/tables/"
                        + TABLE
                        + "/export"))
            .POST(HttpRequest.BodyPublishers.noBody());

    assertThat(sendRequest(request)).contains("BadRequestException", "compact --all");
    assertThat(sendRequest(request.header("X-Tablelog-Accept-All-Files", "true")))
        .contains("metadata-location");
  }

  private static void removeFile(Table table, DataFile file) {
    try (Transaction transaction = table.beginTransaction()) {
      transaction.removeFiles(Set.of(file));
      transaction.commitWithoutBatchId();
    }
  }

  private String fetchLoadResponse(String clientVersion) throws Exception {
    try (TableServer server = TableServer.startServer(configureServer().build())) {
      return sendRequest(
          HttpRequest.newBuilder(
                  URI.create(
                      server.getHttpUri() + "/iceberg/v1/namespaces/default/tables/" + TABLE))
              .header("X-Client-Version", clientVersion));
    }
  }

  private static String sendRequest(HttpRequest.Builder request) throws Exception {
    return HttpClient.newHttpClient()
        .send(request.build(), HttpResponse.BodyHandlers.ofString())
        .body();
  }

  private Set<String> listReadsOfNewServer() throws IOException {
    Set<String> keys = ConcurrentHashMap.newKeySet();
    ObjectStore recording =
        injectFailure(
            (method, key) ->
                key.endsWith(".parquet") && keys.add(key.substring(TABLE.length() + 1)),
            new ObjectNotFoundException("data file"));
    try (TableServer server =
        TableServer.startServer(configureServer().setObjectStore(recording).build())) {
      assertThat(fetchPath(server, "/iceberg/v1/namespaces/default/tables/" + TABLE).statusCode())
          .isEqualTo(200);
    }
    return keys;
  }

  private static DataFile appendFile(Table table) {
    return appendFile(table, 100, path -> path);
  }

  @CanIgnoreReturnValue
  private static DataFile appendFile(
      Table table, long byteCount, UnaryOperator<String> derivePath) {
    try (Append append = table.beginAppend()) {
      DataFile file =
          DataFile.builder()
              .setPath(derivePath.apply(append.getFileAllocator().allocatePath()))
              .setByteCount(byteCount)
              .setRowCount(1)
              .build();
      append.addFile(file);
      append.commitWithoutBatchId();
      return file;
    }
  }
}
