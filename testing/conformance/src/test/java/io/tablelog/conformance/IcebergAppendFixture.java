package io.tablelog.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.state.StagedObject;
import io.tablelog.data.DataEngine;
import io.tablelog.server.ServerSettings;
import io.tablelog.server.TableServer;
import io.tablelog.storage.LocalObjectStore;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A table, a server, and Iceberg's Java client on the server's write-only catalog. */
@Timeout(180)
abstract class IcebergAppendFixture {
  static final String TABLE = "events";
  static final TableDefinition DEFINITION =
      TableDefinition.parseText("id int not null, tag string", "tag");

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final HttpClient httpClient = HttpClient.newHttpClient();
  private final AtomicReference<PausedRequest> nextPause = new AtomicReference<>();
  @TempDir Path warehouse;
  Catalog catalog;
  DataEngine engine;
  Table table;
  TableServer server;
  org.apache.iceberg.Table view;

  /** A request whose server has read a data file, and has yet to store its copy. */
  static final class PausedRequest {
    private final CompletableFuture<Void> arrival = new CompletableFuture<>();
    private final CompletableFuture<Void> release = new CompletableFuture<>();
    private CompletableFuture<HttpResponse<String>> response;

    boolean isPaused() {
      return arrival.isDone();
    }

    HttpResponse<String> resumeRequest() {
      return releaseRequest().join();
    }

    CompletableFuture<HttpResponse<String>> releaseRequest() {
      release.complete(null);
      return response;
    }
  }

  @BeforeEach
  final void createTable() throws IOException {
    catalog =
        closeLater(
            Catalog.builder()
                .setWarehouse(warehouse.toString())
                .setServers(List.of("none"))
                .build());
    engine = closeLater(DataEngine.builder().setThreadCount(1).build());
    table = catalog.createTable(TABLE, DEFINITION);
    server = startServer(configureServer());
    view = loadView(server, Map.of());
  }

  @AfterEach
  final void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  final <T extends AutoCloseable> T closeLater(T resource) {
    resources.push(resource);
    return resource;
  }

  final ServerSettings.Builder configureServer() {
    ObjectStore store = closeLater(new LocalObjectStore(warehouse));
    ObjectStore pausableStore =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              PausedRequest pause =
                  method.getName().equals("downloadFile") ? nextPause.getAndSet(null) : null;
              Object result =
                  method.getName().equals("withImmediateHedging")
                      ? proxy
                      : method.invoke(store, arguments);
              return pause == null
                  ? result
                  : ((CompletableFuture<?>) result)
                      .whenComplete((unused, failure) -> pause.arrival.complete(null))
                      .thenCompose(unused -> pause.release);
            });
    return ServerSettings.builder(warehouse.toString())
        .setObjectStore(pausableStore)
        .setCleanup(Optional.empty())
        .setWarmsUp(false);
  }

  final TableServer startServer(ServerSettings.Builder settings) throws IOException {
    return closeLater(TableServer.startServer(settings.build()));
  }

  final RESTCatalog openCatalog(TableServer target, String path, Map<String, String> properties) {
    Map<String, String> allProperties = new HashMap<>(properties);
    allProperties.put("uri", target.getHttpUri() + path);
    RESTCatalog restCatalog = closeLater(new RESTCatalog());
    restCatalog.setConf(new Configuration());
    restCatalog.initialize("tablelog", allProperties);
    return restCatalog;
  }

  final org.apache.iceberg.Table loadView(TableServer target, Map<String, String> properties) {
    return openCatalog(target, "/iceberg-append", properties)
        .loadTable(TableIdentifier.of("default", TABLE));
  }

  /** Writes a file with one row for each of {@code tags}, in the partition of the first. */
  final DataFile writeFile(int id, String... tags) {
    return writeFileAt(
        view.locationProvider().newDataLocation(UUID.randomUUID() + ".parquet"), id, tags);
  }

  final DataFile writeFileAt(String location, int id, String... tags) {
    Record record = GenericRecord.create(view.schema());
    record.set(0, id);
    record.set(1, tags[0]);
    PartitionKey partition = new PartitionKey(view.spec(), view.schema());
    partition.partition(record);
    try {
      DataWriter<Record> writer =
          Parquet.writeData(view.io().newOutputFile(location))
              .forTable(view)
              .withPartition(partition)
              .overwrite()
              .createWriterFunc(GenericParquetWriter::create)
              .build();
      try (writer) {
        Stream.of(tags).forEach(tag -> writer.write(record.copy("tag", tag)));
      }
      return writer.toDataFile();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  final AppendFiles beginAppend(DataFile... files) {
    AppendFiles append = view.newFastAppend();
    Stream.of(files).forEach(append::appendFile);
    return append;
  }

  static AppendFiles nameBatch(AppendFiles append, int batchNumber) {
    return append.set("tablelog.writer-id", "loader").set("tablelog.batch", "" + batchNumber);
  }

  /** Writes the manifests of {@code append}, and returns the body of its request. */
  static String prepareRequest(AppendFiles append) {
    Snapshot snapshot = append.apply();
    return """
        {"updates": [{"action": "add-snapshot", "snapshot": %s},
          {"action": "set-snapshot-ref", "ref-name": "main", "snapshot-id": %d}]}"""
        .formatted(SnapshotParser.toJson(snapshot), snapshot.snapshotId());
  }

  final CompletableFuture<HttpResponse<String>> startRequest(TableServer target, String body) {
    return httpClient.sendAsync(
        HttpRequest.newBuilder(
                target
                    .getHttpUri()
                    .resolve("/iceberg-append/v1/namespaces/default/tables/" + TABLE))
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  final HttpResponse<String> sendRequest(String body) {
    return startRequest(server, body).join();
  }

  /** Returns once the request has paused, or has been answered without a copy. */
  final PausedRequest pauseRequest(TableServer target, String body) {
    PausedRequest pause = new PausedRequest();
    nextPause.set(pause);
    pause.response = startRequest(target, body);
    CompletableFuture.anyOf(pause.arrival, pause.response).join();
    nextPause.set(null);
    return pause;
  }

  static void assertResponse(HttpResponse<String> response, int status, String text) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
    assertThat(response.body()).contains(text);
  }

  final List<Integer> readIds() {
    List<Integer> ids = new ArrayList<>();
    engine
        .runQuery(catalog, "SELECT id FROM %s ORDER BY id".formatted(table.getName()))
        .readAllRows()
        .forEach(row -> ids.add(((Number) row.get(0)).intValue()));
    return ids;
  }

  /** Omits the checksum files of Hadoop's local file system. */
  final List<Path> listStagedObjects() throws IOException {
    Path root = Path.of(table.getLocation());
    try (Stream<Path> paths = Files.walk(root.resolve("data"))) {
      return paths
          .filter(path -> Files.isRegularFile(path) && !path.toString().endsWith(".crc"))
          .filter(path -> StagedObject.parseKey(root.relativize(path).toString()).isPresent())
          .toList();
    }
  }

  /** Runs a cleanup pass in which every staged object has {@code age}. */
  final void cleanUpAtAge(Duration age) throws IOException {
    for (Path path : listStagedObjects()) {
      Files.setLastModifiedTime(path, FileTime.from(Instant.now().minus(age)));
    }
    table.runCleanup(CleanupOptions.DEFAULT);
  }
}
