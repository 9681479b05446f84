package io.tablelog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans and removals omit statistics. Nothing that needs them may notice that. */
class OmittedStatisticsTest extends DirectModeFixture {
  private static final ColumnStatistics ID =
      new ColumnStatistics(1, 0, 0, Value.ofLong(10), Value.ofLong(19));
  private static final ColumnStatistics SCORE =
      new ColumnStatistics(2, 0, 0, Value.ofLong(50), Value.ofLong(59));

  private final Table scores =
      catalog.createTable("scores", TableDefinition.parseText("id bigint, score int"));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scansTheStatisticsOfThePredicateAndTheSelection(boolean hasCheckpoint) {
    appendFiles(1);
    if (hasCheckpoint) {
      assertThat(scores.writeCheckpoint()).isTrue();
    }
    Predicate hasId = Predicates.equal("id", 12);

    assertThat(scores.planScan(Predicates.alwaysTrue()).files().get(0).getStatistics()).isEmpty();
    assertThat(scores.planScan(hasId).files().get(0).getStatistics()).containsExactly(ID);
    assertThat(
            scores
                .getSnapshot()
                .withStatistics(StatisticsSelection.of(List.of(SCORE.fieldId())))
                .scanFiles(hasId)
                .get(0)
                .getStatistics())
        .containsExactly(ID, SCORE);
  }

  /** A checkpoint cancels the additions, so that only an earlier version has their statistics. */
  @ParameterizedTest
  @CsvSource({"1,false", "1,true", "5000,false", "5000,true"})
  void judgesARemovalByTheStatisticsOfItsAddition(int fileCount, boolean hasCheckpoint) {
    long readVersion = appendFiles(fileCount);
    Predicate matching = Predicates.equal("score", 55);
    Predicate excluding = Predicates.equal("score", 60);
    try (Transaction affected = scores.beginTransaction();
        Transaction unaffected = scores.beginTransaction()) {
      affected.recordRead(matching);
      unaffected.recordRead(excluding);
      long version = removeAllFiles();
      if (hasCheckpoint) {
        assertThat(scores.writeCheckpoint()).isTrue();
      }

      assertThat(scores.readChanges(readVersion, version, excluding)).isEmpty();
      assertThat(scores.readChanges(readVersion, version, matching))
          .flatMap(Change::removedFiles)
          .hasSize(fileCount);
      assertThatThrownBy(affected::commitWithoutBatchId)
          .isInstanceOf(CommitConflictException.class);
      assertThat(unaffected.commitWithoutBatchId().version()).isEqualTo(version + 1);
    }
  }

  @Test
  void restoresTheStatisticsThatRemovalsOmit() {
    long restoredVersion = appendFiles(5000);
    long version = removeAllFiles();
    assertThat(scores.writeCheckpoint()).isTrue();
    assertThat(scores.readChanges(restoredVersion, version, Predicates.alwaysTrue()))
        .flatMap(Change::removedFiles)
        .hasSize(5000)
        .allMatch(file -> file.getStatistics().isEmpty());

    scores.restoreVersion(restoredVersion, BatchId.of("restore", 1));

    assertThat(scanAllStatistics()).hasSize(5000).containsOnly(List.of(ID, SCORE));
  }

  @Test
  void keepsTheStatisticsOfAFileThatGetsAVector() {
    appendFiles(1);
    assertThat(scores.writeCheckpoint()).isTrue();
    for (int cardinality = 1; cardinality <= 3; cardinality++) {
      try (Transaction delete = scores.beginTransaction()) {
        delete.replaceVector(
            delete.scanFiles(Predicates.equal("id", 12)).get(0),
            new DeletionVector(
                delete.getFileAllocator().allocateVectorPath(), 4, 40, cardinality, 1000));
        delete.commitWithoutBatchId();
      }
    }

    assertThat(scanAllStatistics()).containsExactly(List.of(ID, SCORE));
  }

  @Test
  void decidesACommitWhoseStatisticsCannotBeLoadedAfterADrop() {
    BatchId batch = BatchId.of("delete", 1);
    appendFiles(1);
    try (Transaction delete = scores.beginTransaction();
        Transaction original = scores.beginTransaction()) {
      delete.replaceVector(
          delete.scanFiles(Predicates.equal("id", 12)).get(0),
          new DeletionVector(delete.getFileAllocator().allocateVectorPath(), 4, 40, 1, 1000));
      original.commitBatch(batch);
      catalog.dropTable("scores");

      assertThatThrownBy(delete::commitWithoutBatchId).isInstanceOf(TableDroppedException.class);
      assertThat(delete.commitBatch(batch)).isEqualTo(new Committed(3, true));
    }
  }

  @Test
  void advancesPastAnUnrelatedRemovalIfItRemovesFilesThatItHasNotRead() {
    appendFiles(2);
    List<DataFile> files = scores.planScan(Predicates.alwaysTrue()).files();
    try (Transaction transaction = scores.beginTransaction()) {
      transaction.recordRead(Predicates.equal("score", 60));
      transaction.removeFiles(files.subList(0, 1));
      removeAllFiles();

      assertThat(transaction.advanceReadVersion())
          .flatMap(Change::removedFiles)
          .containsExactly(files.get(0));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logsTheLastStatisticsOfAFileThatIsAddedAgainAfterStaging(boolean isAmendment) {
    try (Transaction transaction = scores.beginTransaction()) {
      DataFile.Builder file =
          DataFile.builder().setPath(transaction.getFileAllocator().allocatePath()).setRowCount(10);
      if (isAmendment) {
        transaction.stageFiles();
      }
      List<DataFile> outdated = List.of(file.addStatistics(ID).build());
      transaction.addFiles(outdated);
      transaction.stageFiles();
      transaction.cancelAdditions(outdated);
      transaction.addFile(file.addStatistics(SCORE).build());
      transaction.commitWithoutBatchId();
    }

    assertThat(scanAllStatistics()).containsExactly(List.of(ID, SCORE));
  }

  private long appendFiles(int fileCount) {
    try (Append append = scores.beginAppend()) {
      append.addFiles(
          Stream.generate(append.getFileAllocator()::allocatePath)
              .limit(fileCount)
              .map(
                  path ->
                      DataFile.builder()
                          .setPath(path)
                          .setRowCount(10)
                          .addStatistics(ID)
                          .addStatistics(SCORE)
                          .build())
              .toList());
      return append.commitWithoutBatchId().version();
    }
  }

  private long removeAllFiles() {
    try (Transaction delete = scores.beginTransaction()) {
      delete.removeFiles(
          delete
              .getSnapshot()
              .withStatistics(StatisticsSelection.ALL)
              .scanFiles(Predicates.alwaysTrue()));
      return delete.commitWithoutBatchId().version();
    }
  }

  private List<List<ColumnStatistics>> scanAllStatistics() {
    return Lists.transform(
        scores
            .getSnapshot()
            .withStatistics(StatisticsSelection.ALL)
            .scanFiles(Predicates.alwaysTrue()),
        DataFile::getStatistics);
  }
}
