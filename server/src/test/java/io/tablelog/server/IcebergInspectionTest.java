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
import io.tablelog.testing.KnownBugs;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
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
    try (Transaction transaction = table.beginTransaction()) {
      transaction.removeFiles(Set.of(removed));
      transaction.commitWithoutBatchId();
    }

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

    KnownBugs.expectFailure(
        "iceberg-old-reader-misses-unsampled-rows",
        () -> assertThat(response).contains("BadRequestException"));
  }

  private String fetchLoadResponse(String clientVersion) throws Exception {
    TableServer server = closeLater(TableServer.startServer(configureServer().build()));
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(server.getHttpUri() + "/iceberg/v1/namespaces/default/tables/" + TABLE))
            .header("X-Client-Version", clientVersion)
            .build();

    return HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString()).body();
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
