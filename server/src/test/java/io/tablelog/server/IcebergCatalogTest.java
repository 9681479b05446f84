package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.ImmutableMap;
import io.tablelog.client.Append;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.TableWrite;
import io.tablelog.client.Transaction;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.testing.KnownBugs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.SessionCatalog.SessionContext;
import org.apache.iceberg.catalog.SupportsNamespaces;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.rest.RESTSessionCatalog;
import org.apache.iceberg.rest.responses.LoadTableResponseParser;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.SnapshotUtil;
import org.apache.iceberg.util.ThreadPools;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Reads tables with Iceberg's own REST client. */
@Tag("slow")
final class IcebergCatalogTest extends ServerFixture {
  private static final TableIdentifier IDENTIFIER = TableIdentifier.of("default", TABLE);
  private static final String TABLE_PATH = "/iceberg/v1/namespaces/default/tables/" + TABLE;

  private TableServer server;
  private Catalog catalog;
  private Table table;
  private long nextId;

  @BeforeEach
  void createTable() throws IOException {
    server = startServer(configureServer());
    catalog = openClient(server);
    table = catalog.createTable(TABLE, DEFINITION);
  }

  @Test
  void everyLoadOnAnyServerIsTheHead() throws IOException {
    List<org.apache.iceberg.catalog.Catalog> readers =
        List.of(openReader(server, "client"), openReader(startServer(configureServer()), "client"));
    Random random = new Random(1);
    for (int step = 0; step < 60; step++) {
      String tag = "t" + random.nextInt(5);
      switch (step == 30 ? -1 : step == 45 ? -2 : random.nextInt(6)) {
        case -1 -> table.alterTable(SchemaChange.renameColumn("id", "key"));
        case -2 -> table.alterTable(SchemaChange.renameColumn("tag", "label"));
        case 0 -> appendFiles(tag, 2_500);
        case 1 -> replacePartition(tag);
        case 2 -> table.restoreVersion(Math.max(1, table.getSnapshot().getVersion() - 3));
        default -> appendFiles(tag, 2);
      }
      org.apache.iceberg.Table loaded = readers.get(random.nextInt(2)).loadTable(IDENTIFIER);

      assertThat(loaded.currentSnapshot().snapshotId()).isEqualTo(table.getSnapshot().getVersion());
      assertThat(planLocations(loaded.newScan())).isEqualTo(listLocations());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"client", "server"})
  void givesEachFileTheDeletesOfItsCurrentVector(String planningMode) throws IOException {
    org.apache.iceberg.catalog.Catalog reader = openReader(server, planningMode);
    appendFiles("t0", 2_100);
    Random random = new Random(1);
    for (int step = 0; step < 25; step++) {
      String tag = "t" + random.nextInt(3);
      switch (random.nextInt(7)) {
        case 0 -> replacePartition(tag);
        case 1 -> table.restoreVersion(Math.max(2, table.getSnapshot().getVersion() - 2));
        case 2, 3 -> appendFiles(tag, 3);
        default -> deleteOneRowOfEachFile(tag);
      }
      Map<String, Long> expectedCounts = new TreeMap<>();
      for (DataFile file : table.planScan(Predicates.alwaysTrue()).files()) {
        expectedCounts.put(table.getPhysicalLocation(file), file.getLiveRowCount());
      }

      assertThat(planLiveRowCounts(reader.loadTable(IDENTIFIER))).isEqualTo(expectedCounts);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "int",
        "bigint",
        "date",
        "timestamp",
        "timestamp_ntz",
        "string",
        "binary",
        "decimal(9,2)",
        "boolean"
      })
  void plansExactlyTheMatchingPartitionsOnTheServer(String type) {
    List<Object> literals =
        switch (type) {
          case "string" -> List.of("a", "ab", "b");
          case "binary" -> List.of(new byte[] {1}, new byte[] {1, 2}, new byte[] {-1});
          case "decimal(9,2)" -> List.of(new BigDecimal("-1.50"), new BigDecimal("1.50"));
          case "boolean" -> List.of(false, true);
          default -> List.of(-1L, 0L, 1L);
        };
    catalog.dropTable(TABLE);
    TableDefinition definition = TableDefinition.parseText("id bigint, part " + type, "part");
    table = catalog.createTable(TABLE, definition);
    try (Append append = table.beginAppend()) {
      for (Object literal : literals) {
        append.addFile(
            DataFile.builder()
                .setPath(append.getFileAllocator().allocatePath())
                .setByteCount(100)
                .setRowCount(100)
                .addPartitionValue(2, Value.of(definition.getSchema().getField(2).type(), literal))
                .build());
      }
      append.commitWithoutBatchId();
    }
    TableScan manifestScan = openReader(server, "client").loadTable(IDENTIFIER).newScan();
    TableScan serverScan = openReader(server, "server").loadTable(IDENTIFIER).newScan();
    List<Expression> filters =
        new ArrayList<>(List.of(Expressions.in("part", literals.subList(0, 2))));
    for (Object literal : literals) {
      filters.add(Expressions.equal("part", literal));
      filters.add(Expressions.lessThan("part", literal));
      filters.add(Expressions.greaterThan("part", literal));
      if (literal instanceof String prefix) {
        filters.add(Expressions.startsWith("part", prefix));
      }
    }

    for (Expression term : filters) {
      for (Expression filter : List.of(term, Expressions.not(term))) {
        assertThat(planLocations(serverScan.filter(filter)))
            .as("filter=%s", filter)
            .isEqualTo(planLocations(manifestScan.filter(filter)));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      floats = {
        7.038531E-26f,
        0.1f,
        Float.MAX_VALUE,
        Float.POSITIVE_INFINITY,
        Float.NEGATIVE_INFINITY
      })
  void keepsTheValueOfAFloatLiteralInThePlanAndItsResidual(float literal) {
    table.alterTable(SchemaChange.addColumn("score", PrimitiveType.FLOAT));
    Value bound = Value.ofDouble(literal);
    try (Append append = table.beginAppend()) {
      append.addFile(
          DataFile.builder()
              .setPath(append.getFileAllocator().allocatePath())
              .setByteCount(100)
              .setRowCount(100)
              .addPartitionValue(2, Value.ofString("a"))
              .addStatistics(new ColumnStatistics(3, 0, 0, bound, bound))
              .build());
      addFiles(append, "b", 1);
      append.commitWithoutBatchId();
    }
    TableScan scan = openReader(server, "server").loadTable(IDENTIFIER).newScan();
    Types.StructType rowType = scan.schema().select("score").asStruct();

    assertThat(planLocations(scan.filter(Expressions.equal("score", literal)))).hasSize(2);
    for (Expression term :
        List.of(
            Expressions.equal("score", literal),
            Expressions.lessThan("score", literal),
            Expressions.greaterThan("score", literal),
            Expressions.in("score", literal, 1f))) {
      for (Expression filter : List.of(term, term.negate())) {
        Expression residual =
            scan.useSnapshot(3).filter(filter).planFiles().iterator().next().residual();
        for (float score :
            new float[] {
              literal, -literal, Math.nextUp(literal), Math.nextDown(literal), 1, Float.NaN
            }) {
          PartitionData row = new PartitionData(rowType);
          row.set(0, score);
          assertThat(new Evaluator(rowType, residual).eval(row))
              .as("filter=%s score=%s", filter, score)
              .isEqualTo(new Evaluator(rowType, filter).eval(row));
        }
      }
    }
  }

  @Test
  void plansAScanThatSelectsMetadataColumns() {
    appendFiles("a", 1);
    String request =
        """
        {"snapshot-id": 2, "select": ["id", "_row_id", "_pos", "_file", "_partition", "_partition.tag"]}
        """;

    assertThat(postJson("/plan", request).body()).contains("data-file");
  }

  @Test
  void refusesAPlanThatSelectsTheVersionOfTheLastUpdate() {
    appendFiles("a", 1);

    HttpResponse<String> response =
        postJson("/plan", "{\"snapshot-id\": 2, \"select\": [\"_last_updated_sequence_number\"]}");

    assertThat(response.statusCode()).isEqualTo(406);
    assertThat(response.body()).contains("X-Tablelog-Accept-All-Files");
  }

  @Test
  void omitsAnUnchangedTable() {
    appendFiles("a", 1);
    String etag =
        getResource("/namespaces/default/tables/" + TABLE)
            .headers()
            .firstValue("ETag")
            .orElseThrow();
    HttpRequest.Builder load =
        HttpRequest.newBuilder(server.getHttpUri().resolve(TABLE_PATH))
            .header("If-None-Match", "\"other\", " + etag);
    HttpResponse<String> unchanged = sendRequest(HttpClient.newHttpClient(), load);
    appendFiles("a", 1);

    assertThat(unchanged.statusCode()).isEqualTo(304);
    assertThat(unchanged.body()).isEmpty();
    assertThat(sendRequest(HttpClient.newHttpClient(), load).statusCode()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"client", "server"})
  void travelsBySnapshotAndByName(String planningMode) {
    appendFiles("a", 2);
    List<String> expectedLocations = listLocations();
    replacePartition("a");
    org.apache.iceberg.catalog.Catalog reader = openReader(server, planningMode);

    assertThat(reader.loadTable(IDENTIFIER).newScan().useSnapshot(2).planFiles())
        .extracting(task -> task.file().location())
        .containsExactlyInAnyOrderElementsOf(expectedLocations);
    assertThat(
            planLocations(reader.loadTable(TableIdentifier.of("default", TABLE + ":v2")).newScan()))
        .isEqualTo(expectedLocations);
    assertThatThrownBy(() -> reader.loadTable(TableIdentifier.of("default", TABLE + ":v9")))
        .hasMessageContaining("the retained versions are 1 to 3");
    assertThatThrownBy(() -> reader.loadTable(TableIdentifier.of("default", TABLE + ":yesterday")))
        .hasMessageContaining("such as :v12");
  }

  @Test
  void refusesAMalformedStaleness() {
    HttpRequest.Builder load = HttpRequest.newBuilder(server.getHttpUri().resolve(TABLE_PATH));

    assertThat(List.of("60s", "soon"))
        .extracting(
            value ->
                sendRequest(
                        HttpClient.newHttpClient(),
                        load.setHeader("X-Tablelog-Max-Staleness", value))
                    .statusCode())
        .containsExactly(200, 400);
  }

  @Test
  void storesViews() {
    RESTCatalog views = closeLater(new RESTCatalog());
    views.initialize(
        "views",
        Map.of(
            "uri",
            server.getHttpUri() + "/iceberg",
            "io-impl",
            "org.apache.iceberg.inmemory.InMemoryFileIO"));
    TableIdentifier first = TableIdentifier.of("default", "first");
    TableIdentifier second = TableIdentifier.of("default", "second");
    Schema schema = openReader(server, "client").loadTable(IDENTIFIER).schema();
    for (String query : List.of("SELECT 1", "SELECT 2")) {
      views
          .buildView(first)
          .withSchema(schema)
          .withDefaultNamespace(first.namespace())
          .withQuery("trino", query)
          .createOrReplace();
    }

    assertThatThrownBy(() -> views.renameView(first, IDENTIFIER))
        .isInstanceOf(AlreadyExistsException.class);
    views.renameView(first, second);
    assertThat(views.listViews(first.namespace())).containsExactly(second);
    assertThat(views.loadView(second).sqlFor("trino").sql()).isEqualTo("SELECT 2");
    assertThat(views.dropView(second)).isTrue();
    assertThat(views.viewExists(second)).isFalse();
  }

  @Test
  void reportsTheErrorsOfAWritableCatalogFirst() {
    org.apache.iceberg.catalog.Catalog reader = openReader(server, "client");
    SupportsNamespaces namespaces = (SupportsNamespaces) reader;
    TableIdentifier missing = TableIdentifier.of("default", "missing");
    Namespace other = Namespace.of("other");
    Schema schema = reader.loadTable(IDENTIFIER).schema();

    assertThat(reader.dropTable(missing)).isFalse();
    assertThat(namespaces.dropNamespace(other)).isFalse();
    assertThatThrownBy(() -> reader.loadTable(TableIdentifier.of(other, TABLE)))
        .isInstanceOf(NoSuchTableException.class)
        .hasMessage("Table does not exist: other." + TABLE);
    assertThatThrownBy(() -> reader.renameTable(missing, IDENTIFIER))
        .isInstanceOf(NoSuchTableException.class)
        .hasMessage("Table does not exist: default.missing");
    assertThatThrownBy(() -> reader.listTables(other))
        .isInstanceOf(NoSuchNamespaceException.class)
        .hasMessage("Namespace does not exist: other");
    assertThatThrownBy(() -> namespaces.setProperties(other, ImmutableMap.of("a", "b")))
        .isInstanceOf(NoSuchNamespaceException.class);
    assertThatThrownBy(() -> reader.createTable(IDENTIFIER, schema))
        .isInstanceOf(AlreadyExistsException.class)
        .hasMessage("Table already exists: default." + TABLE);
    assertThatThrownBy(() -> namespaces.createNamespace(IDENTIFIER.namespace()))
        .isInstanceOf(AlreadyExistsException.class)
        .hasMessage("Namespace already exists: default");
    assertThatThrownBy(() -> reader.createTable(missing, schema))
        .isInstanceOf(ForbiddenException.class);
    assertThatThrownBy(() -> reader.renameTable(IDENTIFIER, IDENTIFIER))
        .isInstanceOf(AlreadyExistsException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"client", "server"})
  void prunesByPartitionAndStatistics(String planningMode) {
    appendFiles("a", 40_000);
    appendFiles("b", 3);
    org.apache.iceberg.Table loaded = openReader(server, planningMode).loadTable(IDENTIFIER);

    assertThat(planLocations(loaded.newScan())).isEqualTo(listLocations());
    assertThat(planLocations(loaded.newScan().filter(Expressions.equal("tag", "b")))).hasSize(3);
    assertThat(planLocations(loaded.newScan().filter(Expressions.in("id", 7L, 40_001L))))
        .hasSize(2);
  }

  @Test
  void aRestartedServerServesTheHeadAndKeepsEarlierExports() throws IOException {
    appendFiles("a", 3);
    org.apache.iceberg.Table before = openReader(server, "client").loadTable(IDENTIFIER);
    List<String> expectedLocations = listLocations();
    server.close();
    table = closeLater(configureClient().setDirectFallback(true).build()).loadTable(TABLE);
    replacePartition("a");
    table.runCleanup(CleanupOptions.DEFAULT.withRetention(Duration.ZERO));
    org.apache.iceberg.Table after =
        openReader(startServer(configureServer()), "client").loadTable(IDENTIFIER);

    assertThat(after.uuid()).isEqualTo(before.uuid());
    assertThat(after.currentSnapshot().snapshotId()).isEqualTo(table.getSnapshot().getVersion());
    assertThat(planLocations(after.newScan())).isEqualTo(listLocations());
    assertThat(planLocations(before.newScan())).isEqualTo(expectedLocations);
  }

  @Test
  void answersABurstOfLoads() {
    appendFiles("a", 30_000);
    HttpClient client = HttpClient.newHttpClient();
    HttpRequest load = HttpRequest.newBuilder(server.getHttpUri().resolve(TABLE_PATH)).build();
    List<CompletableFuture<HttpResponse<Void>>> responses =
        Stream.generate(() -> client.sendAsync(load, HttpResponse.BodyHandlers.discarding()))
            .limit(1_000)
            .toList();

    assertThat(responses).extracting(response -> response.join().statusCode()).containsOnly(200);
  }

  @Test
  void boundsTheResponsesOfAPlanWithALongFilter() {
    appendFiles("a", 300);
    Expression filter = Expressions.in("id", LongStream.range(0, 10_000).boxed().toList());
    String firstPage =
        postJson(
                "/plan",
                "{\"snapshot-id\": 2, \"filter\": %s}".formatted(ExpressionParser.toJson(filter)))
            .body();
    org.apache.iceberg.Table loaded = openReader(server, "server").loadTable(IDENTIFIER);

    assertThat(firstPage.length()).isLessThan(5 << 20);
    assertThat(planLocations(loaded.newScan().filter(filter))).isEqualTo(listLocations());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/plan ",
        "/plan {",
        "/plan []",
        "/plan {\"snapshot-id\": 1, \"filter\": 7}",
        "/plan {\"snapshot-id\": 1, \"filter\": {\"type\": \"is-null\", \"term\": \"absent\"}}",
        "/plan {\"snapshot-id\": 1, \"select\": [\"absent\"]}",
        "/plan {\"snapshot-id\": 1, \"stats-fields\": [\"ID\"]}",
        "/plan {\"snapshot-id\": 1, \"case-sensitive\": \"no\"}",
        "/plan {\"snapshot-id\": 1, \"branch\": \"audit\"}",
        "/plan?branch=audit {\"snapshot-id\": 1}",
        "/plan {\"snapshot-id\": \"x\"}",
        "/tasks {}"
      })
  void refusesAMalformedPlanRequest(String call) {
    String[] actionAndBody = call.split(" ", 2);

    assertThat(postJson(actionAndBody[0], actionAndBody[1]).statusCode()).isEqualTo(400);
  }

  @Test
  void reusesUnchangedManifests() {
    appendFiles("a", 3_000);
    org.apache.iceberg.catalog.Catalog reader = openReader(server, "client");
    List<String> before = listManifests(reader.loadTable(IDENTIFIER));
    appendFiles("b", 1);

    assertThat(listManifests(reader.loadTable(IDENTIFIER)))
        .containsAll(before)
        .hasSize(before.size() + 1);
  }

  @Test
  void cleanupKeepsAnExportUntilItsLeaseCloses() {
    replacePartition("a");
    org.apache.iceberg.catalog.Catalog reader = openReader(server, "client");
    org.apache.iceberg.Table loaded = reader.loadTable(IDENTIFIER);
    long exportedVersion = table.getSnapshot().getVersion();
    List<String> expectedLocations = listLocations();
    replacePartition("a");
    CleanupOptions options = CleanupOptions.DEFAULT.withRetention(Duration.ZERO);

    assertThat(table.runCleanup(options).oldestRetainedVersion())
        .isLessThanOrEqualTo(exportedVersion);
    assertThat(planLocations(loaded.newScan())).isEqualTo(expectedLocations);

    table.getLeases().forEach(lease -> table.releaseLease(lease.id()));
    assertThat(table.runCleanup(options).orphanCount()).isPositive();
    assertThat(planLocations(reader.loadTable(IDENTIFIER).newScan())).isEqualTo(listLocations());
  }

  @Test
  void listsTablesAndRefusesWrites() {
    org.apache.iceberg.catalog.Catalog reader = openReader(server, "client");

    assertThat(reader.listTables(Namespace.of("default"))).containsExactly(IDENTIFIER);
    assertThatThrownBy(() -> reader.loadTable(IDENTIFIER).updateProperties().set("a", "b").commit())
        .hasMessageContaining("read-only");
    assertThatThrownBy(() -> reader.dropTable(IDENTIFIER)).hasMessageContaining("read-only");

    catalog.dropTable(TABLE);
    assertThat(reader.listTables(Namespace.of("default"))).isEmpty();
    assertThatThrownBy(() -> reader.loadTable(IDENTIFIER)).isInstanceOf(NoSuchTableException.class);

    table = catalog.createTable(TABLE, DEFINITION);
    appendFiles("a", 1);
    assertThat(planLocations(reader.loadTable(IDENTIFIER).newScan())).isEqualTo(listLocations());
  }

  @Test
  void returnsOnlyTheRequestedStatistics() {
    appendFiles("a", 1);
    String request = "{\"snapshot-id\": 2, \"stats-fields\": [%s]}";

    assertThat(postJson("/plan", request.formatted("\"id\"")).body()).contains("lower-bounds");
    for (String fields : List.of("", "\"tag\"")) {
      assertThat(postJson("/plan", request.formatted(fields)).body())
          .contains("data-file")
          .doesNotContain("\"keys\":[1]");
    }
  }

  @Test
  void plansByTheSnapshotSchemaOnlyOnRequest() {
    appendFiles("a", 1);
    table.alterTable(
        SchemaChange.renameColumn("id", "key"), SchemaChange.addColumn("id", PrimitiveType.INT));
    String request =
        """
        {"snapshot-id": 2, "use-snapshot-schema": %s, "filter": {"type": "not-null", "term": "id"}}
        """;

    assertThat(postJson("/plan", request.formatted(true)).body()).contains("data-file");
    assertThat(postJson("/plan", request.formatted(false)).body()).contains("renamed or dropped");
  }

  @Test
  void refusesAPlanThatCouldMixTwoVersions() {
    appendFiles("a", 1);
    org.apache.iceberg.Table loaded = openReader(server, "server").loadTable(IDENTIFIER);
    catalog.dropTable(TABLE);
    table = catalog.createTable(TABLE, DEFINITION);
    appendFiles("b", 1);

    assertThatThrownBy(() -> loaded.newScan().planFiles()).hasMessageContaining("snapshot-id");
    assertThatThrownBy(() -> planLocations(loaded.newScan())).hasMessageContaining("was replaced");
    assertThat(getResource("/config").body())
        .contains("\"overrides\":{\"rest-scan-planning-enabled\":\"false\"}");
  }

  @Test
  void refusesAnotherWarehouseOrNamespace() {
    assertThat(getResource("/config?warehouse=").statusCode()).isEqualTo(200);
    assertThat(getResource("/config?warehouse=" + store.getLocation("")).statusCode())
        .isEqualTo(200);
    assertThat(getResource("/config?warehouse=other").body())
        .contains("404", "NoSuchWarehouseException");
    assertThat(getResource("/namespaces?parent=other").statusCode()).isEqualTo(404);
  }

  @Test
  void presentsNoOldRowAsAnAppend() {
    appendFiles("a", 1);
    appendFiles("b", 1);
    org.apache.iceberg.Table loaded = openReader(server, "client").loadTable(IDENTIFIER);

    assertThat(loaded.currentSnapshot().operation()).isEqualTo(DataOperations.OVERWRITE);
    assertThatThrownBy(() -> loaded.newIncrementalAppendScan().fromSnapshotExclusive(2).planFiles())
        .hasMessageContaining("not a parent ancestor");
    assertThatThrownBy(() -> SnapshotUtil.oldestAncestorAfter(loaded, 1))
        .hasMessageContaining("Cannot find snapshot");
  }

  @Test
  void exportsWithoutTheGlobalThreadPool() {
    appendFiles("a", 1);
    CompletableFuture<Void> release = new CompletableFuture<>();
    for (int index = 0; index < ThreadPools.WORKER_THREAD_POOL_SIZE; index++) {
      ThreadPools.getWorkerPool().execute(release::join);
    }
    try {
      assertThat(getResource("/namespaces/default/tables/" + TABLE).statusCode()).isEqualTo(200);
    } finally {
      release.complete(null);
    }
  }

  @Test
  void cleanupKeepsAStandaloneExport() {
    appendFiles("a", 2);
    List<String> expectedLocations = listLocations();
    assertThat(postJson("/export", "").body()).contains("retention=36500d");
    table.alterTable(SchemaChange.setProperty("retention", "36500d"));
    TableMetadata metadata =
        LoadTableResponseParser.fromJson(postJson("/export", "").body()).tableMetadata();
    replacePartition("a");
    table.getLeases().forEach(lease -> table.releaseLease(lease.id()));

    assertThat(table.runCleanup(CleanupOptions.DEFAULT.withFullSweep(true)).oldestRetainedVersion())
        .isLessThanOrEqualTo(1);
    assertThat(metadata.properties()).doesNotContainKey(TableProperties.WRITE_DATA_LOCATION);
    assertThat(
            planLocations(
                new BaseTable(
                        new StaticTableOperations(
                            metadata.metadataFileLocation(), new StoreReader()),
                        TABLE)
                    .newScan()))
        .isEqualTo(expectedLocations);
  }

  private HttpResponse<String> getResource(String path) {
    return sendRequest(
        HttpClient.newHttpClient(),
        HttpRequest.newBuilder(server.getHttpUri().resolve("/iceberg/v1" + path)));
  }

  private HttpResponse<String> postJson(String action, String body) {
    return sendRequest(
        HttpClient.newHttpClient(),
        HttpRequest.newBuilder(server.getHttpUri().resolve(TABLE_PATH + action))
            .POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  private void appendFiles(String tag, int fileCount) {
    try (Append append = table.beginAppend()) {
      addFiles(append, tag, fileCount);
      append.commitWithoutBatchId();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"client", "server"})
  void plansEachFileByItsOwnSpecification(String planningMode) throws IOException {
    org.apache.iceberg.catalog.Catalog reader = openReader(server, planningMode);
    List<String> partitionings =
        List.of("tag", "tag, bucket(4, id)", "", "truncate(2, id), tag", "bucket(4, id)");
    List<String> expectedLocations = new ArrayList<>();
    for (String terms : partitionings) {
      table.alterTable(SchemaChange.setPartitioning(terms));
      try (Transaction transaction = table.beginTransaction()) {
        // These ids differ in their buckets and in their truncations.
        for (long id : List.of(1L, 3L)) {
          DataFile file =
              DataFile.builder()
                  .setPath(transaction.getFileAllocator().allocatePath())
                  .setByteCount(100)
                  .setRowCount(100)
                  .setPartition(
                      Partition.computePartition(
                          transaction.getDefinition(),
                          column -> column.id() == 1 ? Value.ofLong(id) : Value.ofString("a")))
                  .build();
          transaction.addFile(file);
          if (id == 1 || !terms.contains("id")) {
            expectedLocations.add(table.getPhysicalLocation(file));
          }
        }
        transaction.commitWithoutBatchId();
      }
      deleteOneRowOfEachFile("a");
      org.apache.iceberg.Table loaded = reader.loadTable(IDENTIFIER);
      assertThat(loaded.spec().specId()).isEqualTo(partitionings.indexOf(terms));
      assertThat(planLocations(loaded.newScan().filter(Expressions.equal("id", 1L))))
          .containsExactlyInAnyOrderElementsOf(expectedLocations);
      assertThat(planLiveRowCounts(loaded).values().stream().mapToLong(Long::longValue).sum())
          .isEqualTo(table.getSnapshot().getRowCount());
    }
  }

  @Test
  void exportsAppendsOfTwoSpecificationsBetweenLoads() throws IOException {
    org.apache.iceberg.catalog.Catalog reader = openReader(server, "client");
    table.alterTable(SchemaChange.setPartitioning(""));
    for (int round = 0; round < 3; round++) {
      appendFiles("a", 2);
      try (TableWrite write = table.beginAppend()) {
        write.addFile(
            describeFile(write.getFileAllocator().allocatePath()).toBuilder()
                .setPartition(Partition.EMPTY)
                .build());
        write.commitWithoutBatchId();
      }
      assertThat(planLocations(reader.loadTable(IDENTIFIER).newScan())).isEqualTo(listLocations());
      assertThat(
              planLocations(
                  reader.loadTable(IDENTIFIER).newScan().filter(Expressions.equal("tag", "b"))))
          .hasSize(round + 1);
    }
  }

  private void replacePartition(String tag) {
    try (Transaction transaction = table.beginTransaction()) {
      TableDefinition definition = transaction.getSnapshot().getDefinition();
      String column = definition.getPartitionSpec().formatTerms(definition.getSchema()).get(0);
      transaction.removeFiles(transaction.scanFiles(Predicates.equal(column, tag)));
      addFiles(transaction, tag, 1);
      transaction.commitWithoutBatchId();
    }
  }

  private void deleteOneRowOfEachFile(String tag) {
    try (Transaction transaction = table.beginTransaction()) {
      DeletionVectorWriter vectors =
          new DeletionVectorWriter(
              table.getObjectStore(), transaction.getFileAllocator()::allocateVectorPath);
      for (DataFile file : transaction.scanFiles(Predicates.equal("tag", tag))) {
        long deletedCount = file.getPhysicalRowCount() - file.getLiveRowCount() + 1;
        transaction.replaceVector(
            file, vectors.addVector(file, RoaringBitmap.bitmapOfRange(0, deletedCount), 1));
      }
      vectors.uploadVectors().join();
      transaction.commitWithoutBatchId();
    }
  }

  private static Map<String, Long> planLiveRowCounts(org.apache.iceberg.Table loaded)
      throws IOException {
    Map<String, Long> counts = new TreeMap<>();
    try (CloseableIterable<FileScanTask> tasks =
        loaded.newScan().useSnapshot(loaded.currentSnapshot().snapshotId()).planFiles()) {
      for (FileScanTask task : tasks) {
        long deletedCount = task.deletes().stream().mapToLong(DeleteFile::recordCount).sum();
        counts.put(task.file().location(), task.file().recordCount() - deletedCount);
      }
    }
    return counts;
  }

  private void addFiles(TableWrite write, String tag, int fileCount) {
    for (int index = 0; index < fileCount; index++) {
      Value id = Value.ofLong(nextId++);
      write.addFile(
          DataFile.builder()
              .setPath(write.getFileAllocator().allocatePath())
              .setByteCount(100)
              .setRowCount(100)
              .addPartitionValue(2, Value.ofString(tag))
              .addStatistics(new ColumnStatistics(1, 0, -1, id, id))
              .build());
    }
  }

  private List<String> listLocations() {
    return table.planScan(Predicates.alwaysTrue()).files().stream()
        .map(table::getLocation)
        .sorted()
        .toList();
  }

  private static List<String> listManifests(org.apache.iceberg.Table loaded) {
    return loaded.currentSnapshot().dataManifests(loaded.io()).stream()
        .map(ManifestFile::path)
        .toList();
  }

  @Test
  void plansAnOldSnapshotByAColumnThatWasRenamedSince() throws Exception {
    long version;
    try (Append append = table.beginAppend()) {
      addFiles(append, "a", 1);
      version = append.commitWithoutBatchId().version();
    }
    openReader(server, "server").loadTable(IDENTIFIER);
    table.alterTable(SchemaChange.renameColumn("id", "key"));
    TableScan scan =
        openReader(server, "server")
            .loadTable(IDENTIFIER)
            .newScan()
            .useSnapshot(version)
            .filter(Expressions.notNull("id"));

    Throwable failure = catchThrowable(() -> scan.planFiles().forEach(FileScanTask::residual));

    if (failure != null) {
      assertThat(failure).hasMessageContaining("Cannot find field 'id'");
    }
    KnownBugs.expectFailure(
        "iceberg-time-travel-filter-binds-current-names",
        "Cannot find field 'id'",
        () -> assertThat(failure).isNull());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void plansOnlyTheLoadedTableAfterASwapOfNames(boolean requiresServerPlanning) {
    org.apache.iceberg.catalog.Catalog reader = openReader(server, "server");
    TableDefinition definition =
        DEFINITION.withProperties(Map.of("iceberg.server-planning", "" + requiresServerPlanning));
    appendFiles("former", 1);
    appendFiles("former", 1);
    TableScan formerScan = reader.loadTable(IDENTIFIER).newScan();
    replaceByRename(definition, "first");
    // The former table's scan names this version too.
    assertThat(table.getSnapshot().getVersion()).isEqualTo(formerScan.snapshot().snapshotId());

    assertThatThrownBy(() -> planLocations(formerScan)).hasMessageContaining("earlier table");
    TableScan scan = reader.loadTable(IDENTIFIER).newScan();
    List<String> locations = listLocations();
    assertThat(planLocations(scan)).isEqualTo(locations).hasSize(2_100);
    assertThat(scan.table().snapshot(table.getSnapshot().getVersion())).isNotNull();

    replaceByRename(definition, "second");
    if (requiresServerPlanning) {
      assertThatThrownBy(() -> planLocations(scan)).hasMessageContaining("earlier table");
    } else {
      assertThat(planLocations(scan)).isEqualTo(locations);
    }
    assertThat(planLocations(reader.loadTable(IDENTIFIER).newScan())).isEqualTo(listLocations());
  }

  @Test
  void givesRestoredRowsANewSequenceNumber() throws Exception {
    appendFiles("a", 1);
    long appendedVersion = table.getSnapshot().getVersion();
    table.restoreVersion(1);
    long restoredVersion = table.restoreVersion(appendedVersion).version();
    long sequenceNumber;
    try (CloseableIterable<FileScanTask> tasks =
        openReader(server, "client").loadTable(IDENTIFIER).newScan().planFiles()) {
      sequenceNumber = tasks.iterator().next().file().dataSequenceNumber();
    }

    KnownBugs.expectFailure(
        "iceberg-update-version-misses-restored-rows",
        "expected: 4L but was: 2L",
        () -> assertThat(sequenceNumber).isEqualTo(restoredVersion));
  }

  private void replaceByRename(TableDefinition definition, String temporaryName) {
    table = catalog.createTable(temporaryName, definition);
    appendFiles(temporaryName, 2_100);
    catalog.renameTable(TABLE, "before_" + temporaryName);
    catalog.renameTable(temporaryName, TABLE);
    table = catalog.loadTable(TABLE);
  }

  private static List<String> planLocations(TableScan scan) {
    List<String> locations = new ArrayList<>();
    try (CloseableIterable<FileScanTask> tasks =
        scan.useSnapshot(scan.snapshot().snapshotId()).planFiles()) {
      tasks.forEach(task -> locations.add(task.file().location()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return locations.stream().sorted().toList();
  }

  private org.apache.iceberg.catalog.Catalog openReader(TableServer target, String planningMode) {
    RESTSessionCatalog reader =
        closeLater(
            new RESTSessionCatalog(
                properties -> HTTPClient.builder(properties).uri(properties.get("uri")).build(),
                (context, properties) -> new StoreReader()));
    reader.initialize(
        "tablelog",
        Map.of("uri", target.getHttpUri() + "/iceberg", "scan-planning-mode", planningMode));
    return reader.asCatalog(SessionContext.createEmpty());
  }

  @SuppressWarnings("serial")
  private final class StoreReader implements FileIO {
    @Override
    public InputFile newInputFile(String location) {
      String key = location.substring(store.getLocation("").length());
      return new InMemoryInputFile(location, store.getObject(key).join().orElseThrow().bytes());
    }

    @Override
    public OutputFile newOutputFile(String location) {
      throw new UnsupportedOperationException(location);
    }

    @Override
    public void deleteFile(String location) {
      throw new UnsupportedOperationException(location);
    }

    @Override
    public Map<String, String> properties() {
      return Map.of();
    }
  }
}
