package io.tablelog.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Backup;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Committed;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.TableCreation;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.DefaultStream;
import io.tablelog.migration.TestSource.ModelFile;
import io.tablelog.migration.source.SourceStorage;
import io.tablelog.migration.source.SourceTable;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.storage.MemoryObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdoptionTest extends MigrationTestBase {
  private static final String QUERY_ID = "0b5e6a52-7c1d-4a43-9d53-1f0e8a6c2b77";
  private static final String WRITER_ID = "spark-" + QUERY_ID;

  @ParameterizedTest
  @ValueSource(strings = {"delta", "iceberg3"})
  void keepsLateCommitAndFencesLaterOnes(String format) throws IOException {
    TestSource source = createSource(format);
    source.appendBatch(1, QUERY_ID, 6);
    migrateSource(source);
    MigrationResult result =
        Migration.adoptTable(
            catalog,
            NAME,
            interceptPhase(source, "Verifying", () -> source.appendBatch(1, QUERY_ID, 7)));
    assertThat(result.streamPositions()).containsEntry(WRITER_ID, 7L);
    source.assertSameRows(loadTable());
    assertThatThrownBy(() -> source.appendFile(1))
        .isInstanceOfAny(
            UncheckedIOException.class, NoSuchTableException.class, IllegalStateException.class);
    assertThat(adoptSource(source))
        .extracting(MigrationResult::duplicate, MigrationResult::version)
        .containsExactly(true, result.version());
    assertThatThrownBy(() -> migrateSource(source)).hasMessageContaining("has adopted its source");
  }

  @Test
  void fencesAfterRacingCommitsUnlessTheyChangeDefinition() throws IOException {
    TestSource source = createSource("delta");
    migrateSource(source);
    try (FileStores stores = new FileStores(Map.of())) {
      Supplier<SourceTable> openSource =
          () ->
              new CatchUp(
                      catalog,
                      NAME,
                      loadTable().getSnapshot(),
                      source.getLocation(),
                      new SourceStorage(stores),
                      source.createOptions())
                  .getSource();
      SourceTable outdated = openSource.get();
      source.changeDefinition();
      assertThat(outdated.tryFence()).isFalse();
      SourceTable current = openSource.get();
      source.appendBatch(1, QUERY_ID, 3);
      assertThat(current.tryFence()).isTrue();
    }
    assertThat(adoptSource(source).streamPositions()).containsEntry(QUERY_ID, 3L);
    source.assertSameRows(loadTable());
  }

  @Test
  void detectsOverwrittenFence() throws IOException {
    DeltaTestSource source = (DeltaTestSource) createSource("delta");
    migrateSource(source);
    MigrationOptions options =
        interceptPhase(
            source,
            "Committing the source",
            () -> {
              assertThat(source.getCommitPath(source.getVersion() + 1).toFile().delete()).isTrue();
              source.appendFile(1);
            });
    assertThatThrownBy(() -> Migration.adoptTable(catalog, NAME, options))
        .hasMessageContaining("replaced the fence");
    adoptSource(source);
    source.assertSameRows(loadTable());
  }

  @ParameterizedTest
  @ValueSource(strings = {"delta", "iceberg3"})
  void resumesAfterFence(String format) throws IOException {
    TestSource source = createSource(format);
    source.appendBatch(1, QUERY_ID, 2);
    migrateSource(source);
    MigrationOptions options =
        interceptPhase(source, "Committing the source", MigrationTestBase::abortRun);
    assertThatThrownBy(() -> Migration.adoptTable(catalog, NAME, options))
        .isInstanceOf(CancellationException.class);
    assertThat(adoptSource(source).streamPositions()).containsEntry(WRITER_ID, 2L);
    source.assertSameRows(loadTable());
  }

  @Test
  void takesBatchesOfSourceForDuplicates() throws IOException {
    TestSource source = createSource("delta");
    source.appendBatch(1, QUERY_ID, 7);
    source.expireHistory();
    migrateSource(source);
    Committed duplicate = new Committed(adoptSource(source).version(), true);
    loadTable().runCleanup(ERASURE);
    assertThat(commitEmptyBatch(BatchId.of(WRITER_ID, 7).withSourceId("offsets")))
        .isEqualTo(duplicate);
    assertThat(loadTable().findDuplicate(BatchId.of(QUERY_ID, 0), "merge")).contains(duplicate);
    assertThat(loadTable().findLastBatch(WRITER_ID).orElseThrow().batch().batchNumber())
        .isEqualTo(7);
    assertThat(DefaultStream.findRefusal(loadTable())).isPresent();
    assertThat(commitEmptyBatch(BatchId.of(WRITER_ID, 8)).duplicate()).isFalse();
    assertThat(commitEmptyBatch(BatchId.of("other", 7)).duplicate()).isFalse();

    try (TableCreation replacement =
        catalog.beginReplace(NAME, TableDefinition.parseText("id int"))) {
      replacement.commitWithoutBatchId();
    }
    assertThat(commitEmptyBatch(BatchId.of(WRITER_ID, 6))).isEqualTo(duplicate);
    catalog.dropTable(NAME);
    catalog.createTable(NAME, TableDefinition.parseText("id int"));
    assertThat(commitEmptyBatch(BatchId.of(WRITER_ID, 6)).duplicate()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"delta", "iceberg3"})
  void deletesRemovedFilesUnlessRestored(String format) throws IOException {
    TestSource source = createSource(format);
    Path removed = source.appendFile(1).path();
    Path restored = source.appendFile(2).path();
    long followedVersion = migrateSource(source).version();
    long adoptedVersion = adoptSource(source).version();
    deletePartition(2);
    assertThatThrownBy(() -> loadTable().restoreVersion(followedVersion))
        .hasMessageContaining("precedes the adoption");
    loadTable().restoreVersion(adoptedVersion);
    deletePartition(1);
    loadTable().runCleanup(CleanupOptions.DEFAULT);
    loadTable().runCleanup(ERASURE.withDryRun(true));
    assertThat(removed).exists();
    loadTable().runCleanup(ERASURE);
    assertThat(removed).doesNotExist();
    assertThat(restored).exists();
    assertThat(loadTable().verifyTable().problems()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"delta", "iceberg3"})
  void keepsFileThatRollbackAddedAgain(String format) throws IOException {
    TestSource source = createSource(format);
    source.appendFile(1);
    migrateSource(source);
    Runnable rollback = source.prepareRollback();
    source.replaceFiles(List.of(), source.files);
    migrateSource(source);
    rollback.run();
    adoptSource(source);
    loadTable().runCleanup(ERASURE);
    source.assertSameRows(loadTable());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsSharedFiles(boolean isOutsideRoot) throws IOException {
    IcebergTestSource source = (IcebergTestSource) createSource("iceberg2");
    ModelFile file = (isOutsideRoot ? createSource("delta") : source).writeFile(1, 2);
    source.replaceFiles(List.of(file), List.of());
    source.table.updateProperties().set("gc.enabled", "" + isOutsideRoot).commit();
    migrateSource(source);
    adoptSource(source);
    deletePartition(1);
    loadTable().runCleanup(ERASURE);
    assertThat(file.path()).exists();
  }

  @ParameterizedTest
  @ValueSource(strings = {"delta", "iceberg3"})
  void letsOneTableAdoptSource(String format) throws IOException {
    TestSource source = createSource(format);
    source.appendFile(1);
    migrateSource(source);
    Migration.migrateTable(catalog, "second", source.getLocation(), source.createOptions());
    MigrationOptions racing =
        interceptPhase(source, "Committing the source", () -> adoptSource(source));
    assertThatThrownBy(() -> Migration.adoptTable(catalog, "second", racing))
        .hasMessageContaining("_tablelog_owner")
        .hasMessageNotContaining("to write to it again");
    assertThat(catalog.loadTable("second").getSnapshot().findFollowedSource()).isPresent();
  }

  @Test
  void recognizesARerunAfterAnUndrop() throws IOException {
    TestSource source = createSource("delta");
    Path removed = source.appendFile(1).path();
    Path kept = source.appendFile(2).path();
    migrateSource(source);
    adoptSource(source);
    catalog.dropTable(NAME);
    catalog.undropTable(NAME);

    assertThat(adoptSource(source).duplicate()).isTrue();
    deletePartition(1);
    loadTable().runCleanup(ERASURE);
    assertThat(removed).doesNotExist();
    assertThat(kept).exists();
  }

  @ParameterizedTest
  @ValueSource(strings = {"delta", "iceberg3"})
  void restoresAdoptedFilesAfterAReplacement(String format) throws IOException {
    TestSource source = createSource(format);
    Path removed = source.appendFile(1).path();
    Path kept = source.appendFile(2).path();
    long followedVersion = migrateSource(source).version();
    long adoptedVersion = adoptSource(source).version();
    try (TableCreation replacement =
        catalog.beginReplace(NAME, TableDefinition.parseText("other string"))) {
      replacement.commitWithoutBatchId();
    }

    assertThatThrownBy(() -> loadTable().restoreVersion(followedVersion))
        .hasMessageContaining("precedes the adoption");
    loadTable().restoreVersion(adoptedVersion);

    loadTable().runCleanup(ERASURE);
    assertThat(removed).exists();
    try (Catalog target =
        Catalog.builder().setObjectStore(new MemoryObjectStore(InstantSource.system())).build()) {
      assertThatThrownBy(() -> Backup.openBackup(catalog, NAME, target).copyChanges())
          .hasMessageContaining("migrated or adopted");
    }
    deletePartition(1);
    loadTable().runCleanup(ERASURE);
    assertThat(removed).doesNotExist();
    assertThat(kept).exists();
    assertThat(loadTable().verifyTable().problems()).isEmpty();
  }

  @Test
  void refusesImportOfAdoptedFileAfterDrop() throws IOException {
    TestSource source = createSource("delta");
    source.appendFile(1);
    migrateSource(source);
    adoptSource(source);
    Snapshot adopted = loadTable().getSnapshot();
    List<DataFile> files = adopted.scanFiles(Predicates.alwaysTrue());
    deletePartition(1);
    catalog.dropTable(NAME);
    Table recreated = catalog.createTable(NAME, adopted.getDefinition());
    assertThatThrownBy(() -> recreated.importFiles(source.getLocation(), files))
        .hasMessageContaining("under the adopted root");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void deletesFilesOfDroppedTableUnlessUndropped(boolean replacesTable) throws IOException {
    IcebergTestSource source = (IcebergTestSource) createSource("iceberg2");
    Path owned = source.appendFile(1).path();
    ModelFile external = createSource("delta").writeFile(1, 2);
    source.replaceFiles(List.of(external), List.of());
    migrateSource(source);
    adoptSource(source);
    catalog.dropTable(NAME);
    catalog.cleanupTable(NAME, CleanupOptions.DEFAULT);
    catalog.undropTable(NAME);
    catalog.cleanupTable(NAME, ERASURE);
    assertThat(owned).exists();

    if (replacesTable) {
      try (TableCreation replacement =
          catalog.beginReplace(NAME, TableDefinition.parseText("id int"))) {
        replacement.commitWithoutBatchId();
      }
    } else {
      catalog.dropTable(NAME);
    }
    catalog.cleanupTable(NAME, ERASURE.withDryRun(true));
    assertThat(owned).exists();
    catalog.cleanupTable(NAME, ERASURE);
    assertThat(owned).doesNotExist();
    assertThat(external.path()).exists();
  }

  @Test
  void refusesMissingFileBeforeFence() throws IOException {
    TestSource source = createSource("delta");
    Path path = source.appendFile(1).path();
    migrateSource(source);
    Files.delete(path);
    assertThatThrownBy(() -> adoptSource(source)).hasMessageContaining(path + " does not exist");
    source.replaceFiles(List.of(), source.files);
    assertThat(adoptSource(source).duplicate()).isFalse();
  }

  @Test
  void needsForceAndLatestFileWithoutCatalog() throws IOException {
    IcebergTestSource source = (IcebergTestSource) createSource("iceberg2");
    source.appendFile(1);
    MigrationOptions options = new MigrationOptions();
    Migration.migrateTable(catalog, NAME, source.getMetadataLocation(), options);
    assertThatThrownBy(() -> Migration.adoptTable(catalog, NAME, options))
        .hasMessageContaining("--force");
    source.appendFile(1);
    assertThatThrownBy(() -> Migration.adoptTable(catalog, NAME, options.setForced(true)))
        .hasMessageContaining("is newer than");
    Migration.migrateTable(catalog, NAME, source.getMetadataLocation(), options);
    Migration.adoptTable(catalog, NAME, options);
    source.assertSameRows(loadTable());
  }
}
