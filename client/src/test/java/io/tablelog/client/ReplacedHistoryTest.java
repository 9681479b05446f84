package io.tablelog.client;

import static io.tablelog.client.TestFiles.appendFiles;
import static io.tablelog.client.TestFiles.hasTag;
import static io.tablelog.client.TestFiles.listFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Time travel and restores across replacements. */
class ReplacedHistoryTest extends InterceptedFixture {
  private static final TableDefinition OTHER = TableDefinition.parseText("x int");
  private static final BatchId BATCH = BatchId.of("rollback", 1);
  private static final CleanupOptions NO_RETENTION =
      CleanupOptions.DEFAULT.withRetention(Duration.ZERO).withFullSweep(true).withErasesNow(true);

  @Test
  void readsAVersionBeforeSeveralReplacementsAndAnUndrop() {
    List<DataFile> files = appendFiles(table, "a", 2);
    appendFiles(table, "b", 1);
    Snapshot original = table.getSnapshot();
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
    replaceTable();
    catalog.dropTable("tags");
    catalog.undropTable("tags");
    Table current = replaceTable();

    for (Snapshot snapshot :
        List.of(
            current.getSnapshotAt(original.getVersion()),
            current.getSnapshotAt(original.getTimestamp()))) {
      assertThat(snapshot.getDefinition()).isEqualTo(TestFiles.DEFINITION);
      assertThat(listPaths(snapshot.scanFiles(hasTag("a")))).isEqualTo(listPaths(files));
    }
    assertThat(current.getAsync().planScanAt(hasTag("b"), original.getVersion()).join().files())
        .hasSize(1);
    assertThat(current.getDefinition()).isEqualTo(OTHER);
    assertThat(current.getSnapshot().getOldestReadableVersion()).isEqualTo(1);
    assertThat(current.readFullHistory(0, current.getSnapshot().getVersion())).hasSize(12);
    assertThatThrownBy(() -> current.getSnapshotAt(original.getVersion() + 1))
        .isInstanceOf(VersionUnavailableException.class)
        .hasMessageContaining("read version " + original.getVersion());
  }

  @Test
  void reachesNoDroppedTable() {
    appendFiles(table, "a", 1);
    replaceTable();
    catalog.dropTable("tags");
    long creationVersion = catalog.createTable("tags", OTHER).getSnapshot().getVersion();
    Table current = replaceTable();

    assertThatThrownBy(() -> current.getSnapshotAt(2))
        .isInstanceOf(VersionUnavailableException.class);
    assertThatThrownBy(() -> current.restoreVersion(2))
        .isInstanceOf(VersionUnavailableException.class);
    assertThat(current.readFullHistory(0, 8))
        .first()
        .returns(creationVersion, HistoryEntry::version);
    assertThat(current.getSnapshotAt(creationVersion).getDefinition()).isEqualTo(OTHER);
  }

  @Test
  void restoresTheDefinitionAndFilesWhichCleanupThenKeeps() {
    appendFiles(table, "a", 2);
    List<DataFile> expectedFiles = listFiles(table);
    DataFile laterFile = appendFiles(table, "b", 1).get(0);
    TestFiles.storeFiles(table, listFiles(table));
    Table replaced = replaceTable();
    long undoneVersion = replaced.commitFiles(List.of(), BatchId.of("loader", 1)).version();

    Committed restore = replaced.restoreVersion(2, BATCH);

    Table restored = catalog.loadTable("tags");
    assertThat(restored.getDefinition()).isEqualTo(TestFiles.DEFINITION);
    assertThat(restored.restoreVersion(2, BATCH)).isEqualTo(new Committed(restore.version(), true));
    assertThat(restored.findUndoingRestore(undoneVersion)).hasValue(restore.version());
    assertThat(restored.findUndoingRestore(2)).isEmpty();
    assertThat(restored.getSnapshotAt(undoneVersion).getDefinition()).isEqualTo(OTHER);
    assertThatThrownBy(replaced::getSnapshot).isInstanceOf(TableNotFoundException.class);
    assertThatThrownBy(() -> restored.resumeReader(table.getId(), 2))
        .isInstanceOf(ResumeRefusedException.class);

    restored.runCleanup(NO_RETENTION);
    assertThat(listFiles(restored)).isEqualTo(expectedFiles);
    assertThat(expectedFiles).allMatch(this::hasObject);
    assertThat(hasObject(laterFile)).isFalse();
    assertThat(restored.verifyTable().problems()).isEmpty();
    assertThatThrownBy(() -> restored.getSnapshotAt(2))
        .isInstanceOf(VersionUnavailableException.class);
  }

  @Test
  void keepsTheCurrentPoliciesAndRestoresOtherProperties() {
    long version =
        table
            .alterTable(
                SchemaChange.setProperty("retention", "1h"),
                SchemaChange.setProperty("erasure-deadline", "90d"),
                SchemaChange.setProperty("sort-by", "tag"))
            .version();
    Table replaced = replaceTable();
    replaced.alterTable(
        SchemaChange.setProperty("retention", "9d"), SchemaChange.setProperty("sort-by", "x"));

    replaced.restoreVersion(version);

    assertThat(catalog.loadTable("tags").getDefinition().getProperties())
        .isEqualTo(Map.of("retention", "9d", "sort-by", "tag"));
  }

  @Test
  void restoresTheImportLocations() {
    List<DataFile> files = List.of(TestFiles.createFile("/lake/0.parquet", "a"));
    long version = table.importFiles("/lake", files).version();

    replaceTable().restoreVersion(version);

    assertThatThrownBy(() -> catalog.loadTable("tags").importFiles("/lake", files))
        .isInstanceOf(FilesAlreadyAddedException.class);
  }

  @Test
  void commitsBesideConcurrentWrites() {
    appendFiles(table, "a", 1);
    Table replaced = replaceTable();

    restoreAfter(request -> replaced.alterTable(SchemaChange.addColumn("y", PrimitiveType.INT)));

    assertThat(listFiles(catalog.loadTable("tags"))).hasSize(1);
  }

  @Test
  void refusesARestoreAfterAnotherReplacementOrAChangedPolicy() {
    appendFiles(table, "a", 1);
    replaceTable();

    assertThatThrownBy(() -> restoreAfter(request -> replaceTable()))
        .hasCauseInstanceOf(TableDroppedException.class);
    assertThatThrownBy(
            () ->
                restoreAfter(
                    request ->
                        catalog
                            .loadTable("tags")
                            .alterTable(SchemaChange.setProperty("retention", "9d"))))
        .hasCauseInstanceOf(CommitConflictException.class);
    assertThat(catalog.loadTable("tags").getDefinition().getSchema()).isEqualTo(OTHER.getSchema());
  }

  @Test
  void refusesARequestThatDiffersFromTheVersion() {
    appendFiles(table, "a", 1);
    appendFiles(table, "b", 1);
    replaceTable();

    for (Consumer<CommitRequest.Builder> change :
        List.<Consumer<CommitRequest.Builder>>of(
            request ->
                request.getRecordBuilder().getEntryBuilder().getDataBuilder().setRestoredVersion(3),
            request ->
                request
                    .getRecordBuilder()
                    .getEntryBuilder()
                    .getRestoredTableBuilder()
                    .addImportLocations("/lake"),
            request -> request.getRecordBuilder().getEntryBuilder().clearRestoredTable(),
            request ->
                request
                    .getCreationBuilder()
                    .setDefinition(
                        TableDefinitionCodec.encodeDefinition(
                            TestFiles.DEFINITION.applyChanges(
                                SchemaChange.addColumn("y", PrimitiveType.INT)))))) {
      assertThatThrownBy(() -> restoreAfter(change))
          .hasCauseInstanceOf(IllegalArgumentException.class);
    }
    assertThat(catalog.loadTable("tags").getDefinition()).isEqualTo(OTHER);
  }

  /** Restores version 2, and runs {@code action} before the first request of that commit. */
  private void restoreAfter(Consumer<CommitRequest.Builder> action) {
    commitHandler =
        request -> {
          if (!request.hasCreation()) {
            return pool.submitCommit(request);
          }
          commitHandler = pool::submitCommit;
          CommitRequest.Builder changed = request.toBuilder();
          return CompletableFuture.runAsync(
                  () -> action.accept(changed), task -> new Thread(task).start())
              .thenCompose(unused -> pool.submitCommit(changed.build()));
        };
    intercepted.loadTable("tags").thenCompose(handle -> handle.restoreVersion(2, BATCH)).join();
  }

  private Table replaceTable() {
    try (TableCreation replacement = catalog.beginReplace("tags", OTHER)) {
      replacement.commitWithoutBatchId();
    }
    return catalog.loadTable("tags");
  }

  private boolean hasObject(DataFile file) {
    return table.getObjectStore().headObject(file.getPath()).join().isPresent();
  }

  private static List<String> listPaths(List<DataFile> files) {
    return files.stream().map(DataFile::getPath).sorted().toList();
  }
}
