package io.tablelog.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tablelog.client.BatchId;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.TableCreation;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.client.internal.migration.MigrationStep;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.feed.ChangedRow;
import io.tablelog.jobs.feed.ChangedRows;
import io.tablelog.migration.TestSource.ModelFile;
import io.tablelog.migration.source.SourceStorage;
import io.tablelog.parquet.store.FileStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class CatchUpTest extends MigrationTestBase {
  @ParameterizedTest
  @CsvSource({"delta, 1", "iceberg2, 3", "iceberg3, 5"})
  void followsRandomHistory(String format, long seed) throws IOException {
    Random random = new Random(seed + Long.getLong("seed.offset", 0));
    TestSource source = createSource(format);
    List<Runnable> rollbacks = new ArrayList<>();
    Multiset<List<Object>> feedRows = HashMultiset.create();
    for (int step = 0; step < 90; step++) {
      ModelFile file =
          source.files.isEmpty()
              ? source.appendFile(0)
              : source.files.get(random.nextInt(source.files.size()));
      switch (random.nextInt(14)) {
        case 0, 1, 2 -> source.appendFile(random.nextInt(3));
        case 3, 4, 5 -> source.deleteRow(file, random.nextInt(file.rowCount()));
        case 6 ->
            source.replaceFiles(
                random.nextBoolean() ? List.of() : List.of(source.writeFile(file.part(), 3)),
                List.of(file));
        case 7 -> rollbacks.add(source.prepareRollback());
        case 8 -> rollbacks.stream().skip(random.nextInt(2)).findFirst().ifPresent(Runnable::run);
        case 9 -> {
          if (random.nextBoolean()) {
            source.changeDefinition();
          } else {
            source.expireHistory();
            rollbacks.clear();
          }
        }
        default -> {
          long previousVersion =
              MigrationStep.findHead(catalog, NAME).map(Snapshot::getVersion).orElse(0L);
          assertThat(migrateSource(source).version())
              .as("a creation or an alteration, and one commit")
              .isLessThanOrEqualTo(previousVersion + 2);
          applyChangeFeed(previousVersion, feedRows);
          source.assertSameRows(feedRows);
          if (random.nextInt(4) == 0) {
            loadTable().runCleanup(ERASURE);
          }
          source.assertSameRows(loadTable());
        }
      }
    }
    adoptSource(source);
    loadTable().runCleanup(ERASURE.withFullSweep(true));
    source.assertSameRows(loadTable());
    assertThat(loadTable().verifyTable().problems()).isEmpty();
    String idColumn = loadTable().getDefinition().getSchema().getField(1).name();
    for (ModelFile file : source.files) {
      assertThat(
              loadTable()
                  .getSnapshot()
                  .scanFiles(
                      Predicates.and(
                          Predicates.equal(idColumn, file.firstId()),
                          Predicates.equal("part", file.part()))))
          .map(DataFile::getPhysicalPath)
          .containsExactly(file.path().toString());
    }
  }

  private void applyChangeFeed(long afterVersion, Multiset<List<Object>> rows) {
    Table table = loadTable();
    try (FileStores stores = new FileStores(Map.of())) {
      for (ChangedRow row :
          new ChangedRows(
              table,
              stores,
              afterVersion,
              table.getSnapshot().getVersion(),
              /* hasPreimages= */ true)) {
        List<Object> values = row.values().values().stream().limit(2).toList();
        assertThat(row.type().isAddition() ? rows.add(values) : rows.remove(values)).isTrue();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"delta", "iceberg3"})
  void commitsOnlyTheDifference(String format) throws IOException {
    TestSource source = createSource(format);
    assertThat(migrateSource(source).addedFileCount()).isZero();
    source.deleteRow(source.appendFile(1), 2);
    migrateSource(source);
    assertThat(migrateSource(source).duplicate()).isTrue();
    source.appendFile(1);
    source.expireHistory();
    assertThat(migrateSource(source))
        .extracting(MigrationResult::addedFileCount, MigrationResult::removedFileCount)
        .containsExactly(1L, 0L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"delta", "iceberg3"})
  void resumesFirstRunAndHidesItsSteps(String format) throws IOException {
    TestSource source = createSource(format);
    IntStream.range(0, 4).forEach(part -> source.deleteRow(source.appendFile(part), part));
    MigrationOptions options =
        interceptPhase(source, "Committing files", MigrationTestBase::abortRun);
    options.stepByteCount = 1;
    assertThatThrownBy(() -> migrateSource(source, options))
        .isInstanceOf(CancellationException.class);
    assertThatThrownBy(this::loadTable)
        .isInstanceOf(TableNotFoundException.class)
        .hasMessageContaining("run migrate again");
    source.appendFile(9);
    assertThat(migrateSource(source, options).addedFileCount()).isEqualTo(4);
    source.assertSameRows(loadTable());
    assertThatThrownBy(() -> loadTable().getSnapshotAt(3))
        .isInstanceOf(VersionUnavailableException.class);
  }

  @Test
  void dropsInterruptedTable() throws IOException {
    TestSource source = createSource("delta");
    List<Path> paths = List.of(source.appendFile(1).path(), source.appendFile(2).path());
    MigrationOptions options =
        interceptPhase(source, "Committing files", MigrationTestBase::abortRun);
    options.stepByteCount = 1;
    assertThatThrownBy(() -> migrateSource(source, options))
        .isInstanceOf(CancellationException.class);
    catalog.dropTable(NAME);
    catalog.cleanupTable(NAME, ERASURE);
    assertThat(paths).allMatch(Files::exists);
    migrateSource(source);
    source.assertSameRows(loadTable());
  }

  @Test
  void refusesOtherChangesBeforeAdoption() throws IOException {
    TestSource source = createSource("delta");
    source.appendFile(1);
    long version = migrateSource(source).version();
    source.appendFile(2);
    migrateSource(source);
    List<Runnable> changes =
        List.of(
            () -> commitEmptyBatch(BatchId.of("writer", 1)),
            () -> deletePartition(1),
            () -> loadTable().restoreVersion(version),
            () -> loadTable().alterTable(SchemaChange.setProperty("key", "value")),
            () -> {
              try (TableCreation replacement =
                  catalog.beginReplace(NAME, TableDefinition.parseText("id int"))) {
                replacement.commitWithoutBatchId();
              }
            });
    changes.forEach(
        change ->
            assertThatThrownBy(change::run).hasMessageContaining("only migrate can change it"));
    source.assertSameRows(loadTable());
  }

  @Test
  void refusesStepOfPausedRun() throws IOException {
    TestSource source = createSource("delta");
    migrateSource(source);
    source.appendFile(1);
    try (FileStores stores = new FileStores(Map.of())) {
      CatchUp paused =
          new CatchUp(
              catalog,
              NAME,
              loadTable().getSnapshot(),
              source.getLocation(),
              new SourceStorage(stores),
              source.createOptions());
      assertThatThrownBy(() -> paused.commitChanges(false, () -> migrateSource(source)))
          .isInstanceOf(CommitConflictException.class);
    }
    source.assertSameRows(loadTable());
  }

  @Test
  void refusesOtherSourceAndOtherTable() throws IOException {
    migrateSource(createSource("delta"));
    TestSource other = createSource("delta");
    assertThatThrownBy(() -> migrateSource(other)).hasMessageContaining("follows root=");
    catalog.createTable("plain", TableDefinition.parseText("id bigint"));
    assertThatThrownBy(
            () ->
                Migration.migrateTable(
                    catalog, "plain", other.getLocation(), other.createOptions()))
        .hasMessageContaining("migrate did not create it");
  }

  @Test
  void keepsAStoredPropertyThatWouldNowBeRefused() throws IOException {
    TestSource source = createSource("delta");
    migrateSource(source);
    Snapshot head = loadTable().getSnapshot();
    TableDefinition stored =
        head.getDefinition().withStoredProperties(Map.of("erasure_deadline", "14d"));
    try (MigrationStep step = MigrationStep.beginStep(catalog, head, stored)) {
      var unused =
          step.commitFiles(
              MigrationStep.findSource(head).orElseThrow().toBuilder()
                  .clearIncarnation()
                  .clearVersion()
                  .build(),
              List.of(),
              List.of());
    }
    source.appendFile(1);

    assertThatThrownBy(
            () ->
                migrateSource(
                    source,
                    source.createOptions().setTableProperties(Map.of("erasure_deadline", "7d"))))
        .hasMessageContaining("erasure-deadline");
    migrateSource(
        source, source.createOptions().setTableProperties(Map.of("erasure_deadline", "14d")));
    adoptSource(source);

    source.assertSameRows(loadTable());
    assertThat(loadTable().getSnapshot().getDefinition().getProperties())
        .containsEntry("erasure_deadline", "14d");
  }
}
