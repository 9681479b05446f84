package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Backup;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.ReplicaPromotion;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.TableCreation;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.storage.LocalObjectStore;
import io.tablelog.storage.ObjectStore;
import io.tablelog.testing.StoppingStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Mixes backups that stop at random with changes, maintenance and erasure. Each promoted replica is
 * compared with a map of rows, and becomes the source of the next one.
 */
@Tag("slow")
class BackupModelTest extends WarehouseTest {
  private static final int PROMOTION_COUNT = 2;
  private static final int STEP_COUNT = 30;
  private static final int ROWS_PER_BATCH = 12;

  /** By version, the value of each id. */
  private final NavigableMap<Long, NavigableMap<Integer, Integer>> rowsByVersion = new TreeMap<>();

  /** By batch number, the version of each append. */
  private final List<Long> batchVersions = new ArrayList<>();

  private final List<StoppingStore<ObjectStore>> stoppedCopiers = new ArrayList<>();
  private NavigableMap<Integer, Integer> rows = new TreeMap<>();
  private Random random;
  private Table table;
  private Path sourceDirectory;
  private Path targetDirectory;
  private ObjectStore targetStore;
  private long copiedVersion;
  private int columnCount;
  private boolean replacesTable;

  /** {@code -Dbackup.seeds=N} runs more. */
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("backup.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void promotesExactlyTheCopiedVersions(long seed) throws Exception {
    random = new Random(seed);
    table = createTable("id int, value int, part int", "part");
    sourceDirectory = directory.resolve("warehouse");
    recordVersion();
    for (int promotion = 0; promotion < PROMOTION_COUNT; promotion++) {
      targetDirectory = directory.resolve("replica" + promotion);
      try (ObjectStore store = new LocalObjectStore(targetDirectory)) {
        targetStore = store;
        appendBatch();
        copyTable(targetStore);
        for (int step = 0; step < STEP_COUNT; step++) {
          runStep();
        }
        promoteReplica();
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void promotesRestoresAcrossReplacements(long seed) throws Exception {
    replacesTable = true;
    promotesExactlyTheCopiedVersions(seed);
  }

  /** Each name gets another field id, so that a read with the wrong definition gives other rows. */
  private void replaceTable() {
    List<String> columns = new ArrayList<>(List.of("id int", "value int", "part int"));
    Collections.shuffle(columns, random);
    try (TableCreation replacement =
        catalog.beginReplace("t", TableDefinition.parseText(String.join(", ", columns)))) {
      replacement.commitWithoutBatchId();
    }
    table = catalog.loadTable("t");
    rows.clear();
    recordVersion();
    appendBatch();
  }

  private void restoreVersion() {
    List<Long> versions = listReadableVersions();
    long version = versions.get(random.nextInt(versions.size()));
    table.restoreVersion(version);
    if (version < table.getAsync().getIncarnation()) {
      table = catalog.loadTable("t");
    }
    rows = new TreeMap<>(rowsByVersion.get(version));
    recordVersion();
  }

  private void runStep() throws Exception {
    if (replacesTable && random.nextInt(8) == 0) {
      replaceTable();
    } else if (replacesTable && random.nextInt(6) == 0) {
      restoreVersion();
    }
    switch (random.nextInt(16)) {
      case 0, 1, 2 -> appendBatch();
      case 3, 4 -> {
        int remainder = random.nextInt(13);
        engine.deleteRows(table, "id % 13 = " + remainder).commitWithoutBatchId();
        rows.keySet().removeIf(id -> id % 13 == remainder);
      }
      case 5 -> {
        int id = rows.isEmpty() ? -1 : rows.firstKey();
        int value = random.nextInt(1000);
        engine
            .mergeRows(table, createRows(List.of(id), value), List.of("id"))
            .commitWithoutBatchId();
        rows.put(id, value);
      }
      case 6 -> engine.createCompactor(table, CompactionOptions.DEFAULT).runPass();
      case 7 ->
          table.alterTable(
              random.nextBoolean()
                  ? SchemaChange.addColumn("c" + columnCount++, PrimitiveType.INT)
                  : SchemaChange.setPartitioning("bucket(%d, id)".formatted(2 + columnCount++)));
      case 8 -> restoreVersion();
      case 9 -> {
        catalog.dropTable("t");
        if (random.nextBoolean()) {
          copyTable(targetStore);
        }
        catalog.undropTable("t");
        table = catalog.loadTable("t");
      }
      case 10 -> table.writeCheckpoint();
      case 11 -> cleanSource();
      case 12, 13 -> copyTable(targetStore);
      default -> copyUntilStop();
    }
    recordVersion();
  }

  private void appendBatch() {
    batchVersions.add(commitBatch(batchVersions.size()));
    listIds(batchVersions.size() - 1).forEach(id -> rows.put(id, 0));
    recordVersion();
  }

  private long commitBatch(int batchNumber) {
    return engine
        .appendRows(table, createRows(listIds(batchNumber), 0))
        .commitBatch(BatchId.of("loader", batchNumber))
        .version();
  }

  private static List<Integer> listIds(int batchNumber) {
    return IntStream.range(0, ROWS_PER_BATCH)
        .mapToObj(index -> batchNumber * ROWS_PER_BATCH + index)
        .toList();
  }

  private static RowSource createRows(List<Integer> ids, int value) {
    return RowSource.ofRows(
        List.of("id", "value", "part"),
        ids.stream().map(id -> List.of(id, value, id & 1)).toList());
  }

  private void cleanSource() throws IOException {
    boolean erasesNow = random.nextBoolean();
    Path baselineDirectory = sourceDirectory.resolve("t/baseline");
    List<Path> baseline = listFiles(baselineDirectory);
    table.runCleanup(
        CleanupOptions.DEFAULT
            .withRetention(Duration.ZERO)
            .withFullSweep(true)
            .withErasesNow(erasesNow));
    if (!listFiles(baselineDirectory).equals(baseline) && random.nextBoolean()) {
      copyTable(targetStore);
      assertThat(listDataFiles(targetDirectory)).isSubsetOf(listDataFiles(sourceDirectory));
    }
  }

  private void copyTable(ObjectStore store) {
    try (Catalog target = Catalog.builder().setObjectStore(store).build();
        Backup backup = Backup.openBackup(catalog, "t", target)) {
      copiedVersion = backup.copyChanges().version();
      assertThat(copiedVersion).isGreaterThanOrEqualTo(rowsByVersion.lastKey());
    }
  }

  private void copyUntilStop() {
    StoppingStore<ObjectStore> stopping =
        new StoppingStore<>(ObjectStore.class, targetStore, random.nextInt(20));
    stoppedCopiers.add(stopping);
    try {
      copyTable(stopping.createView());
    } catch (RuntimeException failure) {
      assertThat(stopping.hasStopped()).as("%s", failure).isTrue();
    }
  }

  private void promoteReplica() throws Exception {
    Catalog target = Catalog.openWarehouse(targetDirectory.toString());
    ReplicaPromotion promotion = ReplicaPromotion.findReplica(target, "t");
    long version;
    if (random.nextInt(3) == 0) {
      version = promotion.promoteAfterFence(catalog);
      assertThat(version).isEqualTo(rowsByVersion.lastKey());
    } else {
      version = promotion.promoteWithoutFence();
      assertThat(version).isGreaterThanOrEqualTo(copiedVersion);
    }
    catalog.close();
    Files.move(
        sourceDirectory, sourceDirectory.resolveSibling(sourceDirectory.getFileName() + "-lost"));
    catalog = target;
    sourceDirectory = targetDirectory;
    for (StoppingStore<ObjectStore> copier : stoppedCopiers) {
      copier.deliverWrites();
    }
    stoppedCopiers.clear();

    rowsByVersion.tailMap(version, false).clear();
    rows = new TreeMap<>(rowsByVersion.lastEntry().getValue());
    if (!rowsByVersion.containsKey(version)) {
      // The last copy ended with a drop.
      catalog.undropTable("t");
    }
    table = catalog.loadTable("t");
    recordVersion();
    checkVersions();
    rerunBatches(version);
    cleanPromotedTable();
  }

  private void rerunBatches(long promotedVersion) {
    for (int batch = 0; batch < batchVersions.size(); batch++) {
      long version = commitBatch(batch);
      if (batchVersions.get(batch) <= promotedVersion) {
        assertThat(version).isEqualTo(batchVersions.get(batch));
      } else {
        assertThat(version).isEqualTo(rowsByVersion.lastKey() + 1);
        batchVersions.set(batch, version);
        listIds(batch).forEach(id -> rows.put(id, 0));
        recordVersion();
      }
    }
    assertThat(readRows(table.getSnapshot().getVersion())).isEqualTo(rows);
  }

  private void cleanPromotedTable() {
    table.runCleanup(
        CleanupOptions.DEFAULT
            .withRetention(Duration.ZERO)
            .withFullSweep(true)
            .withErasesNow(true));
    checkVersions();
  }

  private void checkVersions() {
    for (long version : listReadableVersions()) {
      assertThat(readRows(version)).as("version=%d", version).isEqualTo(rowsByVersion.get(version));
    }
    assertThat(table.verifyTable().problems()).isEmpty();
  }

  private List<Long> listReadableVersions() {
    Snapshot head = table.getSnapshot();
    return List.copyOf(
        rowsByVersion
            .tailMap(
                replacesTable ? head.getOldestReadableVersion() : head.getOldestRetainedVersion())
            .keySet());
  }

  private NavigableMap<Integer, Integer> readRows(long version) {
    NavigableMap<Integer, Integer> found = new TreeMap<>();
    for (List<Object> row :
        engine
            .runQuery(catalog, "SELECT id, value FROM t", loaded -> loaded.getSnapshotAt(version))
            .readAllRows()) {
      assertThat(found.put((Integer) row.get(0), (Integer) row.get(1))).isNull();
    }
    return found;
  }

  private void recordVersion() {
    rowsByVersion.put(table.getSnapshot().getVersion(), new TreeMap<>(rows));
  }

  private static List<Path> listDataFiles(Path warehouse) throws IOException {
    return listFiles(warehouse.resolve("t/data"));
  }

  private static List<Path> listFiles(Path root) throws IOException {
    if (!Files.exists(root)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(Files::isRegularFile).map(root::relativize).sorted().toList();
    }
  }
}
