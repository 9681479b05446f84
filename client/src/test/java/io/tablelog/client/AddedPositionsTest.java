package io.tablelog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.storage.ObjectInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An entry adds deleted positions without statistics. Nothing that needs them may notice that. */
class AddedPositionsTest extends DirectModeFixture {
  private static final Predicate ALL_IDS = Predicates.greaterThan("id", -1);

  private final Table scores =
      catalog.createTable("scores", TableDefinition.parseText("id bigint, score int"));

  /** The large counts are staged. */
  @ParameterizedTest
  @CsvSource({"2,false", "2,true", "9000,false", "9000,true"})
  void judgesAChangedFileByTheStatisticsOfItsAddition(int fileCount, boolean hasCheckpoint) {
    long readVersion = appendFiles(fileCount);
    Predicate matching = Predicates.equal("score", 1);
    Predicate excluding = Predicates.equal("score", -1);
    try (Transaction affected = scores.beginTransaction();
        Transaction unaffected = scores.beginTransaction()) {
      affected.recordRead(matching);
      unaffected.recordRead(excluding);
      long version = deleteRows(ALL_IDS);
      if (hasCheckpoint) {
        assertThat(scores.writeCheckpoint()).isTrue();
      }

      assertThat(scores.readChanges(readVersion, version, excluding)).isEmpty();
      assertThat(scores.planScan(excluding).files()).isEmpty();
      assertThat(scores.readChanges(readVersion, version, matching))
          .flatMap(Change::addedFiles)
          .containsExactlyElementsOf(scores.planScan(matching).files())
          .hasSize(1);
      assertThatThrownBy(affected::commitWithoutBatchId)
          .isInstanceOf(CommitConflictException.class);
      assertThat(unaffected.commitWithoutBatchId().version()).isEqualTo(version + 1);
    }
    assertCompleteStatistics(fileCount);
  }

  @Test
  void refusesAPartForAVectorThatHasChanged() {
    appendFiles(1);
    List<DataFile> staleFiles = scores.planScan(ALL_IDS).files();
    deleteRows(ALL_IDS);

    try (Transaction stale = scores.beginTransaction()) {
      addParts(stale, staleFiles);
      assertThatThrownBy(stale::commitWithoutBatchId).isInstanceOf(CommitConflictException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresAVersionWithAddedPositions(boolean hasCheckpoint) {
    appendFiles(3);
    long restoredVersion = deleteRows(ALL_IDS);
    deleteRows(ALL_IDS);
    try (Transaction removal = scores.beginTransaction()) {
      removal.removeFiles(removal.scanFiles(Predicates.equal("id", 0)));
      removal.commitWithoutBatchId();
    }
    if (hasCheckpoint) {
      assertThat(scores.writeCheckpoint()).isTrue();
    }

    scores.restoreVersion(restoredVersion, BatchId.of("restore", 1));

    assertThat(scores.getSnapshot().getRowCount()).isEqualTo(3 * 99);
    assertCompleteStatistics(3);
  }

  @Test
  void logsThousandsOfFilesInOneSmallObject() {
    appendFiles(2000);
    deleteRows(ALL_IDS);
    long logByteCount = sumByteCounts("log/");
    long metadataByteCount = sumByteCounts("metadata/");

    deleteRows(ALL_IDS);

    assertThat(sumByteCounts("log/") - logByteCount).isLessThan(50 * 2000);
    assertThat(sumByteCounts("metadata/")).isEqualTo(metadataByteCount);
  }

  @Test
  void stagesOnlyTheChangedFilesAfterARefusal() {
    int fileCount = 30_000;
    int changedCount = 5000;
    appendFiles(fileCount);
    try (Transaction merge = scores.beginTransaction()) {
      addParts(merge, merge.scanFiles(ALL_IDS));
      long firstByteCount = measureStagedBytes(merge);
      // The second range changes half of the files of the first one again.
      for (int firstId : new int[] {0, changedCount / 2, 20_000}) {
        deleteRows(
            Predicates.and(
                Predicates.greaterThan("id", firstId - 1),
                Predicates.lessThan("id", firstId + changedCount)));
        assertThatThrownBy(merge::commitWithoutBatchId).isInstanceOf(CommitConflictException.class);
        merge.advanceReadVersion().forEach(change -> addParts(merge, change.addedFiles()));

        assertThat(measureStagedBytes(merge)).isBetween(1L, firstByteCount / 4);
      }
      merge.commitWithoutBatchId();
    }

    assertThat(scores.getSnapshot().getRowCount()).isEqualTo(99L * fileCount - 3L * changedCount);
    assertCompleteStatistics(fileCount);
    assertThat(scores.writeCheckpoint()).isTrue();
    assertCompleteStatistics(fileCount);
  }

  /** The committer has found the staged file live in the first attempt. */
  @Test
  void refusesAStaleVectorThatALaterAttemptStillHas() {
    appendFiles(9000);
    try (Transaction merge = scores.beginTransaction()) {
      addParts(merge, merge.scanFiles(ALL_IDS));
      appendFiles(1);
      assertThatThrownBy(merge::commitWithoutBatchId).isInstanceOf(CommitConflictException.class);
      deleteRows(Predicates.equal("id", 4500));

      List<Change> changes = merge.advanceReadVersion();
      assertThatThrownBy(merge::commitWithoutBatchId).hasMessageContaining("cannot be removed");
      addParts(merge, changes.get(1).addedFiles());
      merge.commitWithoutBatchId();
    }

    assertThat(scores.getSnapshot().getRowCount()).isEqualTo(9000 * 99 + 100 - 1);
  }

  private long measureStagedBytes(Transaction transaction) {
    String prefix = "metadata/" + transaction.getFileAllocator().getLeaseId() + "/";
    long earlierByteCount = sumByteCounts(prefix);
    transaction.stageFiles();
    return sumByteCounts(prefix) - earlierByteCount;
  }

  private long sumByteCounts(String prefix) {
    List<ObjectInfo> objects = scores.getObjectStore().listObjects(prefix, "").join().objects();
    return objects.stream().mapToLong(ObjectInfo::byteCount).sum();
  }

  private void assertCompleteStatistics(int fileCount) {
    List<DataFile> files =
        scores
            .getSnapshot(Duration.ZERO)
            .withStatistics(StatisticsSelection.ALL)
            .scanFiles(Predicates.alwaysTrue());
    assertThat(files).hasSize(fileCount).noneMatch(DataFile::omitsStatistics);
    assertThat(files).allMatch(file -> file.getStatistics().size() == 2);
  }

  /** Deletes one more row of each matching file. */
  private long deleteRows(Predicate predicate) {
    try (Transaction delete = scores.beginTransaction()) {
      addParts(delete, delete.scanFiles(predicate));
      return delete.commitWithoutBatchId().version();
    }
  }

  private static void addParts(Transaction transaction, List<DataFile> files) {
    String path = transaction.getFileAllocator().allocateVectorPath();
    long offset = 4;
    for (DataFile file : files) {
      transaction.replaceVector(
          file,
          new DeletionVector(
              path, offset, 40, file.getDeletedRowCount() + 1, 1000, file.listVectorParts()));
      offset += 40;
    }
  }

  /** File {@code n} has only the id and the score {@code n}. */
  private long appendFiles(int fileCount) {
    try (Append append = scores.beginAppend()) {
      List<DataFile> files = new ArrayList<>();
      for (Value value : IntStream.range(0, fileCount).mapToObj(Value::ofLong).toList()) {
        files.add(
            DataFile.builder()
                .setPath(append.getFileAllocator().allocatePath())
                .setRowCount(100)
                .addStatistics(new ColumnStatistics(1, 0, 0, value, value))
                .addStatistics(new ColumnStatistics(2, 0, 0, value, value))
                .build());
      }
      append.addFiles(files);
      return append.commitWithoutBatchId().version();
    }
  }
}
