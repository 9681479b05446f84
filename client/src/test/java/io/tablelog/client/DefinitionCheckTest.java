package io.tablelog.client;

import static io.tablelog.client.TestFiles.DEFINITION;
import static io.tablelog.client.TestFiles.addFiles;
import static io.tablelog.client.TestFiles.appendBatch;
import static io.tablelog.client.TestFiles.appendFiles;
import static io.tablelog.client.TestFiles.hasTag;
import static io.tablelog.client.TestFiles.listFiles;
import static io.tablelog.core.schema.PrimitiveType.BIGINT;
import static io.tablelog.core.schema.PrimitiveType.DOUBLE;
import static io.tablelog.core.schema.PrimitiveType.FLOAT;
import static io.tablelog.core.schema.SchemaChange.addColumn;
import static io.tablelog.core.schema.SchemaChange.dropColumn;
import static io.tablelog.core.schema.SchemaChange.makeNullable;
import static io.tablelog.core.schema.SchemaChange.renameColumn;
import static io.tablelog.core.schema.SchemaChange.setProperty;
import static io.tablelog.core.schema.SchemaChange.widenColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class DefinitionCheckTest extends InterceptedFixture {
  private static final BatchId BATCH = BatchId.of("writer", 1);
  private static final SchemaChange[] REPLACEMENT = {dropColumn("id"), addColumn("id", BIGINT)};

  private final Table other = catalog.loadTable("tags");

  @Test
  void refusesAnAppendWhoseColumnIsReplacedWhileItsRequestIsInFlight() {
    AsyncTable handle = intercepted.loadTable("tags").join();
    try (Append append = handle.beginAppend().join()) {
      addFiles(append, "a", 1);
      commitHandler =
          request ->
              other
                  .getAsync()
                  .alterTable(List.of(REPLACEMENT))
                  .thenCompose(unused -> pool.submitCommit(request));

      assertThatThrownBy(() -> append.commitBatch(BATCH))
          .isInstanceOf(CommitConflictException.class)
          .hasMessageContaining("Field 'id' was replaced");
    }
    assertThat(listFiles(table)).isEmpty();
    assertThat(handle.getDefinition()).isEqualTo(other.getDefinition());
  }

  @Test
  void commitsAnAppendAfterChangesThatReuseNoName() {
    for (SchemaChange change :
        List.of(
            addColumn("x", BIGINT),
            setProperty("a", "b"),
            renameColumn("id", "y"),
            dropColumn("x"))) {
      long version = other.alterTable(change).version();

      assertThat(appendBatch(table, BatchId.of("writer", version)))
          .isEqualTo(new Committed(version + 1, false));
      assertThat(table.getDefinition()).isEqualTo(other.getDefinition());
    }
  }

  @Test
  void answersARerunAsADuplicateWhateverTheDefinition() {
    DefinitionCheck check = DefinitionCheck.rejectReplacedFields(DEFINITION.getSchema());
    try (DurableLease lease = table.openLease(Duration.ofHours(1))) {
      List<DataFile> files = TestFiles.createFiles(lease.createFileAllocator(), "a", 1);
      TestFiles.storeFiles(table, files);
      table.commitFiles(files, BATCH, check);
      table.alterTable(REPLACEMENT);

      assertThat(table.commitFiles(files, BATCH, check)).isEqualTo(new Committed(2, true));
      assertThat(other.commitFiles(files, BATCH, check)).isEqualTo(new Committed(2, true));
      assertThatThrownBy(() -> table.commitFiles(List.of(), BatchId.of("writer", 2), check))
          .isInstanceOf(CommitConflictException.class);
    }
  }

  @Test
  void refusesATransactionWithFilesButNoCompactionAfterAReplacement() {
    appendFiles(table, "a", 1);
    try (Transaction write = table.beginTransaction();
        Transaction compaction = table.beginTransaction()) {
      addFiles(write, "b", 1);
      compaction.removeFiles(compaction.scanFilesForCompaction(hasTag("a")));
      addFiles(compaction, "a", 1);
      other.alterTable(REPLACEMENT);

      assertThatThrownBy(write::checkConflicts).isInstanceOf(CommitConflictException.class);
      assertThatThrownBy(write::commitWithoutBatchId).isInstanceOf(CommitConflictException.class);
      assertThat(compaction.commitWithoutBatchId().version()).isEqualTo(4);
      write.advanceReadVersion();
      assertThatThrownBy(write::commitWithoutBatchId).isInstanceOf(CommitConflictException.class);
    }
  }

  @Test
  void checksTheSchemaBeforeAnAdvanceOnlyIfFilesMayHaveBeenWrittenWithIt() {
    try (Transaction started = table.beginTransaction();
        Transaction unstarted = table.beginTransaction()) {
      List<DataFile> files = TestFiles.createFiles(started.getFileAllocator(), "a", 1);
      other.alterTable(REPLACEMENT);
      started.advanceReadVersion();
      unstarted.advanceReadVersion();
      started.addFiles(files);
      addFiles(unstarted, "a", 1);

      assertThatThrownBy(started::commitWithoutBatchId).isInstanceOf(CommitConflictException.class);
      assertThat(unstarted.commitWithoutBatchId().version()).isEqualTo(3);
    }
  }

  @Test
  void checksTheDefinitionOfAReplacedTable() {
    try (TableCreation strict = catalog.beginReplace("tags", DEFINITION);
        TableCreation tolerant = catalog.beginReplace("tags", TableDefinition.parseText("x int"))) {
      strict.setDefinitionCheck(DefinitionCheck.requireDefinition(DEFINITION));
      tolerant.setDefinitionCheck(DefinitionCheck.requireSchema(DEFINITION.getSchema()));
      other.alterTable(setProperty("retention", "20d"));

      assertThatThrownBy(strict::commitWithoutBatchId).isInstanceOf(CommitConflictException.class);
      assertThat(tolerant.commitWithoutBatchId().version()).isEqualTo(5);
    }
  }

  @Test
  void refusesAReplacementThatReadAReplacedColumn() {
    try (TableCreation replacement = catalog.beginReplace("tags", DEFINITION)) {
      replacement.recordRead(table.getSnapshot(), hasTag("a"));
      addFiles(replacement, "a", 1);
      other.alterTable(REPLACEMENT);

      assertThatThrownBy(replacement::commitWithoutBatchId)
          .isInstanceOf(CommitConflictException.class)
          .hasMessageContaining("'id'");
    }
  }

  @Test
  void reportsTheReusedBatchOfAReplacementBeforeItsConflict() {
    BatchId batch = BatchId.of("job", 7);
    try (Append append = table.beginAppend()) {
      append.commitBatch(batch);
    }
    try (TableCreation replacement = catalog.beginReplace("tags", DEFINITION)) {
      replacement.recordRead(table.getSnapshot(), hasTag("a"));
      addFiles(replacement, "a", 1);
      other.alterTable(REPLACEMENT);

      assertThatThrownBy(() -> replacement.commitBatch(batch))
          .isInstanceOf(BatchReusedException.class);
    }
  }

  @Test
  void refusesFilesOfAnUndeclaredSchemaOnceANameIsReused() {
    List<DataFile> files =
        TestFiles.createFiles(table.openLease(Duration.ofHours(1)).createFileAllocator(), "a", 1);
    files.forEach(file -> table.getObjectStore().putObject(file.getPath(), new byte[1]).join());
    other.alterTable(REPLACEMENT);
    Table committer = catalog.loadTable("tags");

    assertThatThrownBy(() -> committer.commitFiles(files, BATCH))
        .isInstanceOf(CommitConflictException.class)
        .hasMessageContainingAll("'id'", "rejectReplacedFields");
    assertThatThrownBy(
            () ->
                committer.importFiles(
                    "/imports", List.of(TestFiles.createFile("/imports/a.parquet", "a"))))
        .isInstanceOf(CommitConflictException.class);
    DefinitionCheck check =
        DefinitionCheck.rejectReplacedFields(committer.getSnapshot().getDefinition().getSchema());
    assertThat(committer.commitFiles(files, BATCH, check).duplicate()).isFalse();
    assertThat(committer.commitFiles(files, BATCH).duplicate()).isTrue();
  }

  @Test
  void findsAReplacedMemberOfARenamedColumnAndExchangedNames() {
    TableDefinition written =
        TableDefinition.parseText("a int, b int, s list<struct<x int, y int>>");
    DefinitionCheck check = DefinitionCheck.rejectReplacedFields(written.getSchema());

    assertThat(
            check.findConflict(
                written.applyChanges(
                    renameColumn("s", "t"),
                    dropColumn("t.element.x"),
                    addColumn("t.element.X", BIGINT))))
        .get()
        .asString()
        .contains("'s.element.x'");
    assertThat(
            check.findConflict(
                written.applyChanges(
                    renameColumn("a", "c"), renameColumn("b", "a"), renameColumn("c", "b"))))
        .get()
        .asString()
        .contains("'a'");
    assertThat(check.findConflict(written.applyChanges(addColumn("s.element.a", BIGINT))))
        .isEmpty();
  }

  @Test
  void givesAppendsTheDefinitionThatATransactionOfTheHandleHasSet() {
    try (Transaction original = table.beginTransaction();
        Transaction rerun = other.beginTransaction()) {
      for (Transaction transaction : List.of(original, rerun)) {
        transaction.setSchemaChanges(REPLACEMENT);
        transaction.commitBatch(BATCH);
      }
    }
    for (Table handle : List.of(table, other)) {
      try (Append append = handle.beginAppend()) {
        assertThat(append.getDefinition()).isEqualTo(DEFINITION.applyChanges(REPLACEMENT));
      }
    }
  }

  @Test
  void reportsTheConflictOfASchemaChangeEarly() {
    try (Transaction transaction = table.beginTransaction()) {
      transaction.setSchemaChanges(addColumn("x", BIGINT));
      transaction.checkConflicts();
      other.alterTable(addColumn("y", BIGINT));

      assertThatThrownBy(transaction::checkConflicts).isInstanceOf(CommitConflictException.class);
    }
  }

  @Test
  void refusesARedundantSchemaChangeOnlyIfAnotherCommitUndoesIt() {
    SchemaChange change = setProperty("retention", "30d");
    table.alterTable(change);
    try (Transaction first = table.beginTransaction();
        Transaction second = table.beginTransaction()) {
      first.setSchemaChanges(change);
      second.setSchemaChanges(change);
      other.alterTable(addColumn("x", BIGINT));
      assertThat(first.commitWithoutBatchId().version()).isEqualTo(4);
      other.alterTable(setProperty("retention", "1h"));

      assertThatThrownBy(second::commitWithoutBatchId).isInstanceOf(CommitConflictException.class);
    }
  }

  @Test
  void givesNoFileItsFirstVectorWhileVectorsAreOff() {
    appendFiles(table, "a", 2);
    try (Transaction delete = table.beginTransaction()) {
      List<DataFile> files = delete.scanFiles(hasTag("a"));
      DeletionVector vector =
          new DeletionVector(delete.getFileAllocator().allocateVectorPath(), 4, 40, 1, 1000);
      delete.replaceVector(files.get(0), vector);
      other.alterTable(setProperty("deletion-vectors", "false"));
      delete.advanceReadVersion();

      assertThatThrownBy(() -> delete.replaceVector(files.get(1), vector))
          .isInstanceOf(IllegalStateException.class);
      assertThatThrownBy(delete::commitWithoutBatchId).isInstanceOf(CommitConflictException.class);
      delete.setSchemaChanges(setProperty("deletion-vectors", "true"));
      assertThat(delete.commitWithoutBatchId().version()).isEqualTo(5);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appendsNoVectorWhileVectorsAreOff(boolean hasCustomCheck) {
    try (Append append = table.beginAppend()) {
      if (hasCustomCheck) {
        append.setDefinitionCheck(DefinitionCheck.NONE);
      }
      append.addFile(createFileWithVector(append.getFileAllocator()));
      other.alterTable(setProperty("deletion-vectors", "false"));

      assertThatThrownBy(append::commitWithoutBatchId)
          .isInstanceOf(CommitConflictException.class)
          .hasMessageContaining("deletion vectors");
      other.alterTable(setProperty("deletion-vectors", "true"));
      assertThat(append.commitWithoutBatchId().version()).isEqualTo(4);
    }
  }

  @Test
  void commitsNoStoredFileWithAVectorWhileVectorsAreOff() {
    try (DurableLease lease = table.openLease(Duration.ofHours(1))) {
      List<DataFile> files = List.of(createFileWithVector(lease.createFileAllocator()));
      for (String path : files.get(0).listObjectPaths()) {
        table.getObjectStore().putObject(path, new byte[100]).join();
      }
      other.alterTable(setProperty("deletion-vectors", "false"));

      assertThatThrownBy(() -> table.commitFiles(files, BATCH))
          .isInstanceOf(CommitConflictException.class)
          .hasMessageContaining("deletion vectors");
      other.alterTable(setProperty("deletion-vectors", "true"));
      assertThat(table.commitFiles(files, BATCH)).isEqualTo(new Committed(4, false));
      table.alterTable(setProperty("deletion-vectors", "false"));
      assertThat(table.commitFiles(files, BATCH)).isEqualTo(new Committed(4, true));
    }
  }

  @Test
  void createsNoTableWithAVectorWhileVectorsAreOff() {
    try (TableCreation creation =
        catalog.beginCreateOrReplace(
            "tags", TestFiles.DEFINITION.applyChanges(setProperty("deletion-vectors", "false")))) {
      DataFile file = createFileWithVector(creation.getFileAllocator());

      assertThatThrownBy(() -> creation.addFile(file))
          .hasMessageContaining("deletion-vectors=false");
    }
  }

  private static DataFile createFileWithVector(FileAllocator allocator) {
    return TestFiles.createFile(allocator.allocatePath(), "a")
        .withDeletionVector(new DeletionVector(allocator.allocateVectorPath(), 4, 40, 1, 1000));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesFilesWhoseNewFieldIdAnotherAlterHasTaken(boolean repeatsChanges) {
    try (Transaction write = table.beginTransaction()) {
      write.setSchemaChanges(addColumn("x", BIGINT));
      addFiles(write, "a", 1);
      other.alterTable(addColumn("y", BIGINT));
      write.advanceReadVersion();
      write.setSchemaChanges(repeatsChanges ? addColumn("x", BIGINT) : setProperty("a", "b"));

      assertThatThrownBy(write::commitWithoutBatchId)
          .isInstanceOf(CommitConflictException.class)
          .hasMessageContaining("'x'");
    }
    assertThat(listFiles(table)).isEmpty();
  }

  static List<SchemaChange> listRelaxingChanges() {
    return List.of(
        widenColumn("x", BIGINT),
        widenColumn("y", new DecimalType(12, 2)),
        makeNullable("x"),
        dropColumn("x"));
  }

  @ParameterizedTest
  @MethodSource("listRelaxingChanges")
  void refusesFilesWhoseSchemaChangeWasWithdrawn(SchemaChange change) {
    Table strict =
        catalog.createTable(
            "strict",
            TableDefinition.parseText("x int not null, tag string, y decimal(4,2)", "tag"));
    try (Transaction write = strict.beginTransaction()) {
      write.setSchemaChanges(change);
      addFiles(write, "a", 1);
      write.setSchemaChanges();

      assertThatThrownBy(write::commitWithoutBatchId).isInstanceOf(CommitConflictException.class);
      write.setSchemaChanges(change);
      assertThat(write.commitWithoutBatchId().version()).isEqualTo(3);
    }
  }

  @Test
  void commitsFilesWhoseNewFieldKeepsItsId() {
    try (Transaction write = table.beginTransaction()) {
      write.setSchemaChanges(addColumn("unused", BIGINT));
      write.setSchemaChanges(addColumn("x", BIGINT));
      addFiles(write, "a", 1);
      other.alterTable(setProperty("a", "b"));
      write.advanceReadVersion();
      write.setSchemaChanges(addColumn("x", BIGINT), addColumn("y", BIGINT));
      write.commitWithoutBatchId();
    }
    assertThat(listFiles(table)).hasSize(1);
  }

  @Test
  void refusesAReadOfAFloatColumnThatWasWidenedUntilItAdvances() {
    table.alterTable(addColumn("x", FLOAT));
    try (Transaction write = table.beginTransaction();
        Transaction unrelated = table.beginTransaction()) {
      write.recordRead(Predicates.equal("x", new BigDecimal("0.1")));
      unrelated.recordRead(hasTag("b"));
      other.alterTable(widenColumn("x", DOUBLE));

      assertThatThrownBy(write::commitWithoutBatchId)
          .isInstanceOf(CommitConflictException.class)
          .hasMessageContaining("'x'");
      assertThat(write.advanceReadVersion()).hasSize(1);
      assertThat(write.commitWithoutBatchId().version()).isEqualTo(4);
      assertThat(unrelated.commitWithoutBatchId().version()).isEqualTo(5);
    }
  }

  @Test
  void refusesAReplacementThatReadAFloatColumnThatWasWidened() {
    table.alterTable(addColumn("x", FLOAT));
    try (TableCreation replacement = catalog.beginCreateOrReplace("tags", DEFINITION);
        TableCreation unrelated = catalog.beginCreateOrReplace("tags", DEFINITION)) {
      replacement.recordRead(table.getSnapshot(), Predicates.equal("x", new BigDecimal("0.1")));
      unrelated.recordRead(table.getSnapshot(), hasTag("b"));
      other.alterTable(widenColumn("x", DOUBLE));

      assertThatThrownBy(replacement::commitWithoutBatchId)
          .isInstanceOf(CommitConflictException.class)
          .hasMessageContaining("'x'");
      assertThat(unrelated.commitWithoutBatchId().duplicate()).isFalse();
    }
  }

  @Test
  void commitsAReplacementThatReadAnUnchangedFloatColumn() {
    table.alterTable(addColumn("x", FLOAT));
    try (TableCreation replacement = catalog.beginCreateOrReplace("tags", DEFINITION)) {
      replacement.recordRead(table.getSnapshot(), Predicates.equal("x", new BigDecimal("0.1")));

      assertThat(replacement.commitWithoutBatchId().duplicate()).isFalse();
    }
  }

  @Test
  void reportsEveryFileWhenItAdvancesPastTheWideningOfAFilteredFloat() {
    table.alterTable(addColumn("x", FLOAT));
    try (Transaction write = table.beginTransaction()) {
      write.recordRead(Predicates.equal("x", new BigDecimal("0.1")));
      other.alterTable(widenColumn("x", DOUBLE));
      try (Append append = other.beginAppend()) {
        Value bound = Value.ofDouble(0.1);
        append.addFile(
            TestFiles.createFile(append.getFileAllocator().allocatePath(), "a").toBuilder()
                .addStatistics(new ColumnStatistics(3, 0, 0, bound, bound))
                .build());
        append.commitWithoutBatchId();
      }

      assertThat(write.advanceReadVersion()).flatMap(Change::addedFiles).hasSize(1);
    }
  }

  @Test
  void refusesFilesThatLackARequiredMemberOfTheirNewStruct() {
    try (Transaction write = table.beginTransaction()) {
      write.setSchemaChanges(
          addColumn("x", Schema.parseText("x struct<a int>").getField("x").type()));
      addFiles(write, "a", 1);
      other.alterTable(
          addColumn("x", Schema.parseText("x struct<a int, b int not null>").getField("x").type()));
      write.advanceReadVersion();
      write.setSchemaChanges();

      assertThatThrownBy(write::commitWithoutBatchId)
          .isInstanceOf(CommitConflictException.class)
          .hasMessageContaining("'b'");
    }
  }
}
