package io.tablelog.server;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.reflect.Reflection;
import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.DroppedTable;
import io.tablelog.client.PermissionDeniedException;
import io.tablelog.client.Table;
import io.tablelog.client.TableExistsException;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.client.VersionExpiredException;
import io.tablelog.client.View;
import io.tablelog.client.internal.catalog.TablePredecessors;
import io.tablelog.core.catalog.CatalogLog;
import io.tablelog.core.catalog.CatalogService;
import io.tablelog.core.catalog.CatalogState;
import io.tablelog.core.catalog.RenameRule;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.message.CatalogChange;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.state.LeaseHolders;
import io.tablelog.maintenance.TableRepair;
import io.tablelog.server.maintenance.CleanupSchedule;
import io.tablelog.storage.CreateResult;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import io.tablelog.testing.KnownBugs;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Names through a server, its Iceberg catalog and its access rules. */
final class WarehouseCatalogTest extends ServerFixture {
  private static final String NAMESPACES = "/iceberg/v1/namespaces";
  private final StorageException denial =
      new StorageException("PUT or GET failed", "HTTP 403 AccessDenied", false, null);

  @Test
  void refusesAnUndropWhoseNameIsInUse() throws IOException {
    Catalog catalog = openClient(startServer(configureServer()));
    appendBatch(catalog.createTable("a", DEFINITION), "loader", 1);
    catalog.dropTable("a");
    catalog.createTable("b", DEFINITION);
    catalog.renameTable("b", "a");

    assertThatThrownBy(() -> catalog.undropTable("a")).isInstanceOf(TableExistsException.class);
    assertThat(catalog.listTables()).containsExactly("a");
    assertThat(catalog.loadTable("a").getSnapshot().getRowCount()).isZero();
  }

  @Test
  void keepsTheIcebergUuidAcrossARenameAndAnUndrop() throws IOException {
    TableServer server = startServer(configureServer());
    Catalog catalog = openClient(server);
    catalog.createTable("a", DEFINITION);
    String expectedUuid = readUuid(server, "default/tables/a");

    assertThat(postJson(server, NAMESPACES, "{'namespace':['sales']}")).isEqualTo(200);
    assertThat(
            postJson(
                server,
                "/iceberg/v1/tables/rename",
                "{'source':{'namespace':['default'],'name':'a'},'destination':{'namespace':['sales'],'name':'b'}}"))
        .isEqualTo(204);

    assertThat(fetchPath(server, NAMESPACES + "/default/tables/a").statusCode()).isEqualTo(410);
    assertThat(fetchPath(server, NAMESPACES + "/sales/tables").body()).contains("\"b\"");
    assertThat(readUuid(server, "sales/tables/b")).isEqualTo(expectedUuid);
    catalog.dropTable("sales.b");
    assertThat(fetchPath(server, NAMESPACES + "/sales/tables/b").statusCode()).isEqualTo(404);
    catalog.undropTable("sales.b");
    assertThat(readUuid(server, "sales/tables/b")).isEqualTo(expectedUuid);
    catalog.createTable("a", DEFINITION);
    assertThat(readUuid(server, "default/tables/a")).isNotEqualTo(expectedUuid);
  }

  @Test
  void keepsAnOpenWriterAndItsFilesWhenTheFormerNameIsUsedAgain() throws IOException {
    Catalog catalog = openClient(startServer(configureServer()));
    Table paused = catalog.createTable("a", DEFINITION);
    appendBatch(paused, "loader", 0);
    catalog.renameTable("a", "b");
    Table successor = catalog.createTable("a", DEFINITION);

    assertThat(appendBatch(successor, "loader", 0).duplicate()).isFalse();
    appendBatch(paused, "loader", 1);
    assertThat(successor.getSnapshot().getFileCount()).isEqualTo(1);
    catalog.dropTable("a");
    catalog.dropTable("b");
    catalog.undropTable("b");
    for (String name : List.of("a", "b")) {
      catalog.cleanupTable(
          name,
          CleanupOptions.DEFAULT
              .withRetention(Duration.ZERO)
              .withFullSweep(true)
              .withErasesNow(true));
    }

    assertThatThrownBy(() -> catalog.undropTable("a")).isInstanceOf(VersionExpiredException.class);
    Table undropped = catalog.loadTable("b");
    assertThat(appendBatch(undropped, "loader", 1).duplicate()).isTrue();
    assertThat(undropped.getSnapshot().scanFiles(Predicates.alwaysTrue()))
        .hasSize(2)
        .allMatch(file -> store.headObject("a/" + file.getPath()).join().isPresent());
  }

  @Test
  void appliesRightsToTheCurrentNameAndRefusesToWidenThem(@TempDir Path directory)
      throws IOException {
    Path tokens =
        Files.writeString(
            directory.resolve("tokens.json"),
            "[%s,%s]"
                .formatted(
                    formatGrant("admin", "'*':'admin'"),
                    formatGrant("analyst", "'sales.*':'read','sales.salaries':'none'")));
    TableServer server = startServer(configureServer().setTokenFile(tokens));
    TableServer follower = startServer(configureServer().setTokenFile(tokens));
    Catalog admin = closeLater(configureClient(server.getAddress()).setToken("admin").build());
    Catalog analyst =
        closeLater(configureClient(follower.getAddress()).setToken("analyst").build());
    admin.createNamespace("sales");
    admin.createTable("sales.orders", DEFINITION);
    admin.createTable("sales.salaries", DEFINITION);
    admin.createView(new View("hidden", "duckdb", "SELECT 1", Map.of()));
    Table orders = analyst.loadTable("sales.orders");

    assertThat(analyst.listTables()).containsExactly("sales.orders");
    assertThat(analyst.listViews()).isEmpty();
    assertThatThrownBy(() -> analyst.createNamespace("other"))
        .isInstanceOf(PermissionDeniedException.class);
    assertThatThrownBy(() -> admin.renameTable("sales.salaries", "sales.open"))
        .hasMessageContaining("would give principal analyst the read right");
    assertThatThrownBy(() -> admin.renameView("hidden", "sales.open"))
        .isInstanceOf(PermissionDeniedException.class);
    admin.renameTable("sales.orders", "secret");
    assertThatThrownBy(orders::getSnapshot).isInstanceOf(PermissionDeniedException.class);
    admin.createTable("sales.orders", DEFINITION);
    assertThat(analyst.loadTable("sales.orders").getDirectory())
        .isNotEqualTo(orders.getDirectory());
  }

  @Test
  void appliesTheRightsOfTheNewNameOnAServerThatMissedTheRename(@TempDir Path directory)
      throws IOException {
    Path tokens =
        Files.writeString(
            directory.resolve("tokens.json"),
            "[%s]".formatted(formatGrant("loader", "'a':'write','b':'write'")));
    TableServer server = startServer(configureServer().setTokenFile(tokens));
    Catalog direct = openDirectClient(store);
    direct.createTable("a", DEFINITION);
    Table table =
        closeLater(configureClient(server.getAddress()).setToken("loader").build()).loadTable("a");
    Catalog loader = table.getCatalog();
    Append allowed = closeLater(table.beginAppend());
    allowed.setDefinitionCheck(DefinitionCheck.NONE);
    writeFile(table, allowed);
    direct.renameTable("a", "b");
    allowed.commitBatch(BatchId.of("loader", 0));

    Append denied = closeLater(loader.loadTable("b").beginAppend());
    denied.setDefinitionCheck(DefinitionCheck.NONE);
    writeFile(table, denied);
    direct.renameTable("b", "secret");

    assertThatThrownBy(() -> denied.commitBatch(BatchId.of("loader", 1)))
        .isInstanceOf(PermissionDeniedException.class);
    assertThat(direct.loadTable("secret").getSnapshot().getFileCount()).isEqualTo(1);
  }

  @Test
  void listsATableThatWasCreatedAgainWithoutTheCatalog() {
    Catalog catalog = openDirectClient(store);
    catalog.createTable(TABLE, DEFINITION);
    catalog.dropTable(TABLE);

    openClientWithoutCatalog().createTable(TABLE, DEFINITION);

    assertThat(catalog.listTables()).containsExactly(TABLE);
  }

  @Test
  void recordsDropsAndExpiryInTheCleanupOfAServer() throws Exception {
    Catalog catalog =
        openClient(
            startServer(
                configureServer()
                    .setCleanup(
                        Optional.of(
                            new CleanupSchedule(
                                Duration.ofMillis(20), Optional.of(Duration.ZERO))))));
    catalog.createNamespace("sales");
    catalog.createTable("sales.a", DEFINITION);
    catalog.createTable("sales.b", DEFINITION);
    Table table = catalog.createTable(TABLE, DEFINITION);
    long version = appendBatch(table, "loader", 0).version();
    // Until the server tracks the table, only its daily check would find a direct commit.
    waitUntil(() -> table.getSnapshot().getOldestRetainedVersion() == version);
    catalog.dropTable("sales.a");
    catalog.renameTable("sales.b", "sales.a");

    openClientWithoutCatalog().dropTable(TABLE);

    waitUntil(() -> catalog.listDroppedTables().equals(List.of(new DroppedTable(TABLE, TABLE))));
    assertThat(catalog.listTables()).containsExactly("sales.a");
  }

  @Test
  void undropsATableWhoseFileListIsStaged() throws IOException {
    int fileCount = 20_000;
    Catalog catalog = openClient(startServer(configureServer()));
    Table table = catalog.createTable(TABLE, DEFINITION);
    try (Append append = table.beginAppend()) {
      for (int index = 0; index < fileCount; index++) {
        writeFile(table, append);
      }
      append.commitBatch(BatchId.of("loader", 0));
    }
    catalog.dropTable(TABLE);

    catalog.undropTable(TABLE);
    catalog.cleanupTable(
        TABLE,
        CleanupOptions.DEFAULT
            .withRetention(Duration.ZERO)
            .withFullSweep(true)
            .withErasesNow(true));

    assertThat(
            openDirectClient(store)
                .loadTable(TABLE)
                .getSnapshot()
                .scanFiles(Predicates.alwaysTrue()))
        .hasSize(fileCount)
        .allMatch(file -> store.headObject(TABLE + "/" + file.getPath()).join().isPresent());
  }

  @Test
  void forgetsAnExpiredTableWhoseNameWasTaken() throws IOException {
    Catalog catalog = openClient(startServer(configureServer()));
    catalog.createNamespace("sales");
    Table dropped = catalog.createTable("sales.a", DEFINITION);
    catalog.dropTable("sales.a");
    catalog.createTable("sales.b", DEFINITION);
    catalog.renameTable("sales.b", "sales.a");
    assertThat(catalog.listDroppedTables())
        .containsExactly(new DroppedTable("sales.a", dropped.getDirectory()));

    catalog.cleanupTable(
        dropped.getReference(), CleanupOptions.DEFAULT.withRetention(Duration.ZERO));

    assertThat(catalog.listDroppedTables()).isEmpty();
    assertThat(catalog.listTables()).containsExactly("sales.a");
  }

  @Test
  void refusesTheVersionsOfATableThatExpiredBeforeItsNameWasTaken() {
    Catalog catalog = openDirectClient(store);
    catalog.createNamespace("sales");
    Table dropped = catalog.createTable("sales.a", DEFINITION);
    appendBatch(dropped, "loader", 1);
    catalog.dropTable("sales.a");
    catalog.cleanupTable("sales.a", CleanupOptions.DEFAULT.withRetention(Duration.ZERO));
    catalog.createTable("sales.b", DEFINITION);

    catalog.renameTable("sales.b", "sales.a");

    assertThat(TablePredecessors.findStartRefusal(catalog.loadTable("sales.a"), 2)).isPresent();
    assertThat(catalog.listDroppedTables()).isEmpty();
    CatalogState state = new CatalogLog(store, SystemScheduler.getInstance()).readState().join();
    assertThat(state.findEntry(dropped.getDirectory())).isEmpty();
  }

  @Test
  void refusesTheVersionsThatAnExpiredTableHadUnderAFormerName() {
    Catalog catalog = openDirectClient(store);
    catalog.createNamespace("sales");
    Table dropped = catalog.createTable("sales.a", DEFINITION);
    appendBatch(dropped, "loader", 1);
    catalog.renameTable("sales.a", "sales.archive");
    catalog.dropTable("sales.archive");
    catalog.createTable("sales.b", DEFINITION);
    catalog.renameTable("sales.b", "sales.archive");
    catalog.cleanupTable(
        dropped.getReference(), CleanupOptions.DEFAULT.withRetention(Duration.ZERO));

    Table successor = catalog.createTable("sales.a", DEFINITION);

    assertThat(TablePredecessors.findStartRefusal(successor, 2)).isPresent();
    CatalogState state = new CatalogLog(store, SystemScheduler.getInstance()).readState().join();
    assertThat(state.findEntry(dropped.getDirectory())).isEmpty();
  }

  @Test
  void undropsARetainedTableAfterALaterOneOfItsNameHasExpired() {
    Catalog catalog = openDirectClient(store);
    catalog.createNamespace("sales");
    Table retained = catalog.createTable("sales.a", DEFINITION);
    catalog.dropTable("sales.a");
    Table expired = catalog.createTable("sales.b", DEFINITION);
    catalog.renameTable("sales.b", "sales.a");
    catalog.dropTable("sales.a");
    catalog.createView(new View("sales.a", "duckdb", "SELECT 1", Map.of()));
    catalog.dropView("sales.a");
    catalog.cleanupTable(
        expired.getReference(), CleanupOptions.DEFAULT.withRetention(Duration.ZERO));

    catalog.undropTable("sales.a");

    assertThat(catalog.loadTable("sales.a").getDirectory()).isEqualTo(retained.getDirectory());
  }

  @Test
  void listsTablesFromTheCheckpointWithoutOpeningAny() {
    Catalog writer = closeLater(Catalog.builder().setObjectStore(store).build());
    for (int index = 0; index < 100; index++) {
      writer.createTable("t" + index, DEFINITION);
    }
    List<String> keys = new CopyOnWriteArrayList<>();
    ObjectStore recorder =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("getObject")) {
                keys.add(arguments[0].toString());
              }
              return method.invoke(store, arguments);
            });

    assertThat(closeLater(Catalog.builder().setObjectStore(recorder).build()).listTables())
        .hasSize(100);
    assertThat(Set.copyOf(keys))
        .hasSizeBetween(1, 18)
        .allMatch(key -> key.startsWith("catalog.log/"));
  }

  @Test
  void omitsATableThatWasDroppedWithoutTheCatalog() throws Exception {
    Catalog catalog = closeLater(Catalog.builder().setObjectStore(store).build());
    catalog.createTable(TABLE, DEFINITION);

    openClientWithoutCatalog().dropTable(TABLE);

    List<String> names = catalog.listTables();
    catalog.upgradeWarehouse();
    assertThat(catalog.listTables()).isEmpty();
    KnownBugs.expectFailure(
        "catalog-lists-dropped-table",
        "Expecting empty but was: \\[\"tags\"\\]",
        () -> assertThat(names).isEmpty());
  }

  @Test
  void listsTheResultOfADropOrUndropThatWasKilledAfterItsCommit() {
    Catalog catalog = openDirectClient(store);
    catalog.createTable(TABLE, DEFINITION);

    openClientWithOneCatalogWrite().dropTable(TABLE);
    assertThat(catalog.listDroppedTables()).containsExactly(new DroppedTable(TABLE, TABLE));
    assertThat(catalog.listTables()).isEmpty();

    openClientWithOneCatalogWrite().undropTable(TABLE);
    assertThat(catalog.listDroppedTables()).isEmpty();
    assertThat(catalog.listTables()).containsExactly(TABLE);
  }

  @Test
  void omitsATableThatWasDroppedWithoutTheCatalogOnceItHasBeenRead() {
    Catalog catalog = openDirectClient(store);
    catalog.createTable(TABLE, DEFINITION);
    openClientWithoutCatalog().dropTable(TABLE);

    assertThatThrownBy(() -> catalog.loadTable(TABLE)).isInstanceOf(TableNotFoundException.class);

    assertThat(catalog.listTables()).isEmpty();
  }

  @Test
  void writesNothingIntoAGapOfTheCatalog() {
    Catalog idle = openDirectClient(store);
    idle.createNamespace("first");
    long sequence = readCatalogSequence();
    Catalog other = openDirectClient(store);
    for (int index = 0; index < 20; index++) {
      other.createNamespace("other" + index);
    }
    List<String> lostKeys =
        LongStream.rangeClosed(sequence + 1, sequence + 19)
            .mapToObj(WarehouseCatalogTest::getCatalogKey)
            .toList();
    store.deleteObjects(lostKeys).join();

    assertThatThrownBy(() -> idle.createNamespace("last"))
        .hasMessageContaining("is missing, although a later one exists");
    assertThat(store.headObject(lostKeys.get(0)).join()).isEmpty();
  }

  @Test
  void reportsADeniedReadOfTheCatalogUnlessADirectoryHoldsTheName() {
    Catalog catalog = openDirectClient(store);
    catalog.createNamespace("sales");
    catalog.createTable("sales.orders", DEFINITION);
    catalog.createView(new View("report", "duckdb", "SELECT 1", Map.of()));
    catalog.createTable("a", DEFINITION);
    catalog.renameTable("a", "b");
    Catalog restricted = openClientWithoutCatalog();

    assertThat(
            List.<ThrowingCallable>of(
                restricted::listNamespaces,
                restricted::listViews,
                () -> restricted.dropView("report"),
                () -> restricted.loadTable("sales.orders"),
                () -> restricted.loadTable("b")))
        .allSatisfy(call -> assertThatThrownBy(call).hasMessageContaining("PUT or GET failed"));
    assertThatThrownBy(() -> restricted.loadTable("c")).isInstanceOf(TableNotFoundException.class);
    assertThat(restricted.findView("c")).isEmpty();
    assertThat(restricted.createTable("c", DEFINITION).getDirectory()).isEqualTo("c");
  }

  @Test
  void createsNoTableInANamespaceWithoutAClaim() {
    Catalog catalog = openDirectClient(store);
    catalog.createNamespace("sales");
    catalog.createTable("sales.orders", DEFINITION);
    catalog.dropTable("sales.orders");
    Catalog reader =
        openDirectClient(
            injectFailure(
                (method, key) -> method.equals("createIfAbsent") && key.startsWith("catalog.log/"),
                denial));

    assertThatThrownBy(() -> reader.createTable("sales.orders", DEFINITION))
        .hasMessageContaining("PUT or GET failed");
    assertThat(catalog.dropNamespace("sales")).isTrue();
  }

  @Test
  void keepsANamespaceWhoseTableWasCreatedWithoutAClaim() {
    Catalog catalog = openDirectClient(store);
    catalog.createNamespace("sales");
    catalog.createTable("sales.orders", DEFINITION);
    catalog.dropTable("sales.orders");
    long sequence = readCatalogSequence();
    catalog.createTable("sales.orders", DEFINITION);
    truncateCatalog(sequence);

    assertThatThrownBy(() -> openDirectClient(store).dropNamespace("sales"))
        .hasMessageContaining("not empty");
  }

  @ParameterizedTest
  @CsvSource({"2, repair", "3, repair", "2, upgrade", "3, upgrade", "2, create"})
  void repairsACycleOfRenamesThatTheCatalogHasLost(int tableCount, String operation) {
    Catalog writer = openDirectClient(store);
    for (int index = 0; index < tableCount; index++) {
      writer.createTable("t" + index, DEFINITION);
    }
    long sequence = readCatalogSequence();
    writer.renameTable("t0", "temporary");
    for (int index = 1; index < tableCount; index++) {
      writer.renameTable("t" + index, "t" + (index - 1));
    }
    writer.renameTable("temporary", "t" + (tableCount - 1));
    truncateCatalog(sequence);
    store.deleteObjects(List.of("catalog.log/checkpoint")).join();
    Catalog catalog = openDirectClient(store);

    switch (operation) {
      case "repair" -> {
        var unused = new TableRepair(catalog, "t0/").runRepair();
      }
      case "upgrade" -> catalog.upgradeWarehouse();
      default ->
          assertThatThrownBy(() -> catalog.createTable("t0", DEFINITION))
              .isInstanceOf(TableExistsException.class);
    }

    for (int index = 0; index < tableCount; index++) {
      Table table = openDirectClient(store).loadTable("t" + index);
      assertThat(table.getDirectory()).isEqualTo("t" + (index + 1) % tableCount);
      assertThat(table.verifyTable().problems()).isEmpty();
      assertThat(TablePredecessors.findStartRefusal(table, 1)).isPresent();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsALostRenameOntoTheNameOfAnExpiredTable(boolean refreshesSuccessorFirst) {
    Catalog writer = openDirectClient(store);
    writer.createNamespace("crm");
    String dropped = writer.createTable("crm.users", DEFINITION).getReference();
    Table successor = writer.createTable("crm.successor", DEFINITION);
    long sequence = readCatalogSequence();
    writer.dropTable("crm.users");
    writer.renameTable("crm.successor", "crm.users");
    var unused = writer.cleanupTable(dropped, CleanupOptions.DEFAULT.withRetention(Duration.ZERO));
    truncateCatalog(sequence);
    Catalog catalog = openDirectClient(store);

    if (refreshesSuccessorFirst) {
      // This is the request that upgrade-warehouse sends concurrently for each directory.
      EnginePool engines =
          new EnginePool(store, SystemScheduler.getInstance(), EngineSettings.createDefault());
      new CatalogService(engines, engines.getCatalogLog(), RenameRule.ALLOW_ALL)
          .submitCommit(
              CatalogService.createRequest(
                  CatalogChange.newBuilder().setRefreshDirectory(successor.getDirectory())))
          .join();
    } else {
      var unusedResult = new TableRepair(catalog, successor.getReference()).runRepair();
    }

    assertThat(catalog.listTables()).containsExactly("crm.users");
    Table table = catalog.loadTable("crm.users");
    assertThat(table.getDirectory()).isEqualTo(successor.getDirectory());
    assertThat(TablePredecessors.findStartRefusal(table, 1)).isPresent();
  }

  @Test
  void refusesToRecordTwoTablesUnderOneName() {
    Catalog writer = openDirectClient(store);
    writer.createTable("first", DEFINITION);
    writer.createTable("second", DEFINITION);
    long sequence = readCatalogSequence();
    writer.renameTable("first", "orders");
    truncateCatalog(sequence);
    store.deleteObjects(listKeys("catalog.log/names/")).join();
    Catalog catalog = openDirectClient(store);
    catalog.renameTable("second", "orders");

    assertThatThrownBy(catalog::upgradeWarehouse)
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("both claim the name orders");
    assertThat(catalog.resolveDirectory("orders")).isEqualTo("second");
  }

  @Test
  void findsAndRepairsARenameThatTheCatalogHasLost() {
    Catalog writer = openDirectClient(store);
    writer.createTable("staging", DEFINITION);
    long sequence = readCatalogSequence();
    writer.createNamespace("sales");
    writer.renameTable("staging", "sales.orders");
    truncateCatalog(sequence);
    Catalog catalog = openDirectClient(store);

    assertThat(catalog.loadTable("staging/").verifyTable().problems())
        .singleElement()
        .asString()
        .contains("catalog", "tablelog repair staging/");
    var unused = new TableRepair(catalog, "staging/").runRepair();

    assertThat(catalog.loadTable("sales.orders").verifyTable().problems()).isEmpty();
    assertThat(catalog.listTables()).containsExactly("sales.orders");
    assertThat(catalog.listNamespaces()).contains("sales");
  }

  @ParameterizedTest
  @CsvSource({
    "orders, 0, create",
    "orders, 1, create",
    "orders, 0, rename",
    "sales.orders, 0, create",
    "sales.orders, 0, rename",
    "sales.orders, 0, view"
  })
  void createsNoSecondTableUnderANameThatTheCatalogHasLost(
      String name, int keptObjectCount, String operation) {
    Catalog writer = openDirectClient(store);
    writer.createNamespace("sales");
    writer.createTable("staging", DEFINITION);
    writer.createTable("other", DEFINITION);
    long sequence = readCatalogSequence();
    writer.renameTable("staging", name);
    truncateCatalog(sequence + keptObjectCount);
    Catalog catalog = openDirectClient(store);
    catalog.createNamespace("later");

    assertThatThrownBy(
            () -> {
              switch (operation) {
                case "create" -> catalog.createTable(name, DEFINITION);
                case "rename" -> catalog.renameTable("other", name);
                default -> catalog.createView(new View(name, "duckdb", "SELECT 1", Map.of()));
              }
            })
        .isInstanceOf(TableExistsException.class);
    assertThat(catalog.resolveDirectory(name)).isEqualTo("staging");
    assertThat(catalog.listTables()).containsExactlyInAnyOrder(name, "other");
  }

  @Test
  void createsNoSecondTableAfterTheCatalogHasLostACreation() {
    Catalog writer = openDirectClient(store);
    writer.createNamespace("sales");
    long sequence = readCatalogSequence();
    writer.createTable("sales.orders", DEFINITION);
    String expectedDirectory = writer.resolveDirectory("sales.orders");
    truncateCatalog(sequence);
    Catalog catalog = openDirectClient(store);
    catalog.createNamespace("later");

    assertThatThrownBy(() -> catalog.createTable("sales.orders", DEFINITION))
        .isInstanceOf(TableExistsException.class);
    assertThat(catalog.resolveDirectory("sales.orders")).isEqualTo(expectedDirectory);
  }

  @Test
  void createsNoSecondTableUnderANameWhoseHintIsLostToo() throws Exception {
    Catalog writer = openDirectClient(store);
    writer.createTable("staging", DEFINITION);
    long sequence = readCatalogSequence();
    writer.renameTable("staging", "orders");
    truncateCatalog(sequence);
    store.deleteObjects(listKeys("catalog.log/names/")).join();
    Catalog catalog = openDirectClient(store);

    Throwable refusal = catchThrowable(() -> catalog.createTable("orders", DEFINITION));

    KnownBugs.expectFailure(
        "catalog-lost-newest-objects-duplicate-name",
        "the refusal of a second table",
        () -> assertThat(refusal).as("the refusal of a second table named orders").isNotNull());
  }

  @Test
  void reusesANameWhoseFormerHolderIsUnreadable() {
    Catalog writer = openDirectClient(store);
    writer.createTable("staging", DEFINITION);
    writer.renameTable("staging", "orders");
    writer.renameTable("orders", "archive");
    Catalog catalog =
        openDirectClient(injectFailure((method, key) -> key.startsWith("staging/"), denial));

    catalog.createTable("orders", DEFINITION);

    assertThat(writer.listTables()).containsExactly("archive", "orders");
  }

  @Test
  void reportsADeniedChangeOfTheCatalogAsADenial() {
    Catalog writer = openDirectClient(store);
    writer.createNamespace("sales");
    writer.createView(new View("v", "duckdb", "SELECT 1", Map.of()));
    openClientWithoutCatalog().createTable("unrecorded", DEFINITION);
    Catalog catalog =
        openDirectClient(
            injectFailure(
                (method, key) -> method.equals("createIfAbsent") && key.startsWith("catalog.log/"),
                denial));

    for (ThrowingCallable change :
        List.<ThrowingCallable>of(
            () -> catalog.createNamespace("other"),
            () -> catalog.dropNamespace("sales"),
            () -> catalog.dropView("v"),
            () -> catalog.createTable("sales.orders", DEFINITION),
            catalog::upgradeWarehouse,
            openClientWithoutCatalog()::upgradeWarehouse)) {
      assertThatThrownBy(change).isInstanceOf(PermissionDeniedException.class);
    }
  }

  @Test
  void reportsAnUnknownOutcomeIfAccessEndsAfterACatalogChangeHasLanded() {
    Catalog writer = openDirectClient(store);
    // These cause a second create, a read of the object, and a second copy of the whole request.
    for (CompletableFuture<CreateResult> response :
        List.<CompletableFuture<CreateResult>>of(
            CompletableFuture.completedFuture(CreateResult.UNKNOWN),
            CompletableFuture.completedFuture(CreateResult.ALREADY_EXISTS),
            CompletableFuture.failedFuture(
                new ServiceException(ServiceException.Code.STORAGE_UNAVAILABLE, "Timeout")))) {
      writer.createView(new View("v", "duckdb", "SELECT 1", Map.of()));

      for (Consumer<Catalog> change :
          List.<Consumer<Catalog>>of(
              catalog -> catalog.dropView("v"),
              catalog -> catalog.createNamespace("sales"),
              catalog -> catalog.dropNamespace("sales"))) {
        long sequence = readCatalogSequence();
        Catalog catalog = openDirectClient(denyAccessAfterCatalogWrite(response));

        assertThatThrownBy(() -> change.accept(catalog))
            .isInstanceOf(CommitOutcomeUnknownException.class);
        assertThat(readCatalogSequence()).isEqualTo(sequence + 1);
      }
    }
  }

  /**
   * Stores one object of the catalog's log, returns {@code response}, and then denies all calls.
   */
  private ObjectStore denyAccessAfterCatalogWrite(CompletableFuture<CreateResult> response) {
    AtomicBoolean isDenied = new AtomicBoolean();
    ObjectStore role = injectFailure((method, key) -> isDenied.get(), denial);
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) ->
            method.getName().equals("createIfAbsent")
                    && ((String) arguments[0]).startsWith("catalog.log/0")
                    && !isDenied.getAndSet(true)
                ? store
                    .createIfAbsent((String) arguments[0], (byte[]) arguments[1])
                    .thenCompose(unused -> response)
                : method.invoke(role, arguments));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsTheEntryOfATableThatWasCopiedBack(boolean isDropped) {
    Catalog writer = openDirectClient(store);
    writer.createTable("a", DEFINITION);
    List<String> copiedKeys = listKeys("a/");
    if (isDropped) {
      writer.dropTable("a");
    } else {
      writer.renameTable("a", "b");
    }
    store.deleteObjects(listKeys("a/").stream().filter(not(copiedKeys::contains)).toList()).join();
    Catalog catalog = openDirectClient(store);

    var unused = new TableRepair(catalog, "a/").runRepair();

    assertThat(catalog.listTables()).containsExactly("a");
    assertThat(catalog.listDroppedTables()).isEmpty();
    assertThat(openDirectClient(store).loadTable("a").getDirectory()).isEqualTo("a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/status.json", "/iceberg-append/v1/namespaces/default/tables/tags"})
  void revealsAndChangesNothingAfterARenameThatTheServerMissed(String path, @TempDir Path directory)
      throws IOException {
    TableServer server = startSecuredServer(directory, "'tags':'write'");
    Catalog direct = openDirectClient(store);
    direct.createTable(TABLE, DEFINITION);
    var unused =
        closeLater(configureClient(server.getAddress()).setToken("job").build()).loadTable(TABLE);
    direct.renameTable(TABLE, "secret");
    List<String> expectedKeys = listKeys(TABLE + "/log/");

    String body =
        sendRequest(
                HttpClient.newHttpClient(),
                HttpRequest.newBuilder(server.getHttpUri().resolve(path))
                    .header("Authorization", "Bearer job"))
            .body();

    assertThat(new ObjectMapper().readTree(body).path("tables")).isEmpty();
    assertThat(listKeys(TABLE + "/log/")).isEqualTo(expectedKeys);
  }

  @Test
  void createsTheFormerNameOfAKilledRenameWithoutARightOnTheNewOne(@TempDir Path directory)
      throws IOException {
    TableServer server = startSecuredServer(directory, "'daily':'admin'");
    Catalog direct = openDirectClient(store);
    direct.createNamespace("old");
    direct.createTable("daily", DEFINITION);
    openClientWithOneCatalogWrite().renameTable("daily", "old.daily");
    Catalog job = closeLater(configureClient(server.getAddress()).setToken("job").build());

    assertThatThrownBy(() -> job.loadTable("daily")).isInstanceOf(TableNotFoundException.class);
    assertThatThrownBy(() -> job.loadTable("old.daily"))
        .isInstanceOf(PermissionDeniedException.class);
    job.createTable("daily", DEFINITION);

    assertThat(direct.listTables()).containsExactly("daily", "old.daily");
  }

  @Test
  void reportsARenameUntilATableHasTheFormerName() throws IOException {
    TableServer server = startServer(configureServer());
    Catalog catalog = openClient(server);
    catalog.createTable("a", DEFINITION);
    catalog.renameTable("a", "b");

    catalog.beginCreate("a", DEFINITION).close();
    assertThat(fetchPath(server, NAMESPACES + "/default/tables/a").statusCode()).isEqualTo(410);

    catalog.createTable("a", DEFINITION);
    catalog.dropTable("a");
    assertThat(fetchPath(server, NAMESPACES + "/default/tables/a").statusCode()).isEqualTo(404);
  }

  @Test
  void plansNoSnapshotThatAReaderMayHaveLoadedFromTheFormerTable() throws Exception {
    TableServer server = startServer(configureServer());
    Catalog catalog = openClient(server);
    Table former = catalog.createTable("a", DEFINITION);
    for (int batchNumber = 0; batchNumber < 2; batchNumber++) {
      appendBatch(former, "loader", batchNumber);
    }
    appendBatch(catalog.createTable("rebuilt", DEFINITION), "loader", 0);
    catalog.renameTable("a", "former");
    catalog.renameTable("rebuilt", "a");
    appendBatch(catalog.loadTable("a"), "loader", 1);
    String plan = NAMESPACES + "/default/tables/%s/plan";

    assertThat(postJson(server, plan.formatted("a"), "{'snapshot-id':2}")).isEqualTo(406);
    assertThat(postJson(server, plan.formatted("a"), "{}")).isEqualTo(406);
    assertThat(postJson(server, plan.formatted("a"), "{'snapshot-id':4}")).isEqualTo(200);
    assertThat(postJson(server, plan.formatted("former"), "{'snapshot-id':2}")).isEqualTo(200);
    assertThat(postJson(server, plan.formatted("former"), "{}")).isEqualTo(200);
    // Both tables had the name at version 3.
    assertThat(postJson(server, plan.formatted("a"), "{'snapshot-id':3}")).isEqualTo(406);
  }

  @Test
  void reportsATableAsAbsentToADropThatLosesToAnother() {
    Catalog winner = openDirectClient(store);
    winner.createTable(TABLE, DEFINITION);
    AtomicBoolean isDropped = new AtomicBoolean();
    Catalog loser =
        openDirectClient(
            injectFailure(
                (method, key) -> {
                  if (method.equals("createIfAbsent")
                      && key.startsWith(TABLE + "/log/0")
                      && !isDropped.getAndSet(true)) {
                    winner.dropTable(TABLE);
                  }
                  return false;
                },
                denial));

    assertThatThrownBy(() -> loser.dropTable(TABLE)).isInstanceOf(TableNotFoundException.class);
  }

  @Test
  void boundsTheTextOfViewsInTheCheckpoint() throws IOException {
    TableServer server = startServer(configureServer());
    Catalog writer = openClient(server);
    String sql = "SELECT '%s'".formatted("x".repeat(100_000));
    for (int index = 0; index < 100; index++) {
      writer.createView(new View("v" + index, "duckdb", sql + index, Map.of("key", "value")));
    }
    writer.renameView("v99", "last");
    String icebergView =
        """
        {'name':'i','schema':{'type':'struct','fields':[]},'properties':{},'view-version':
         {'version-id':1,'timestamp-ms':1,'schema-id':0,'summary':{},'default-namespace':[],
          'representations':[{'type':'sql','dialect':'spark','sql':'SELECT %s'}]}}"""
            .formatted("1".repeat(100_000));
    assertThat(postJson(server, NAMESPACES + "/default/views", icebergView)).isEqualTo(200);

    assertThat(store.getObject("catalog.log/checkpoint").join().orElseThrow().bytes().length)
        .isLessThan(5 << 20);
    assertThat(openDirectClient(store).findView("last"))
        .contains(new View("last", "duckdb", sql + 99, Map.of("key", "value")));
    assertThat(fetchPath(server, NAMESPACES + "/default/views").body()).contains("\"i\"");
    assertThat(fetchPath(server, NAMESPACES + "/default/views/i").body())
        .contains("1".repeat(100_000));
  }

  private TableServer startSecuredServer(Path directory, String rights) throws IOException {
    Path tokens =
        Files.writeString(directory.resolve("tokens.json"), "[" + formatGrant("job", rights) + "]");
    return startServer(configureServer().setTokenFile(tokens).setCleanup(Optional.empty()));
  }

  private List<String> listKeys(String prefix) {
    return store.listObjects(prefix, "").join().objects().stream().map(ObjectInfo::key).toList();
  }

  private void truncateCatalog(long lastSequence) {
    store.deleteObjects(listKeys("catalog.log/0").stream().skip(lastSequence).toList()).join();
  }

  /** Returns a client that records a request as pending, and fails to record its result. */
  private Catalog openClientWithOneCatalogWrite() {
    String claimKey = getCatalogKey(readCatalogSequence() + 1);
    return openDirectClient(
        injectFailure(
            (method, key) ->
                method.equals("createIfAbsent")
                    && key.startsWith("catalog.log/0")
                    && !key.equals(claimKey),
            new StorageException("Injected failure", false)));
  }

  private long readCatalogSequence() {
    return listKeys("catalog.log/0").size();
  }

  private static String getCatalogKey(long sequence) {
    return "catalog.log/%020d".formatted(sequence);
  }

  private Catalog openDirectClient(ObjectStore role) {
    return closeLater(Catalog.builder().setObjectStore(role).build());
  }

  private Catalog openClientWithoutCatalog() {
    return openDirectClient(injectFailure((method, key) -> key.startsWith("catalog.log/"), denial));
  }

  private static String formatGrant(String token, String rights) {
    return "{'principal':'%s','token_sha256':'%s','rights':{%s}}"
        .formatted(token, LeaseHolders.hashToken(token), rights)
        .replace('\'', '"');
  }

  private static int postJson(TableServer server, String path, String json) {
    return sendRequest(
            HttpClient.newHttpClient(),
            HttpRequest.newBuilder(server.getHttpUri().resolve(path))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(json.replace('\'', '"'))))
        .statusCode();
  }

  private static String readUuid(TableServer server, String path) throws IOException {
    String body = fetchPath(server, NAMESPACES + "/" + path).body();
    return new ObjectMapper().readTree(body).requiredAt("/metadata/table-uuid").asText();
  }
}
