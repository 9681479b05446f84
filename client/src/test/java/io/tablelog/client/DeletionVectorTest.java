package io.tablelog.client;

import static io.tablelog.client.TestFiles.hasTag;
import static io.tablelog.client.TestFiles.listFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.storage.ObjectInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeletionVectorTest extends DirectModeFixture {
  private static final int ROW_COUNT = 10;

  @Test
  void excludesDeletedRowsFromCountsAndKeepsTheLineage() {
    DataFile original = appendFiles(1).get(0);

    DataFile file = commitVector(original, 3, 0);

    assertThat(file.getRowCount()).isEqualTo(7);
    assertThat(file.getPhysicalRowCount()).isEqualTo(ROW_COUNT);
    assertThat(file.getAttributes().firstRowId()).hasValue(0);
    assertThat(file.getAttributes().addedVersion()).hasValue(2);
    assertThat(table.getSnapshot().getRowCount()).isEqualTo(7);
    assertThat(table.getSnapshot().getDeletedRowCount()).isEqualTo(3);
    Change change = Iterables.getOnlyElement(table.readChanges(2, 3, hasTag("a")));
    assertThat(change.removedFiles()).containsExactly(original);
    assertThat(change.addedFiles()).containsExactly(file);
  }

  @Test
  void letsAnUnawareProgramRemoveButNotLocateAFileWithAVector() {
    DataFile file = commitVector(appendFiles(1).get(0), 3, 0);

    assertThatThrownBy(file::getPath).hasMessageContaining("has a deletion vector");
    assertThatThrownBy(() -> table.getLocation(file)).hasMessageContaining("has a deletion vector");
    try (Transaction overwrite = table.beginTransaction()) {
      overwrite.removeFiles(overwrite.scanFiles(hasTag("a")));
      overwrite.commitWithoutBatchId();
    }
    assertThat(table.getSnapshot().getRowCount()).isZero();
    assertThat(table.getSnapshot().getDeletedRowCount()).isZero();
  }

  @Test
  void refusesAStaleASmallerOrAYoungerVector() {
    DataFile original = appendFiles(1).get(0);
    DataFile current = commitVector(original, 3, 1000);

    assertThatThrownBy(() -> commitVector(original, 4, 1000))
        .isInstanceOf(CommitConflictException.class);
    assertThatThrownBy(() -> commitVector(current, 2, 1000)).hasMessageContaining("must keep");
    assertThatThrownBy(() -> commitVector(current, 4, 1001)).hasMessageContaining("must keep");
    assertThatThrownBy(() -> commitVector(current, 11, 1000))
        .hasMessageContaining("above rowCount");
    assertThat(listFiles(table)).containsExactly(current);
  }

  @Test
  void refusesToDropAVectorOutsideARestore() {
    DataFile original = appendFiles(1).get(0);
    DataFile current = commitVector(original, 3, 0);

    try (Transaction transaction = table.beginTransaction()) {
      transaction.removeFiles(List.of(current));
      transaction.addFile(original);
      assertThatThrownBy(transaction::commitWithoutBatchId)
          .hasMessageContaining("only by a new deletion vector");
    }
    table.restoreVersion(2);
    assertThat(listFiles(table))
        .usingElementComparator(DataFile::compareTo)
        .containsExactly(original);
  }

  @Test
  void refusesACompactionThatCopiesDeletedRowsUntilItMasksThem() {
    commitVector(appendFiles(1).get(0), 3, 0);

    try (Transaction compaction = table.beginTransaction()) {
      compaction.removeFiles(compaction.scanFilesForCompaction(hasTag("a")));
      DataFile output = addFiles(compaction, 1).get(0);
      assertThatThrownBy(compaction::commitWithoutBatchId)
          .hasMessageContaining("removes 7 and adds 10");
      compaction.replaceVector(output, storeVector(compaction, 3, 0));
      compaction.commitWithoutBatchId();
    }
    assertThat(table.getSnapshot().getRowCount()).isEqualTo(7);
  }

  @Test
  void conflictsWithTurningVectorsOff() {
    DataFile file = appendFiles(1).get(0);
    try (Transaction transaction = table.beginTransaction()) {
      transaction.replaceVector(file, storeVector(transaction, 1, 0));
      table.alterTable(SchemaChange.setProperty(TableProperties.DELETION_VECTORS, "false"));

      assertThatThrownBy(transaction::commitWithoutBatchId)
          .isInstanceOf(CommitConflictException.class)
          .hasMessageContaining("turned off deletion vectors");
    }
  }

  @Test
  void reportsATruncatedOrMissingVector() {
    String path =
        commitVector(appendFiles(1).get(0), 3, 0).findDeletionVector().orElseThrow().path();
    assertThat(table.verifyTable().problems()).isEmpty();

    table.getObjectStore().putObject(path, new byte[10]).join();
    assertThat(table.verifyTable().problems())
        .containsExactly("File " + path + " has 10 bytes, expected at least 44");
    table.getObjectStore().deleteObjects(List.of(path)).join();
    assertThat(table.verifyTable().problems())
        .containsExactly("File " + path + " of a retained version is missing");
  }

  @Test
  void assignsNoRowIdsToADuplicate() {
    TestFiles.appendBatch(table, BatchId.of("stream", 0));
    TestFiles.appendBatch(table, BatchId.of("stream", 0));
    TestFiles.appendBatch(table, BatchId.of("stream", 1));

    assertThat(listFiles(table))
        .extracting(file -> file.getAttributes().firstRowId().orElseThrow())
        .containsExactlyInAnyOrder(0L, 1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void supersedesStagedFilesWithoutStagingAgain(boolean followsRefusal) {
    List<DataFile> files = appendFiles(10_000);
    List<DataFile> expected = new ArrayList<>();
    try (Transaction transaction = table.beginTransaction()) {
      DeletionVector staged = storeVector(transaction, 1, 0);
      files.forEach(file -> transaction.replaceVector(file, staged));
      files.forEach(file -> expected.add(file.withDeletionVector(staged)));
      transaction.stageFiles();
      List<ObjectInfo> lists = listStagedLists(transaction);
      table.alterTable(SchemaChange.dropColumn("id"));
      if (followsRefusal) {
        transaction.recordRead(Predicates.equal("id", 1));
        transaction.requestHold(Duration.ofSeconds(1));
        assertThatThrownBy(transaction::commitWithoutBatchId)
            .isInstanceOf(CommitConflictException.class);
        assertThat(transaction.advanceReadVersion()).hasSize(1);
      }

      DeletionVector grown = storeVector(transaction, 2, 0);
      transaction.replaceVector(files.get(5000), grown);
      expected.set(5000, files.get(5000).withDeletionVector(grown));
      transaction.cancelAdditions(files.subList(0, 1));
      transaction.cancelRemovals(files.subList(0, 1));
      expected.set(0, files.get(0));
      transaction.commitWithoutBatchId();

      assertThat(listStagedLists(transaction)).isNotEmpty().isEqualTo(lists);
    }
    Change change = Iterables.getOnlyElement(table.readChanges(3, 4, hasTag("a")));
    assertThat(change.removedFiles()).isEqualTo(files.subList(1, files.size()));
    assertThat(change.addedFiles().stream().sorted().toList())
        .isEqualTo(expected.subList(1, files.size()));
    assertThat(listFiles(table)).isEqualTo(expected);
    table.writeCheckpoint();
    assertThat(table.verifyTable().problems()).isEmpty();
    assertThat(table.getSnapshot().getDeletedRowCount()).isEqualTo(10_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesAStagedRemovalOfAFileThatIsGoneAfterAdvancing(boolean isGoneAtFirstAttempt) {
    List<DataFile> files = appendFiles(10_000);
    try (Transaction transaction = table.beginTransaction()) {
      transaction.removeFiles(transaction.scanFiles(hasTag("a")));
      transaction.requestHold(Duration.ofMillis(1));
      Runnable removeFile =
          () -> {
            try (Transaction other = table.beginTransaction()) {
              other.removeFiles(files.subList(7, 8));
              other.commitWithoutBatchId();
            }
          };
      Runnable appendFile = () -> TestFiles.appendFiles(table, "a", 1);
      (isGoneAtFirstAttempt ? removeFile : appendFile).run();
      assertThatThrownBy(transaction::commitWithoutBatchId)
          .isInstanceOf(CommitConflictException.class);
      (isGoneAtFirstAttempt ? appendFile : removeFile).run();
      transaction.releaseHold();
      assertThat(transaction.advanceReadVersion()).hasSize(2);

      assertThatThrownBy(transaction::commitWithoutBatchId)
          .hasMessageContaining("cannot be removed");
    }
  }

  private List<ObjectInfo> listStagedLists(Transaction transaction) {
    String prefix = "metadata/" + transaction.getFileAllocator().getLeaseId() + "/";
    return table.getObjectStore().listObjects(prefix, "").join().objects();
  }

  private List<DataFile> addFiles(TableWrite write, int fileCount) {
    List<DataFile> files =
        TestFiles.createFiles(write.getFileAllocator(), "a", fileCount).stream()
            .map(file -> file.toBuilder().setRowCount(ROW_COUNT).build())
            .toList();
    TestFiles.storeFiles(table, files);
    write.addFiles(files);
    return files;
  }

  /** Returns all live files. */
  private List<DataFile> appendFiles(int fileCount) {
    try (Append append = table.beginAppend()) {
      addFiles(append, fileCount);
      append.commitWithoutBatchId();
    }
    return listFiles(table);
  }

  private DeletionVector storeVector(Transaction transaction, long cardinality, long timeMs) {
    String path = transaction.getFileAllocator().allocateVectorPath();
    table.getObjectStore().putObject(path, new byte[100]).join();
    return new DeletionVector(path, 4, 40, cardinality, timeMs);
  }

  /** Returns the table's only file. */
  private DataFile commitVector(DataFile file, long cardinality, long timeMs) {
    try (Transaction transaction = table.beginTransaction()) {
      transaction.replaceVector(file, storeVector(transaction, cardinality, timeMs));
      transaction.commitWithoutBatchId();
    }
    return Iterables.getOnlyElement(listFiles(table));
  }
}
