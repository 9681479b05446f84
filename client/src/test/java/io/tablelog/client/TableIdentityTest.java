package io.tablelog.client;

import static io.tablelog.client.TestFiles.appendFiles;
import static io.tablelog.client.TestFiles.createFiles;
import static io.tablelog.client.TestFiles.hasTag;
import static io.tablelog.client.TestFiles.listFiles;
import static io.tablelog.client.TestFiles.storeFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.storage.MemoryObjectStore;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Offers a table the state of its twin: same name, versions and lease ids, other warehouse. */
class TableIdentityTest extends DirectModeFixture {
  private static final BatchId BATCH = BatchId.of("writer", 1);

  private final Catalog otherCatalog =
      Catalog.builder().setObjectStore(new MemoryObjectStore(InstantSource.system())).build();
  private final Table twin = otherCatalog.createTable("tags", TestFiles.DEFINITION);

  @AfterEach
  void closeOtherCatalog() {
    otherCatalog.close();
  }

  @Test
  void resumesReaderAcrossTwoUndrops() {
    String id = table.getId();
    long position = TestFiles.appendBatch(table, BatchId.of("writer", 0)).version();
    long head = 0;
    TestFiles.appendBatch(table, BATCH);
    for (int batchNumber = 2; batchNumber <= 3; batchNumber++) {
      head = TestFiles.appendBatch(dropAndUndrop(), BatchId.of("writer", batchNumber)).version();
    }
    Table reader = catalog.loadTable("tags").resumeReader(id, position);
    assertThat(reader.readChanges(position, head, Predicates.alwaysTrue()))
        .extracting(change -> change.entry().batch().batchNumber())
        .containsExactly(1L, 2L, 3L);
    assertThat(reader.readHistory(position, head)).hasSize(3);
    assertThat(reader.getSnapshotAt(position).scanFiles(Predicates.alwaysTrue())).hasSize(1);
    assertThatThrownBy(() -> reader.resumeReader(id, position + 2))
        .isInstanceOf(ResumeRefusedException.class);
    assertThatThrownBy(() -> reader.resumeReader(twin.getId(), position))
        .isInstanceOf(ResumeRefusedException.class);
  }

  @Test
  void resumesSinkOnlyWithItsBatchAndFiles() {
    String id = table.getId();
    TestFiles.appendBatch(table, BATCH);
    List<DataFile> files = List.of(TestFiles.createFile("data/1/1/pending.parquet", "a"));
    TableIdentity identity = dropAndUndrop().getIdentity();
    assertThat(identity.getOriginalId()).isEqualTo(id).isNotEqualTo(identity.getId());
    assertThatThrownBy(() -> identity.checkSinkState(id, Optional.of(BATCH), files))
        .hasMessageContaining("pending.parquet");
    TestFiles.storeFiles(table, files);
    identity.checkSinkState(id, Optional.of(BATCH), files);
    assertThatThrownBy(
            () -> identity.checkSinkState(id, Optional.of(BatchId.of("writer", 2)), files))
        .hasMessageContaining("batchNumber=2");
    catalog.dropTable("tags");
    assertThat(catalog.createTable("tags", TestFiles.DEFINITION).getIdentity().hasId(id)).isFalse();
  }

  private Table dropAndUndrop() {
    catalog.dropTable("tags");
    catalog.undropTable("tags");
    return catalog.loadTable("tags");
  }

  @Test
  void givesEachIncarnationOfEachTableItsOwnId() {
    String id = table.getId();

    assertThat(catalog.loadTable("tags").getId()).isEqualTo(id);
    assertThat(twin.getId()).isNotEqualTo(id);
    catalog.dropTable("tags");
    assertThat(catalog.createTable("tags", TestFiles.DEFINITION).getId()).isNotEqualTo(id);
  }

  @Test
  void refusesAPathThatWasAllocatedForAnotherTable() {
    try (Append own = table.beginAppend();
        Append other = twin.beginAppend()) {
      List<DataFile> files = createFiles(other.getFileAllocator(), "a", 1);
      storeFiles(twin, files);
      own.addFiles(files);

      assertThatThrownBy(() -> own.commitBatch(BATCH))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("another table");
      assertThatThrownBy(() -> table.commitFiles(files, BATCH))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining(files.get(0).getPath());
    }
    assertThat(listFiles(table)).isEmpty();
  }

  @Test
  void answersARetryWhoseFilesCleanupHasDeleted() {
    try (DurableLease lease = table.openLease(Duration.ofDays(1))) {
      List<DataFile> files = createFiles(lease.createFileAllocator(), "a", 1);
      storeFiles(table, files);
      table.commitFiles(files, BATCH);
      table.releaseLease(lease.getId());
      table.getObjectStore().deleteObjects(List.of(files.get(0).getPath())).join();

      assertThat(table.commitFiles(files, BATCH)).isEqualTo(new Committed(2, true));
      assertThatThrownBy(() -> table.commitFiles(files, BatchId.of("writer", 2)))
          .isInstanceOf(LeaseClosedException.class);
    }
  }

  @Test
  void refusesASnapshotOfAnotherWarehouse() {
    assertThatThrownBy(() -> table.beginTransaction(twin.getSnapshot()))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(twin.getLocation());
    try (TableCreation replacement = catalog.beginReplace("tags", TestFiles.DEFINITION)) {
      assertThatThrownBy(() -> replacement.recordRead(twin.getSnapshot(), hasTag("a")))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void doesNotCleanALaterTableThroughAnOldHandle() {
    catalog.dropTable("tags");
    catalog.createTable("tags", TestFiles.DEFINITION);

    assertThatThrownBy(() -> table.runCleanup(CleanupOptions.DEFAULT))
        .isInstanceOf(TableNotFoundException.class);
  }

  @Test
  void refusesToRestoreAVersionWithADroppedColumn() {
    appendFiles(table, "a", 1);
    table.alterTable(SchemaChange.renameColumn("id", "key"));
    assertThat(table.restoreVersion(2).version()).isEqualTo(4);
    table.alterTable(
        SchemaChange.dropColumn("key"), SchemaChange.addColumn("id", PrimitiveType.BIGINT));

    assertThatThrownBy(() -> table.restoreVersion(2))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("column 'id' has been dropped");
  }

  @Test
  void refusesARestoreWhoseDefinitionChangesBeforeItsCommit() {
    try (Transaction restore = table.beginTransaction()) {
      restore.getAsync().setRestoredVersion(1);
      table.alterTable(SchemaChange.dropColumn("id"));

      assertThatThrownBy(restore::commitWithoutBatchId).isInstanceOf(CommitConflictException.class);
    }
  }
}
