package io.tablelog.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.Append;
import io.tablelog.client.Backup;
import io.tablelog.client.Catalog;
import io.tablelog.client.ReplicaPromotion;
import io.tablelog.client.TableCreation;
import io.tablelog.client.TablelogException;
import io.tablelog.client.Transaction;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogHint;
import io.tablelog.core.runtime.Listings;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.data.input.RowSource;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.PrefixedObjectStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repair restores the exact files of a table that has lost its baseline, or refuses. */
class TableRepairTest extends WarehouseTest {
  private static final CleanupOptions ERASE_NOW =
      CleanupOptions.DEFAULT.withRetention(Duration.ZERO).withErasesNow(true);

  private final ObjectStore store = new MemoryObjectStore(InstantSource.system());
  @TempDir private Path lake;

  @BeforeEach
  void createTableInMemory() {
    catalog = openCatalog(store);
    table = catalog.createTable("t", DEFINITION);
  }

  @ParameterizedTest
  @ValueSource(strings = {"baseline", "baseline|metadata"})
  void restoresTheFilesOfEveryRetainedVersion(String lostDirectories) {
    writeRedactedLog();
    Map<Long, List<DataFile>> expected = new HashMap<>();
    for (int id = 1; id <= 3; id++) {
      expected.put(
          table.getSnapshot().getVersion(), table.getSnapshot().scanFiles(Predicates.alwaysTrue()));
      deleteRow(id);
      appendFiles(id, 1, 2);
    }
    deleteObjects("(" + lostDirectories + ")/.*");

    assertThat(runRepair().replacedBaseline()).isTrue();

    assertRepaired();
    expected.forEach(
        (version, files) ->
            assertThat(table.getSnapshotAt(version).scanFiles(Predicates.alwaysTrue()))
                .isEqualTo(files));
  }

  @Test
  void restoresStatisticsAcrossSchemaChanges() {
    appendFiles(0, 1, 20);
    table.alterTable(
        SchemaChange.renameColumn("part", "shard"),
        SchemaChange.widenColumn("id", PrimitiveType.BIGINT),
        SchemaChange.addColumn("note", PrimitiveType.STRING));
    engine
        .appendRows(table, RowSource.ofRows(List.of(Arrays.asList(50L, null, "long".repeat(100)))))
        .commitWithoutBatchId();
    deleteRow(0);
    catalog.cleanupTable("t", ERASE_NOW);
    List<DataFile> expected = table.getSnapshot().scanFiles(Predicates.alwaysTrue());
    deleteBaselineAndCheckpoints();

    assertThat(runRepair().filesWithoutStatisticsCount()).isZero();

    assertThat(
            Lists.transform(
                catalog.loadTable("t").getSnapshot().scanFiles(Predicates.alwaysTrue()),
                DataFile::toBytes))
        .containsExactlyElementsOf(Lists.transform(expected, DataFile::toBytes));
  }

  @ParameterizedTest
  @ValueSource(strings = {"note", "bucket(16, note)", "truncate(2, note), day(seen)"})
  void restoresPartitionValuesThatNoFooterShows(String partitioning) {
    appendFiles(0, 1, 20);
    table.alterTable(
        SchemaChange.addColumn("note", PrimitiveType.STRING),
        SchemaChange.addColumn("seen", PrimitiveType.TIMESTAMP));
    table.alterTable(SchemaChange.setPartitioning(partitioning));
    String note = "long".repeat(75);
    List<List<Object>> rows =
        List.of(
            List.of(50, 1, note, Instant.ofEpochSecond(1)),
            List.of(51, 2, note, Instant.ofEpochSecond(2)),
            Arrays.asList(52, 3, null, null));
    engine.appendRows(table, RowSource.ofRows(rows)).commitWithoutBatchId();
    expectedIds.addAll(List.of(50, 51, 52));
    deleteRow(0);
    catalog.cleanupTable("t", ERASE_NOW);
    List<DataFile> expected = table.getSnapshot().scanFiles(Predicates.alwaysTrue());
    deleteBaselineAndCheckpoints();

    assertThat(runRepair().filesWithoutStatisticsCount()).isZero();

    assertRepaired();
    assertThat(
            Lists.transform(
                table.getSnapshot().scanFiles(Predicates.alwaysTrue()), DataFile::toBytes))
        .containsExactlyElementsOf(Lists.transform(expected, DataFile::toBytes));
  }

  @Test
  void restoresPartitionsAcrossPartitioningChanges() {
    appendFiles(0, 1, 20);
    table.alterTable(SchemaChange.addColumn("note", PrimitiveType.STRING));
    for (String terms :
        List.of("bucket(16, note)", "", "truncate(2, note), truncate(10, id)", "id")) {
      table.alterTable(SchemaChange.setPartitioning(terms));
      engine
          .appendRows(
              table,
              RowSource.ofRows(
                  List.of(Arrays.asList(-1, null, "long".repeat(30)), Arrays.asList(50, 1, null))))
          .commitWithoutBatchId();
    }
    deleteRow(0);
    catalog.cleanupTable("t", ERASE_NOW);
    List<DataFile> expected = table.getSnapshot().scanFiles(Predicates.alwaysTrue());
    deleteBaselineAndCheckpoints();

    assertThat(runRepair().filesWithoutStatisticsCount()).isZero();

    assertThat(catalog.loadTable("t").getSnapshot().scanFiles(Predicates.alwaysTrue()))
        .isEqualTo(expected);
  }

  @Test
  void keepsAFileWhoseWriterChoseOtherStatistics() {
    appendFiles(0, 1, 20);
    copySingleFile(
        file ->
            DataFile.builder()
                .setPartition(file.getPartition())
                .setByteCount(file.getByteCount())
                .setRowCount(20));
    catalog.cleanupTable("t", ERASE_NOW);
    deleteBaselineAndCheckpoints();

    assertThat(runRepair().filesWithoutStatisticsCount()).isEqualTo(1);

    assertRepaired();
    assertThat(listFiles(0)).hasSize(1);
    deleteRow(5);
    catalog.cleanupTable("t", ERASE_NOW);
    assertRepaired();
  }

  @Test
  void findsAFileWhoseStatisticsALaterSpecificationSelected() throws Exception {
    table.alterTable(SchemaChange.setPartitioning("id"));
    Path path = lake.resolve("rows.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (SELECT unnest([700, 701]) AS id, 7 AS part) TO '%s' (FIELD_IDS {id: 1, part: 2})"
              .formatted(path));
    }
    expectedIds.addAll(List.of(700, 701));
    try (Append append = table.beginAppend()) {
      String key = append.getFileAllocator().allocatePath();
      table.getObjectStore().uploadFile(key, path).join();
      append.addFile(
          ParquetFooter.readFile(path)
              .describeFile(table.getDefinition())
              .setPath(key)
              .addPartitionValue(2, Value.ofLong(7))
              .build());
      append.commitWithoutBatchId();
    }
    engine.appendRows(table, RowSource.ofRows(List.of(List.of(800, 8)))).commitWithoutBatchId();
    expectedIds.add(800);
    deleteRow(800);
    catalog.cleanupTable("t", ERASE_NOW);
    deleteBaselineAndCheckpoints();

    assertThat(runRepair().filesWithoutStatisticsCount()).isZero();

    assertRepaired();
  }

  @Test
  void findsImportedFilesByTheirHashes() throws Exception {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      for (int part : List.of(7, 8, 9)) {
        Path file = Files.createDirectory(lake.resolve("part=" + part)).resolve("rows.parquet");
        statement.execute("COPY (SELECT %d::INT AS id) TO '%s'".formatted(100 * part, file));
        expectedIds.add(100 * part);
      }
    }
    engine.importFiles(table, lake.toString()).commitWithoutBatchId();
    deleteRow(800);
    catalog.cleanupTable("t", ERASE_NOW);
    deleteBaselineAndCheckpoints();

    assertThat(runRepair().filesWithoutStatisticsCount()).isZero();

    assertRepaired();
  }

  @Test
  void commitsNothingIfALiveFileIsMissing() {
    writeRedactedLog();
    String path = listFiles(1).get(0).getPhysicalPath();
    deleteObjects("(baseline|metadata)/.*|" + path);
    List<String> keys = listKeys("(log|baseline)/.*");

    assertThatThrownBy(this::runRepair)
        .isInstanceOf(TablelogException.class)
        .hasMessageContaining(path);

    assertThat(listKeys("(log|baseline)/.*")).isEqualTo(keys);
  }

  @Test
  void needsTheStagedListsOfLargeCommits() {
    List<Integer> ids = IntStream.range(0, 4000).boxed().toList();
    engine
        .appendRows(table, RowSource.ofRows(Lists.transform(ids, id -> List.of(id, id))))
        .commitWithoutBatchId();
    expectedIds.addAll(ids);
    deleteRow(0);
    catalog.cleanupTable("t", ERASE_NOW);
    String listKey = Iterables.getOnlyElement(listKeys("metadata/.*\\..*"));
    byte[] list = store.getObject(listKey).join().orElseThrow().bytes();
    deleteBaselineAndCheckpoints();

    assertThatThrownBy(this::runRepair).hasMessageContaining(listKey.substring("t/".length()));

    store.putObject(listKey, list).join();
    assertThat(runRepair().filesWithoutStatisticsCount()).isZero();
    assertRepaired();
  }

  @Test
  void repairsTheSuccessorOfADroppedTable() {
    writeRedactedLog();
    catalog.dropTable("t");
    expectedIds.clear();
    table = catalog.createTable("t", DEFINITION);
    appendFiles(0, 1, 3);
    deleteBaselineAndCheckpoints();

    assertThat(runRepair().replacedBaseline()).isTrue();

    assertRepaired();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsImportedFilesAfterAnUndropOrARestore(boolean isReplaced) throws Exception {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      Path file = Files.createDirectory(lake.resolve("part=7")).resolve("rows.parquet");
      statement.execute("COPY (SELECT 700 AS id) TO '%s'".formatted(file));
      expectedIds.add(700);
    }
    long version = engine.importFiles(table, lake.toString()).commitWithoutBatchId().version();
    if (isReplaced) {
      try (TableCreation replacement =
          catalog.beginReplace("t", TableDefinition.parseText("other string"))) {
        replacement.commitWithoutBatchId();
      }
      catalog.loadTable("t").restoreVersion(version);
    } else {
      catalog.dropTable("t");
      catalog.undropTable("t");
    }
    table = catalog.loadTable("t");
    writeRedactedLog();
    deleteBaselineAndCheckpoints();

    assertThat(runRepair().filesWithoutStatisticsCount()).isZero();

    assertRepaired();
  }

  @Test
  void undropsATableWhoseRepairLeftAFileWithoutStatistics() {
    appendFiles(0, 1, 20);
    copySingleFile(
        file ->
            DataFile.builder()
                .setPartition(file.getPartition())
                .setByteCount(file.getByteCount())
                .setRowCount(20));
    catalog.cleanupTable("t", ERASE_NOW);
    deleteBaselineAndCheckpoints();
    assertThat(runRepair().filesWithoutStatisticsCount()).isEqualTo(1);

    catalog.dropTable("t");
    catalog.undropTable("t");

    assertExpectedRows();
  }

  @Test
  void repairsAPromotedTableWhosePredecessorWasNotCopied() {
    writeRedactedLog();
    catalog.dropTable("t");
    expectedIds.clear();
    table = catalog.createTable("t", DEFINITION);
    appendFiles(0, 1, 3);
    ObjectStore standbyStore = new MemoryObjectStore(InstantSource.system());
    Catalog standby = openCatalog(standbyStore);
    try (Backup backup = Backup.openBackup(catalog, "t", standby)) {
      backup.copyChanges();
    }
    ReplicaPromotion.findReplica(standby, "t").promoteWithoutFence();
    standby.close();
    List<ObjectInfo> objects = new ArrayList<>();
    Listings.visitRange(standbyStore, "t/", "", null, objects::addAll).join();
    standbyStore
        .deleteObjects(
            objects.stream()
                .map(ObjectInfo::key)
                .filter(key -> key.matches("t/(baseline|metadata)/.*"))
                .toList())
        .join();
    catalog = openCatalog(standbyStore);

    assertThat(runRepair().replacedBaseline()).isTrue();

    assertExpectedRows();
  }

  @Test
  void opensTheHeadIfALeasePredicateWasLostWithTheBaseline() {
    appendFiles(0, 1, 20);
    deleteRow(0);
    try (Transaction transaction = table.beginTransaction()) {
      transaction.declareRewrite(Predicates.equal("part", 5));
      appendFiles(1, 1, 20);
      catalog.cleanupTable("t", ERASE_NOW);
    }
    deleteBaselineAndCheckpoints();

    assertThatThrownBy(this::runRepair).hasMessageContaining("is usable again");

    assertExpectedRows();
    table = catalog.loadTable("t");
    deleteRow(1);
    catalog.cleanupTable("t", ERASE_NOW);
    runRepair();
    assertRepaired();
  }

  @Test
  void completesAfterAnInterruptionAtAnyWrite() {
    writeRedactedLog();
    deleteRow(1);
    deleteBaselineAndCheckpoints();
    Map<String, byte[]> damaged =
        Maps.toMap(listKeys(".*"), key -> store.getObject(key).join().orElseThrow().bytes());

    int interruptionCount = 0;
    for (boolean isInterrupted = true; isInterrupted; interruptionCount++) {
      ObjectStore copy = new MemoryObjectStore(InstantSource.system());
      damaged.forEach((key, bytes) -> copy.putObject(key, bytes).join());
      Catalog failing = openCatalog(failAfterWrites(copy, interruptionCount));
      isInterrupted = Assertions.catchThrowable(new TableRepair(failing, "t")::runRepair) != null;
      catalog = openCatalog(copy);

      runRepair();

      assertThat(catalog.loadTable("t").verifyTable().problems()).isEmpty();
      assertExpectedRows();
    }
    assertThat(interruptionCount).isGreaterThan(8);
  }

  @Test
  void pointsTheHintBeyondAGapAndNamesTheGap() {
    appendFiles(0, 40, 1);
    deleteObjects("log_hint");
    List<String> keys = listKeys("log/.*");
    store.deleteObjects(keys.subList(5, 35)).join();

    assertThatThrownBy(this::runRepair).hasMessageContaining(LogFile.getKey(6));

    assertThat(LogHint.readHint(new PrefixedObjectStore(store, "t")).join()).isEqualTo(keys.size());
    assertThat(listKeys("log/.*")).hasSize(keys.size() - 30);
  }

  @Test
  void keepsAHintThatShowsTheLossOfTheNewestObjects() {
    ObjectStore tableStore = new PrefixedObjectStore(store, "t");
    LogHint.writeHint(tableStore, 32).join();

    assertThatThrownBy(this::runRepair).hasMessageContaining("sequence=32");

    assertThat(LogHint.readHint(tableStore).join()).isEqualTo(32);
  }

  private void writeRedactedLog() {
    appendFiles(0, 2, 20);
    appendFiles(1, 1, 20);
    deleteRow(0);
    catalog.cleanupTable("t", ERASE_NOW);
  }

  private void copySingleFile(Function<DataFile, DataFile.Builder> describeCopy) {
    try (Transaction transaction = table.beginTransaction()) {
      List<DataFile> files = transaction.scanFilesForCompaction(Predicates.alwaysTrue());
      String path = transaction.getFileAllocator().allocatePath();
      store
          .putObject(
              "t/" + path,
              store.getObject("t/" + files.get(0).getPath()).join().orElseThrow().bytes())
          .join();
      transaction.removeFiles(files);
      transaction.addFile(describeCopy.apply(files.get(0)).setPath(path).build());
      transaction.commitWithoutBatchId();
    }
  }

  private void deleteBaselineAndCheckpoints() {
    deleteObjects("(baseline|metadata)/.*");
    assertThatThrownBy(() -> catalog.loadTable("t")).hasMessageContaining("tablelog repair");
  }

  /** Also discards the catalog's cached state. */
  private void deleteObjects(String keyPattern) {
    catalog.close();
    store.deleteObjects(listKeys(keyPattern)).join();
    catalog = openCatalog(store);
  }

  @CanIgnoreReturnValue
  private RepairResult runRepair() {
    return new TableRepair(catalog, "t").runRepair();
  }

  /** Checks the table, and that the new baseline alone can open it. */
  private void assertRepaired() {
    assertThat(catalog.loadTable("t").verifyTable().problems()).isEmpty();
    assertThat(store.listDirectories("t/baseline/").join()).hasSize(1);
    deleteObjects("metadata/.*");
    table = catalog.loadTable("t");
    assertExpectedRows();
  }

  private List<String> listKeys(String keyPattern) {
    List<ObjectInfo> objects = new ArrayList<>();
    Listings.visitRange(store, "t/", "", null, objects::addAll).join();
    return objects.stream()
        .map(ObjectInfo::key)
        .filter(key -> key.matches("t/(" + keyPattern + ")"))
        .toList();
  }

  private Catalog openCatalog(ObjectStore warehouse) {
    return openCatalog(Catalog.builder().setObjectStore(warehouse), InstantSource.system());
  }

  private static ObjectStore failAfterWrites(ObjectStore target, int writeCount) {
    AtomicInteger remainingCount = new AtomicInteger(writeCount);
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) ->
            method.getName().matches("(put|create|replace|delete).*")
                    && remainingCount.getAndDecrement() <= 0
                ? CompletableFuture.failedFuture(
                    new IllegalStateException("The process was killed"))
                : method.invoke(target, arguments));
  }
}
