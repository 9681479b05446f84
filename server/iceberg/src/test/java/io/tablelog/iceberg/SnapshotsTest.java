package io.tablelog.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.tablelog.client.Append;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.core.service.RequestContext;
import io.tablelog.iceberg.export.ReaderProfile;
import io.tablelog.iceberg.plan.PlannedTable;
import io.tablelog.iceberg.plan.RequestBodies;
import io.tablelog.storage.ObjectNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.SeekableInputStream;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SnapshotsTest extends CatalogFixture {
  @BeforeEach
  void createTable() {
    table = client.createTable(TABLE, DEFINITION);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ":v5"})
  void loadsARetainedVersionWhileOlderOnesExpire(String suffix) {
    appendFiles(0, 1, 1);
    loadTable(server);
    for (long day = 1; day <= 3; day++) {
      appendFiles(day, day + 1, 1);
    }
    writeGate =
        key -> {
          writeGate = nextKey -> completedFuture(null);
          listExportLeases().forEach(lease -> table.releaseLease(lease.id()));
          assertThat(table.runCleanup(CLEANUP).oldestRetainedVersion()).isEqualTo(5);
          assertThatThrownBy(() -> startLoad(server, TABLE + ":v9", 2).join())
              .hasMessageContaining("the retained versions are 5 to 5");
          return completedFuture(null);
        };

    BaseTable loaded = startLoad(server, TABLE + suffix, 2).join();

    assertThat(planFiles(loaded.newScan())).isEqualTo(listExpectedFiles());
    assertThatThrownBy(() -> startLoad(server, TABLE + ":v4", 2).join())
        .hasMessageContaining("version=4 is not available");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void loadsTheNextHeadIfAVectorExpiresDuringTheLoad(int icebergFormat) {
    BaseTable loaded = loadWhileVectorExpires(TABLE, icebergFormat);

    assertThat(planFiles(loaded.newScan())).isEqualTo(listExpectedFiles());
  }

  @Test
  void reportsTheExpiryOfAVersionWhoseVectorIsDeletedDuringTheLoad() {
    assertThatThrownBy(() -> loadWhileVectorExpires(TABLE + ":v3", 2))
        .hasMessageContaining("version=3 is not available");
  }

  @Test
  void reportsAMissingVectorOfTheHead() {
    appendFiles(0, 1, 1);
    deleteOneRowOfEachFile(Predicates.alwaysTrue());
    DataFile file = Iterables.getOnlyElement(table.planScan(Predicates.alwaysTrue()).files());
    table
        .getObjectStore()
        .deleteObjects(List.of(file.findDeletionVector().orElseThrow().path()))
        .join();

    assertThatThrownBy(() -> loadTable(server)).hasCauseInstanceOf(ObjectNotFoundException.class);
  }

  private BaseTable loadWhileVectorExpires(String name, int icebergFormat) {
    appendFiles(0, 1, 1);
    startLoad(server, TABLE, icebergFormat).join();
    deleteOneRowOfEachFile(Predicates.alwaysTrue());
    CompletableFuture<Void> conversionStarted = new CompletableFuture<>();
    CompletableFuture<Void> cleanupFinished = new CompletableFuture<>();
    rangeGate =
        key -> {
          if (!key.endsWith(DeletionVector.PATH_SUFFIX)) {
            return completedFuture(null);
          }
          conversionStarted.complete(null);
          return cleanupFinished;
        };
    CompletableFuture<BaseTable> load = startLoad(server, name, icebergFormat);
    conversionStarted.join();
    deleteOneRowOfEachFile(Predicates.alwaysTrue());
    listExportLeases().forEach(lease -> table.releaseLease(lease.id()));
    assertThat(table.runCleanup(CLEANUP.withErasesNow(true)).oldestRetainedVersion()).isEqualTo(4);
    cleanupFinished.complete(null);
    return load.join();
  }

  @Test
  void reachesAVersionWithNarrowerPartitionBoundsOnlyByName() {
    client.dropTable(TABLE);
    table = client.createTable(TABLE, TableDefinition.parseText("id int, day int", "day"));
    long narrowVersion = appendFiles(0, 2, 1);
    table.alterTable(SchemaChange.widenColumn("id", PrimitiveType.BIGINT));
    assertThat(loadTable(server).snapshot(narrowVersion)).isNotNull();

    long version =
        table.alterTable(SchemaChange.widenColumn("day", PrimitiveType.BIGINT)).version();

    assertThat(loadTable(server).snapshots())
        .extracting(Snapshot::snapshotId)
        .containsExactly(version);
    assertThat(planFiles(startLoad(server, TABLE + ":v" + narrowVersion, 2).join().newScan()))
        .isEqualTo(listExpectedFiles());
  }

  @Test
  void reachesAVersionInWhichAPartitionNameWasAnotherColumnOnlyByName() {
    long earlierVersion = appendFiles(0, 2, 1);
    loadTable(server);
    table.alterTable(SchemaChange.renameColumn("day", "zone"));
    assertThat(loadTable(server).snapshot(earlierVersion)).isNotNull();

    long version =
        table
            .alterTable(
                SchemaChange.renameColumn("id", "key"), SchemaChange.renameColumn("zone", "ID"))
            .version();

    assertThat(loadTable(server).snapshots())
        .extracting(Snapshot::snapshotId)
        .containsExactly(version);
    assertThat(planFiles(startLoad(server, TABLE + ":v" + earlierVersion, 2).join().newScan()))
        .isEqualTo(listExpectedFiles());
  }

  @Test
  void hasEveryVersionOfATableThatChangesSlowly() {
    Map<Long, Map<String, Long>> filesByVersion = new TreeMap<>();
    for (Runnable change :
        new Runnable[] {
          () -> appendFiles(0, 3, 1),
          () -> deleteOneRowOfEachFile(Predicates.equal("day", 1L)),
          () -> loadTable(server),
          () -> table.alterTable(SchemaChange.renameColumn("id", "key")),
          () -> removeFiles(Predicates.equal("day", 1L)),
          this::awaitPublication,
          () -> appendFiles(0, 3, 1),
          () -> appendFiles(0, 3, 1)
        }) {
      change.run();
      advanceClock(Duration.ofSeconds(1));
      filesByVersion.put(table.getSnapshot().getVersion(), listExpectedFiles());
    }
    BaseTable loaded = loadTable(startServer());

    assertThat(loaded.snapshots())
        .extracting(Snapshot::snapshotId)
        .containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L);
    filesByVersion.forEach(
        (version, files) ->
            assertThat(
                    planFiles(
                        loaded
                            .newScan()
                            .asOfTime(loaded.snapshot(version).timestampMillis() + 500)))
                .isEqualTo(files));
    assertThat(loaded.newScan().useSnapshot(3).schema().findColumnName(1)).isEqualTo("id");
    assertThat(loaded.schema().findColumnName(1)).isEqualTo("key");
  }

  @Test
  void reachesASkippedVersionOnlyByName() {
    appendFiles(0, 30, 100);
    loadTable(server);
    appendFiles(0, 30, 100);
    Map<String, Long> expectedFiles = listExpectedFiles();
    Instant time = scheduler.getWallTime().plusSeconds(1);
    advanceClock(Duration.ofSeconds(2));
    removeFiles(Predicates.equal("day", 1L));
    BaseTable loaded = loadTable(server);
    String suffix =
        DateTimeFormatter.ofPattern(":yyyyMMddHHmmssSSS").format(time.atZone(ZoneOffset.UTC));

    assertThatThrownBy(() -> loaded.newScan().asOfTime(time.toEpochMilli()))
        .hasMessageContaining("Cannot find snapshot with ID 3");
    assertThat(planFiles(startLoad(server, TABLE + suffix, 2).join().newScan()))
        .isEqualTo(expectedFiles);
    assertThat(planFiles(startLoad(server, TABLE + ":v1", 2).join().newScan())).isEmpty();
  }

  @Test
  void prunesAnOldVersionByAColumnThatWasWidenedAndDropped() {
    table.alterTable(SchemaChange.addColumn("score", PrimitiveType.FLOAT));
    Value score = Value.ofDouble(1.5);
    long version;
    try (Append append = table.beginAppend()) {
      append.addFile(
          DataFile.builder()
              .setPath(append.getFileAllocator().allocatePath())
              .setByteCount(1_000)
              .setRowCount(100)
              .addPartitionValue(2, Value.ofLong(0))
              .addStatistics(new ColumnStatistics(3, 0, 0, score, score))
              .build());
      version = append.commitWithoutBatchId().version();
    }
    table.alterTable(SchemaChange.widenColumn("score", PrimitiveType.DOUBLE));
    table.alterTable(SchemaChange.dropColumn("score"));
    BaseTable loaded = startLoad(server, TABLE + ":v" + version, 2).join();

    assertThat(planFiles(loaded.newScan().filter(Expressions.equal("score", 1.5f))))
        .isEqualTo(listExpectedFiles());
  }

  /** pyiceberg binds a filter on any snapshot to the current schema. */
  @Test
  void keepsNullsOfSnapshotsBeforeThePrimaryKey() {
    long version;
    try (Append append = table.beginAppend()) {
      append.addFile(
          DataFile.builder()
              .setPath(append.getFileAllocator().allocatePath())
              .setByteCount(1_000)
              .setRowCount(100)
              .addPartitionValue(2, null)
              .build());
      version = append.commitWithoutBatchId().version();
    }
    loadTable(server);
    table.restoreVersion(1);
    table.alterTable(SchemaChange.setPrimaryKey(List.of("day")));

    BaseTable loaded = loadTable(server);

    assertThat(loaded.snapshot(version)).isNotNull();
    assertThat(loaded.schema().findField("day").isOptional()).isTrue();
    assertThat(loaded.specs().values()).anyMatch(spec -> spec.isUnpartitioned());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsAVersionFromBeforeAReplacement(boolean plansOnServer) {
    long version = appendFiles(0, 2, 1);
    Map<String, Long> expectedFiles = listExpectedFiles();
    loadTable(server);
    try (var replacement =
        client.beginReplace(TABLE, TableDefinition.parseText("name string, day string", "day"))) {
      replacement.commitWithoutBatchId();
    }
    ReaderProfile reader = new ReaderProfile("", plansOnServer, false, false);

    BaseTable earlier = startLoad(server, TABLE + ":v" + version, 2, reader, Duration.ZERO).join();

    assertThat(earlier.schema().findType("day")).isEqualTo(Types.LongType.get());
    if (plansOnServer) {
      String request = "{\"snapshot-id\": %d, \"use-snapshot-schema\": %s}";
      PlannedTable planned = new PlannedTable(serverEngines.getEngine(TABLE), TABLE, 0);
      Function<Boolean, byte[]> planScan =
          usesSnapshotSchema ->
              server
                  .createPlanner(2)
                  .planScan(
                      planned,
                      request.formatted(version, usesSnapshotSchema).getBytes(UTF_8),
                      reader,
                      RequestContext.NONE)
                  .join();
      assertThat(RequestBodies.parseObject(planScan.apply(true)).findValuesAsText("file-path"))
          .hasSameElementsAs(expectedFiles.keySet());
      assertThatThrownBy(() -> planScan.apply(false)).hasMessageContaining("was replaced");
    } else {
      assertThat(planFiles(earlier.newScan())).isEqualTo(expectedFiles);
    }
    assertThatThrownBy(
            () -> startLoad(server, TABLE + ":v" + (version + 1), 2, reader, Duration.ZERO).join())
        .hasMessageContaining("is not available");
  }

  @Test
  void refusesAVersionOfADroppedTable() {
    appendFiles(0, 1, 1);
    loadTable(server);
    client.dropTable(TABLE);
    table = client.createTable(TABLE, DEFINITION);

    assertThat(loadTable(server).snapshots()).extracting(Snapshot::snapshotId).containsExactly(4L);
    assertThatThrownBy(() -> startLoad(server, TABLE + ":v2", 2).join())
        .hasMessageContaining("was created in version 4");
  }

  @Test
  void summarizesTheFilesOfASnapshot() {
    appendFiles(0, 3, 1);
    deleteOneRowOfEachFile(Predicates.equal("day", 1L));
    BaseTable loaded = loadTable(server);
    long deleteByteCount = planDay(loaded, 1).deletes().get(0).fileSizeInBytes();

    assertThat(loaded.currentSnapshot().summary())
        .containsEntry("total-files-size", Long.toString(3_000 + deleteByteCount))
        .containsEntry("total-data-files", "3")
        .containsEntry("total-records", "300")
        .containsEntry("total-delete-files", "1")
        .containsEntry("total-position-deletes", "1");
  }

  @Test
  void hasVectorsAndRowIdsInFormat3() throws IOException {
    appendFiles(0, 1, 1);
    long addedVersion = appendFiles(1, 3, 1);
    deleteOneRowOfEachFile(Predicates.alwaysTrue());
    BaseTable loaded = startLoad(server, TABLE, 3).join();
    DataFile file = table.planScan(Predicates.equal("day", 2L)).files().get(0);
    FileScanTask task = planDay(loaded, 2);
    DeleteFile vector = Iterables.getOnlyElement(task.deletes());

    assertThat(loaded.operations().current().formatVersion()).isEqualTo(3);
    assertThat(task.file().firstRowId())
        .isPositive()
        .isEqualTo(file.getAttributes().firstRowId().orElseThrow());
    assertThat(task.file().dataSequenceNumber()).isEqualTo(addedVersion);
    try (SeekableInputStream puffin = loaded.io().newInputFile(vector.location()).newStream()) {
      puffin.seek(vector.contentOffset());
      byte[] blob = puffin.readNBytes(vector.contentSizeInBytes().intValue());
      assertThat(PositionDeleteIndex.deserialize(blob, vector).isDeleted(0)).isTrue();
    }
  }

  private static FileScanTask planDay(BaseTable loaded, long day) {
    return Iterables.getOnlyElement(
        loaded.newScan().filter(Expressions.equal("day", day)).planFiles());
  }
}
