package io.tablelog.client;

import static io.tablelog.client.TestFiles.addFiles;
import static io.tablelog.client.TestFiles.appendBatch;
import static io.tablelog.client.TestFiles.appendFiles;
import static io.tablelog.client.TestFiles.createFile;
import static io.tablelog.client.TestFiles.hasTag;
import static io.tablelog.client.TestFiles.listFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableCreationTest extends DirectModeFixture {
  private static final BatchId BATCH = BatchId.of("nightly", 1);
  private static final TableDefinition OTHER_DEFINITION = TableDefinition.parseText("name string");

  @Test
  void namesTheAcknowledgedVersionWhenACreationsBatchIsReused() {
    long version = replaceTable(BATCH.withSourceId("first")).version();

    assertThatThrownBy(() -> replaceTable(BATCH.withSourceId("second")))
        .isInstanceOfSatisfying(
            SourceIdMismatchException.class,
            mismatch -> assertThat(mismatch.getOriginalVersion()).isEqualTo(version));
  }

  @Test
  void createsTheTableOnlyWithItsFiles() {
    try (TableCreation creation = catalog.beginCreate("copy", TestFiles.DEFINITION)) {
      List<DataFile> files = addFiles(creation, "a", 30_000);
      assertThat(catalog.listTables()).containsExactly("tags");

      assertThat(creation.commitBatch(BATCH)).isEqualTo(new Committed(2, false));

      assertThat(Set.copyOf(listFiles(catalog.loadTable("copy")))).isEqualTo(Set.copyOf(files));
    }
    assertThat(catalog.findCreation("copy", BATCH, "create")).contains(new Committed(2, true));
    assertThat(catalog.loadTable("copy").getLeases()).isEmpty();
  }

  @Test
  void hasNoEmptyVersionBetweenItsCreateAndDataEntries() {
    long version = replaceTable(BATCH).version();
    Table replaced = catalog.loadTable("tags");

    assertThatThrownBy(() -> replaced.getSnapshotAt(version - 1))
        .isInstanceOf(VersionUnavailableException.class)
        .hasMessageContaining("read version " + version);
    assertThatThrownBy(() -> replaced.restoreVersion(version - 1))
        .isInstanceOf(VersionUnavailableException.class);
    assertThat(replaced.readChanges(0, version, Predicates.alwaysTrue())).hasSize(2);
  }

  @Test
  void keepsAHandleOfTheReplacedTableFromTheNewOne() {
    replaceTable(BATCH);
    Table replaced = catalog.loadTable("tags");
    try (DurableLease lease = replaced.openLease(Duration.ofHours(1))) {
      List<ThrowingCallable> calls =
          List.of(
              table::verifyTable,
              table::writeCheckpoint,
              () -> table.renewLease(lease.getId()),
              () -> table.releaseLease(lease.getId()));

      calls.forEach(call -> assertThatThrownBy(call).isInstanceOf(TableNotFoundException.class));
      assertThat(replaced.getLeases()).hasSize(1);
    }
  }

  @Test
  void refusesTheSecondOfTwoCreationsUnlessItIsARetry() {
    try (TableCreation first = catalog.beginCreate("copy", TestFiles.DEFINITION);
        TableCreation retry = catalog.beginCreate("copy", TestFiles.DEFINITION);
        TableCreation other = catalog.beginCreateOrReplace("copy", TestFiles.DEFINITION)) {
      first.commitBatch(BATCH);

      assertThat(retry.commitBatch(BATCH)).isEqualTo(new Committed(2, true));
      assertThatThrownBy(other::commitWithoutBatchId).isInstanceOf(TableExistsException.class);
    }
  }

  @Test
  void deletesTheFilesOfAnAbandonedCreation() {
    try (TableCreation creation = catalog.beginCreate("copy", TestFiles.DEFINITION)) {
      creation
          .getObjectStore()
          .putObject(creation.getFileAllocator().allocatePath(), new byte[1])
          .join();
    }

    assertThatThrownBy(() -> catalog.loadTable("copy")).isInstanceOf(TableNotFoundException.class);
    assertThat(
            catalog.cleanupTable("copy", CleanupOptions.DEFAULT.withFullSweep(true)).orphanCount())
        .isEqualTo(1);
    assertThat(catalog.createTable("copy", OTHER_DEFINITION).getSnapshot().getVersion())
        .isEqualTo(1);
  }

  @Test
  void keepsTheOldTableWhenAReplacementIsAbandoned() {
    List<DataFile> files;
    try (TableCreation replacement = catalog.beginReplace("tags", TestFiles.DEFINITION)) {
      addFiles(replacement, "a", 1);
      files = appendFiles(table, "b", 1);
    }

    assertThat(listFiles(table)).isEqualTo(files);
  }

  @Test
  void replacesTheDefinitionAndTheFiles() {
    appendFiles(table, "a", 2);
    try (TableCreation replacement = catalog.beginReplace("tags", OTHER_DEFINITION);
        Append late = table.beginAppend()) {
      DataFile file =
          DataFile.builder().setPath(replacement.getFileAllocator().allocatePath()).build();
      replacement.addFile(file);
      Committed committed = replacement.commitWithoutBatchId();

      Table replaced = catalog.loadTable("tags");
      assertThat(replaced.getSnapshot().getVersion()).isEqualTo(committed.version());
      assertThat(replaced.getDefinition()).isEqualTo(OTHER_DEFINITION);
      assertThat(listFiles(replaced)).containsExactly(file);
      assertThat(replaced.getLeases()).isEmpty();
      assertThatThrownBy(late::commitWithoutBatchId).isInstanceOf(TableDroppedException.class);
    }
  }

  @Test
  void treatsARerunAsADuplicateAcrossIncarnations() {
    Committed original = replaceTable(BATCH);
    replaceTable(BatchId.of("nightly", 2));
    appendFiles(catalog.loadTable("tags"), "stream", 1);

    assertThat(replaceTable(BATCH)).isEqualTo(new Committed(original.version(), true));
    assertThat(listFiles(catalog.loadTable("tags"))).hasSize(2);
    assertThatThrownBy(() -> catalog.findCreation("tags", BATCH, "import"))
        .isInstanceOf(BatchReusedException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEveryBatchUntilAPlainDrop(boolean writesCheckpoint) {
    BatchId laterBatch = BatchId.of("nightly", 3);
    long firstVersion = appendBatch(table, BATCH).version();
    replaceTable(BatchId.of("nightly", 2));
    Table middle = catalog.loadTable("tags");
    long laterVersion = appendBatch(middle, laterBatch).version();
    replaceTable(BatchId.of("other", 1));
    Table current = catalog.loadTable("tags");
    if (writesCheckpoint) {
      assertThat(current.writeCheckpoint()).isTrue();
    }

    assertThat(appendBatch(current, BATCH)).isEqualTo(new Committed(firstVersion, true));
    assertThat(current.findLastBatch("nightly"))
        .contains(new CommittedBatch(laterBatch, laterVersion));
    assertThatThrownBy(() -> replaceTable(laterBatch))
        .isInstanceOf(OperationMismatchException.class);
    assertThat(listFiles(current)).hasSize(1);

    try (Append retry = current.beginAppend()) {
      catalog.dropTable("tags");
      Table recreated = catalog.createTable("tags", TestFiles.DEFINITION);
      assertThat(retry.commitBatch(laterBatch)).isEqualTo(new Committed(laterVersion, true));
      assertThat(appendBatch(recreated, laterBatch).duplicate()).isFalse();
    }
  }

  @Test
  void answersAReplacementWithTheWriteThatHadItsBatch() {
    long version = appendBatch(table, BATCH).version();
    try (TableCreation rerun = catalog.beginReplace("tags", OTHER_DEFINITION)) {
      rerun.setOperation("append");
      assertThat(rerun.commitBatch(BATCH)).isEqualTo(new Committed(version, true));
    }
    assertThat(catalog.findCreation("tags", BATCH, "append"))
        .contains(new Committed(version, true));
  }

  @Test
  void refusesAReplacementWhoseReadHasChanged() {
    try (TableCreation replacement = catalog.beginReplace("tags", OTHER_DEFINITION)) {
      replacement.recordRead(table.getSnapshot(), hasTag("a"));
      List<DataFile> files = appendFiles(table, "a", 1);

      assertThatThrownBy(replacement::commitWithoutBatchId)
          .isInstanceOf(CommitConflictException.class);
      assertThat(listFiles(table)).isEqualTo(files);
    }
  }

  @Test
  void importsALocationThatTheReplacedTableHadImported() {
    List<DataFile> files = List.of(createFile("/legacy/a.parquet", "a"));
    table.importFiles("/legacy", files);
    try (TableCreation replacement = catalog.beginReplace("tags", TestFiles.DEFINITION)) {
      replacement.importFiles("/legacy", files);
      replacement.commitWithoutBatchId();
    }

    Table replaced = catalog.loadTable("tags");
    assertThat(listFiles(replaced)).isEqualTo(files);
    assertThatThrownBy(() -> replaced.importFiles("/legacy", files))
        .isInstanceOf(FilesAlreadyAddedException.class);
  }

  @Test
  void refusesAnOccupiedLocation() {
    store.putObject("legacy/data/1/15/part-0.parquet", new byte[1]).join();

    assertThatThrownBy(() -> catalog.createTable("legacy", OTHER_DEFINITION))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("legacy/data/1/15/part-0.parquet");
    assertThatThrownBy(() -> catalog.beginCreateOrReplace("legacy", OTHER_DEFINITION))
        .hasMessageContaining("not empty");
    assertThat(store.listObjects("legacy/", "").join().objects()).hasSize(1);
  }

  @Test
  void checksTheNameBeforeTheWork() {
    assertThatThrownBy(() -> catalog.beginCreate("tags", OTHER_DEFINITION))
        .isInstanceOf(TableExistsException.class);
    assertThatThrownBy(() -> catalog.beginReplace("copy", OTHER_DEFINITION))
        .isInstanceOf(TableNotFoundException.class);
  }

  @Test
  void commitsSchemaChangesWithTheFilesOrNotAtAll() {
    try (Transaction winner = table.beginTransaction();
        Transaction loser = table.beginTransaction()) {
      winner.setSchemaChanges(SchemaChange.addColumn("score", PrimitiveType.INT));
      loser.setSchemaChanges(SchemaChange.addColumn("name", PrimitiveType.STRING));
      List<DataFile> files = addFiles(winner, "a", 1);
      addFiles(loser, "a", 1);

      assertThat(winner.commitBatch(BATCH)).isEqualTo(new Committed(3, false));
      assertThatThrownBy(loser::commitWithoutBatchId).isInstanceOf(CommitConflictException.class);

      assertThat(table.getSnapshot().getDefinition())
          .isEqualTo(winner.getDefinition())
          .isNotEqualTo(TestFiles.DEFINITION);
      assertThat(listFiles(table)).isEqualTo(files);
    }
  }

  @Test
  void refusesAnOccupiedLocationAfterAnAbandonedCreation() {
    try (TableCreation abandoned = catalog.beginCreate("other", TestFiles.DEFINITION)) {
      store.putObject("other/" + abandoned.getFileAllocator().allocatePath(), new byte[1]).join();
    }
    String foreignKey = "other/tag=sport/part-0.parquet";
    store.putObject(foreignKey, new byte[1]).join();

    assertThatThrownBy(() -> catalog.createTable("other", TestFiles.DEFINITION))
        .hasMessageContainingAll("not empty", "part-0.parquet");

    store.deleteObjects(List.of(foreignKey)).join();
    assertThat(catalog.createTable("other", TestFiles.DEFINITION).getSnapshot().getVersion())
        .isEqualTo(1);
  }

  @CanIgnoreReturnValue
  private Committed replaceTable(BatchId batch) {
    try (TableCreation replacement = catalog.beginCreateOrReplace("tags", TestFiles.DEFINITION)) {
      addFiles(replacement, "a", 1);
      return replacement.commitBatch(batch);
    }
  }

  @Test
  @Timeout(30)
  void failsAtTheRequestTimeoutIfTheListingOfTheLocationHangs() {
    ObjectStore hanging =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.getName().equals("listObjects") && arguments[0].equals("slow/")
                    ? new CompletableFuture<>()
                    : method.invoke(store, arguments));

    try (Catalog other =
        Catalog.builder()
            .setObjectStore(hanging)
            .setRequestTimeout(Duration.ofSeconds(1))
            .build()) {
      assertThatThrownBy(() -> other.createTable("slow", TestFiles.DEFINITION))
          .isInstanceOf(TableUnavailableException.class);
    }
  }

  @Test
  void namesAReadableVersionAsTheOldest() {
    long version = replaceTable(BATCH).version();
    long oldestVersion = catalog.loadTable("tags").getSnapshot().getOldestRetainedVersion();

    assertThat(oldestVersion).isEqualTo(version);
  }
}
