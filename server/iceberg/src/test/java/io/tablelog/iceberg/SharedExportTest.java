package io.tablelog.iceberg;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.tablelog.client.Append;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.Value;
import io.tablelog.storage.StorageException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.ManifestEvaluator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
final class SharedExportTest extends CatalogFixture {
  @BeforeEach
  void createTable() {
    table = client.createTable(TABLE, DEFINITION);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void everyLoadIsTheHeadBesidePublicationsAndCleanup(int icebergFormat) {
    List<IcebergCatalog> servers = List.of(server, startServer());
    Random random = new Random(icebergFormat);
    appendFiles(0, 40, 60);
    for (int step = 0; step < 80; step++) {
      long day = random.nextInt(-2, 42);
      switch (random.nextInt(8)) {
        case 0 -> appendFiles(day, day + 1, 900);
        case 1 ->
            removeFiles(
                Predicates.and(
                    Predicates.greaterThan("day", day), Predicates.lessThan("day", day + 9)));
        case 2 -> table.restoreVersion(Math.max(table.getSnapshot().getVersion() - 1, 2));
        case 3, 4 -> deleteOneRowOfEachFile(Predicates.equal("day", day));
        default -> appendFiles(day, day + 5, 1);
      }
      advanceClock(Duration.ofMinutes(random.nextInt(6)));
      BaseTable loaded = startLoad(servers.get(random.nextInt(2)), TABLE, icebergFormat).join();
      long retainedVersion = table.runCleanup(CLEANUP).oldestRetainedVersion();

      assertThat(planFiles(loaded.newScan())).as("step %d", step).isEqualTo(listExpectedFiles());
      if (icebergFormat == 3) {
        checkPuffinObjects(loaded);
      }
      Snapshot oldest =
          Iterables.find(loaded.snapshots(), snapshot -> snapshot.snapshotId() >= retainedVersion);
      assertThat(planFiles(loaded.newScan().useSnapshot(oldest.snapshotId())))
          .hasSize(Integer.parseInt(oldest.summary().get("total-data-files")));
    }
  }

  @Test
  void returnsALargeCommitThatTheOtherFormatHasPublished() {
    appendFiles(0, 11, 100);
    loadTable(server);
    deleteOneRowOfEachFile(Predicates.alwaysTrue());
    long version = startLoad(server, TABLE, 3).join().currentSnapshot().snapshotId();

    BaseTable loaded = startLoad(server, TABLE, 2, Duration.ofHours(1)).join();

    assertThat(loaded.currentSnapshot().snapshotId()).isEqualTo(version);
  }

  @Test
  void anotherServerWritesNoManifestAndConvertsNoVectorAgain() {
    appendFiles(0, 30, 100);
    loadTable(server);
    List<ManifestFile> dataManifests = listDataManifests(loadTable(server));
    deleteOneRowOfEachFile(Predicates.equal("day", 7L));
    loadTable(server);
    writtenKeys.clear();

    assertThat(listDataManifests(loadTable(startServer()))).isEqualTo(dataManifests);
    awaitPublication();
    assertThat(writtenKeys).noneMatch(key -> key.endsWith(".parquet"));
    assertThat(listKeys("export/deletes/")).hasSize(100);

    writeGate = key -> failedFuture(new AssertionError(key));
    assertThat(planFiles(loadTable(startServer()).newScan())).isEqualTo(listExpectedFiles());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void convertsTheVectorsOfACommitWithOneReadAndNoRequestForASize(int icebergFormat) {
    appendFiles(0, 1, 50);
    startLoad(server, TABLE, icebergFormat).join();
    deleteOneRowOfEachFile(Predicates.alwaysTrue());
    Queue<String> requestedKeys = new ConcurrentLinkedQueue<>();
    headGate =
        key -> {
          requestedKeys.add(key);
          return completedFuture(null);
        };
    rangeGate = headGate;

    BaseTable loaded = startLoad(server, TABLE, icebergFormat).join();

    assertThat(planFiles(loaded.newScan())).isEqualTo(listExpectedFiles());
    assertThat(requestedKeys).filteredOn(key -> key.contains(".puffin")).hasSize(1);
  }

  @Test
  void keepsAStreamedPartitionInTwoManifests() {
    appendFiles(0, 100, 30);
    for (int step = 0; step < 30; step++) {
      appendFiles(0, 100, 2);
      if (step % 10 == 5) {
        awaitPublication();
      }
      BaseTable loaded = loadTable(server);
      ManifestEvaluator evaluator =
          ManifestEvaluator.forRowFilter(Expressions.equal("day", 50L), loaded.spec(), true);

      assertThat(listDataManifests(loaded)).filteredOn(evaluator::eval).hasSizeBetween(1, 2);
    }
    awaitPublication();
    assertThat(listDataManifests(loadTable(server)))
        .extracting(ManifestFile::existingFilesCount)
        .allMatch(count -> count < 1_000);
  }

  @Test
  void rewritesOnlyTheManifestThatLostAFileAndJoinsSmallOnes() {
    appendFiles(0, 100, 50);
    List<ManifestFile> before = listDataManifests(loadTable(server));
    removeFiles(Predicates.equal("day", 50L));

    assertThat(listDataManifests(loadTable(server)))
        .hasSize(10)
        .filteredOn(before::contains)
        .hasSize(9);

    removeFiles(Predicates.not(Predicates.in("day", List.of(5L, 25L, 45L, 95L))));
    awaitPublication();
    appendFiles(0, 1, 1);
    awaitPublication();
    assertThat(listDataManifests(loadTable(server))).hasSize(2);
  }

  @Test
  void returnsTheVersionBeforeALargeCommitOnlyWithinTheRequestedStaleness() {
    appendFiles(0, 11, 100);
    loadTable(server);
    long version = appendFiles(0, 1, 1);
    CompletableFuture<Void> conversion = new CompletableFuture<>();
    writeGate = key -> key.endsWith(".parquet") ? conversion : completedFuture(null);
    deleteOneRowOfEachFile(Predicates.alwaysTrue());
    appendFiles(0, 1, 1);
    CompletableFuture<BaseTable> defaultLoad = startLoad(server, TABLE, 2);
    List<CompletableFuture<BaseTable>> loads =
        Stream.of(server, startServer())
            .map(catalog -> startLoad(catalog, TABLE, 2, Duration.ofMinutes(5)))
            .toList();

    assertThat(loads)
        .extracting(load -> load.join().currentSnapshot().snapshotId())
        .containsOnly(version);

    advanceClock(Duration.ofMinutes(6));
    CompletableFuture<BaseTable> lateLoad = startLoad(server, TABLE, 2, Duration.ofMinutes(5));
    conversion.complete(null);
    assertThat(planFiles(defaultLoad.join().newScan())).isEqualTo(listExpectedFiles());
    assertThat(planFiles(lateLoad.join().newScan())).isEqualTo(listExpectedFiles());
  }

  @Test
  void deletesASupersededExportAfterAnHourWhileLoadsContinue() {
    appendFiles(0, 2, 1);
    loadTable(server);
    advanceClock(Duration.ofMinutes(9));
    BaseTable first = loadTable(server);
    Instant loadTime = scheduler.getWallTime();
    List<String> firstKeys = listKeys("export/");
    removeFiles(Predicates.equal("day", 0L));
    awaitPublication();
    advanceClock(Duration.between(scheduler.getWallTime(), loadTime.plus(Duration.ofHours(1))));
    table.runCleanup(CLEANUP);

    assertThat(planFiles(first.newScan())).hasSize(2);

    for (int step = 0; step < 15; step++) {
      advanceClock(Duration.ofMinutes(5));
      assertThat(planFiles(loadTable(server).newScan())).hasSize(1);
      table.runCleanup(CLEANUP);
    }
    assertThat(listKeys("export/")).hasSize(4).doesNotContainAnyElementsOf(firstKeys);
    assertThat(loadTable(server).snapshots()).hasSize(1);
  }

  @Test
  void deletesAnAbandonedExportAndTheDeleteFilesOfExpiredVectors() {
    appendFiles(0, 2, 1);
    deleteOneRowOfEachFile(Predicates.equal("day", 0L));
    loadTable(server);
    server.close();
    removeFiles(Predicates.equal("day", 0L));
    assertThat(listKeys("export/deletes/")).hasSize(1);
    for (int pass = 0; pass < 3; pass++) {
      advanceClock(Duration.ofDays(1));
      table.runCleanup(CLEANUP.withFullSweep(true));
    }

    assertThat(listKeys("export/")).isEmpty();
    assertThat(planFiles(loadTable(startServer()).newScan())).isEqualTo(listExpectedFiles());
  }

  @Test
  void reusesTheManifestsOfAnExportWhoseVersionExpired() {
    appendFiles(0, 100, 50);
    List<ManifestFile> before = listDataManifests(loadTable(server));
    server.close();
    removeFiles(Predicates.equal("day", 50L));
    listExportLeases().forEach(lease -> table.releaseLease(lease.id()));

    assertThat(table.runCleanup(CLEANUP).oldestRetainedVersion()).isEqualTo(3);
    assertThat(listDataManifests(loadTable(startServer())))
        .hasSize(10)
        .filteredOn(before::contains)
        .hasSize(9);
  }

  @Test
  void replacesADamagedExportAndOneWithNarrowerBounds() {
    appendFiles(0, 2, 1);
    loadTable(server);
    table.getObjectStore().putObject(getPublishedExport().getRoot().getKey(), new byte[3]).join();
    BaseTable narrow = loadTable(startServer());
    table.alterTable(SchemaChange.widenColumn("id", PrimitiveType.BIGINT));

    assertThat(planFiles(narrow.newScan())).isEqualTo(listExpectedFiles());
    assertThat(listDataManifests(loadTable(server)))
        .hasSize(1)
        .isNotEqualTo(listDataManifests(narrow));
  }

  @Test
  void cleanupWithdrawsAnExportThatLostAManifest() {
    appendFiles(0, 2, 1);
    String location = listDataManifests(loadTable(server)).get(0).path();
    store.deleteObjects(List.of(location.substring(store.getLocation("").length()))).join();
    table.runCleanup(CLEANUP);

    assertThat(planFiles(loadTable(server).newScan())).isEqualTo(listExpectedFiles());
  }

  @Test
  void publishesWithoutFurtherLoads() {
    loadTable(server);
    long version = appendFiles(0, 2, 1);
    loadTable(server);
    waitUntil(
        () -> {
          advanceClock(Duration.ofSeconds(10));
          server.updateExports();
          return getPublishedExport().getGeneration() > 1;
        });

    assertThat(getPublishedExport().getVersion()).isEqualTo(version);
  }

  @Test
  void publishesNoVersionThatNoLoadHasAskedFor() {
    long loadedVersion = appendFiles(0, 2, 1);
    loadTable(server);
    writtenKeys.clear();
    appendFiles(0, 20, 100);
    deleteOneRowOfEachFile(Predicates.alwaysTrue());
    long version = startLoad(server, TABLE, 3).join().currentSnapshot().snapshotId();
    appendFiles(0, 1, 1);
    startLoad(server, TABLE, 3).join();

    waitUntil(
        () -> {
          advanceClock(Duration.ofSeconds(10));
          server.updateExports();
          return getPublishedExport(3).getVersion() > version;
        });

    assertThat(getPublishedExport().getVersion()).isEqualTo(loadedVersion);
    assertThat(writtenKeys)
        .noneMatch(key -> key.contains("export/v2/") || key.endsWith(".parquet"));
  }

  @Test
  void givesAHotPartitionAManifestOfItsOwn() {
    appendFiles(0, 100, 10);
    loadTable(server);
    for (int step = 0; step < 40; step++) {
      appendFiles(20, 21, 1, 1_000);
      appendFiles(step, step + 1, 1);
    }
    awaitPublication();

    for (int step = 0; step < 10; step++) {
      appendFiles(19, 22, 1);
      if (step % 4 == 3) {
        removeFiles(Predicates.equal("day", 21L));
      }
      BaseTable loaded = loadTable(server);
      ManifestEvaluator evaluator =
          ManifestEvaluator.forRowFilter(Expressions.equal("day", 20L), loaded.spec(), true);
      assertThat(planFiles(loaded.newScan())).isEqualTo(listExpectedFiles());
      assertThat(listDataManifests(loaded))
          .filteredOn(evaluator::eval)
          .extracting(ManifestFile::existingFilesCount)
          .containsExactly(52 + step);
    }
  }

  @Test
  void keepsTheBoundsOfARecentFileWhoseVectorHasChanged() {
    loadTable(server);
    try (Append append = table.beginAppend()) {
      append.addFile(
          DataFile.builder()
              .setPath(append.getFileAllocator().allocatePath())
              .setByteCount(1_000)
              .setRowCount(100)
              .addPartitionValue(2, Value.ofLong(0))
              .addStatistics(new ColumnStatistics(1, 0, 0, Value.ofLong(1), Value.ofLong(5)))
              .build());
      append.commitWithoutBatchId();
    }
    for (int step = 0; step < 40; step++) {
      deleteOneRowOfEachFile(Predicates.alwaysTrue());
    }

    TableScan scan = loadTable(server).newScan();

    assertThat(planFiles(scan.filter(Expressions.equal("id", 5)))).hasSize(1);
    assertThat(planFiles(scan.filter(Expressions.equal("id", 6)))).isEmpty();
  }

  @Test
  void makesLoadsShareTheNextExportAfterManyDeleteFiles() {
    stopClock();
    appendFiles(0, 10, 100);
    loadTable(server);
    for (int step = 0; step < 2; step++) {
      deleteOneRowOfEachFile(Predicates.lessThan("day", 6L));
      loadTable(server);
    }
    appendFiles(9, 10, 1);
    loadTable(server);

    List<CompletableFuture<BaseTable>> loads = new ArrayList<>();
    for (int step = 0; step < 3; step++) {
      deleteOneRowOfEachFile(Predicates.lessThan("day", 6L));
      loads.add(startLoad(server, TABLE, 2));
    }
    serverEngines.getEngine(TABLE).confirmHead().join();
    advanceClock(Duration.ofSeconds(6));

    assertThat(loads)
        .allSatisfy(
            load -> assertThat(planFiles(load.join().newScan())).isEqualTo(listExpectedFiles()));
    // A hedged request repeats its key.
    assertThat(Set.copyOf(writtenKeys))
        .filteredOn(key -> key.endsWith(".parquet"))
        .hasSize(3 * 600);
  }

  @Test
  void returnsNoSnapshotThatBuildsOnAFailedWrite() {
    appendFiles(0, 2, 1);
    loadTable(server);
    writeGate = key -> failedFuture(new StorageException("Access denied", false));
    removeFiles(Predicates.equal("day", 0L));
    assertThatThrownBy(() -> loadTable(server)).hasMessageContaining("Access denied");

    writeGate = key -> completedFuture(null);
    appendFiles(5, 6, 1);
    assertThat(planFiles(loadTable(server).newScan())).isEqualTo(listExpectedFiles());
  }

  @Test
  void sharesOneExportAmongTheLoadsThatWait() {
    loadTable(server);
    CompletableFuture<Void> writes = new CompletableFuture<>();
    writeGate = key -> writes;
    appendFiles(0, 1, 1);
    List<CompletableFuture<BaseTable>> loads =
        Stream.generate(() -> startLoad(server, TABLE, 2)).limit(100).toList();
    writes.complete(null);

    assertThat(
            loads.stream()
                .map(load -> load.join().currentSnapshot().manifestListLocation())
                .distinct())
        .hasSize(1);
  }

  private static List<ManifestFile> listDataManifests(BaseTable loaded) {
    return loaded.currentSnapshot().dataManifests(loaded.io());
  }
}
