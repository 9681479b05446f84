package io.tablelog.client;

import static io.tablelog.client.TestFiles.addFiles;
import static io.tablelog.client.TestFiles.appendBatch;
import static io.tablelog.client.TestFiles.appendFiles;
import static io.tablelog.client.TestFiles.hasTag;
import static io.tablelog.client.TestFiles.listFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.SchemaChange;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class TransactionTest extends DirectModeFixture {
  private final List<DataFile> inputs = appendFiles(table, "a", 2);

  @Test
  void neverLosesAReadThatIsRecordedWhileTheCommitStarts() {
    try (Transaction transaction = table.beginTransaction()) {
      appendFiles(table, "a", 1);
      FutureTask<?> commit = new FutureTask<>(transaction::commitWithoutBatchId);
      FutureTask<?> read = new FutureTask<>(() -> transaction.recordRead(hasTag("a")), null);

      // Both calls start while addFiles holds the transaction's lock.
      transaction.addFiles(
          Lists.transform(
              TestFiles.createFiles(transaction.getFileAllocator(), "b", 1),
              file -> {
                runUntilBlocked(commit);
                runUntilBlocked(read);
                return file;
              }));

      assertThatThrownBy(
              () -> {
                read.get();
                commit.get();
              })
          .cause()
          .isInstanceOfAny(CommitConflictException.class, IllegalStateException.class);
    }
  }

  @Test
  void isEitherAReaderOrACompaction() {
    try (Transaction reader = table.beginTransaction();
        Transaction compaction = table.beginTransaction()) {
      reader.recordRead(hasTag("a"));
      assertThatThrownBy(() -> reader.scanFilesForCompaction(hasTag("a")))
          .hasMessageContaining("cannot become a compaction");
      compaction.removeFiles(compaction.scanFilesForCompaction(hasTag("a")));
      assertThatThrownBy(() -> compaction.recordRead(hasTag("a")))
          .hasMessageContaining("cannot record reads");
    }
  }

  @Test
  void reportsTheLossOfARemovedFileOutsideItsReadSetWhenItAdvances() {
    try (Transaction late = table.beginTransaction();
        Transaction early = table.beginTransaction()) {
      late.recordRead(hasTag("b"));
      late.removeFiles(inputs);
      early.removeFiles(inputs);
      early.commitWithoutBatchId();
      assertThat(late.advanceReadVersion())
          .flatMap(Change::removedFiles)
          .containsExactlyInAnyOrderElementsOf(inputs);
    }
  }

  @Test
  void reportsTheLossOfAFileThatItRemovedAfterAnEarlierAdvance() {
    try (Transaction late = table.beginTransaction();
        Transaction early = table.beginTransaction()) {
      late.recordRead(hasTag("b"));
      assertThat(late.advanceReadVersion()).isEmpty();
      late.removeFiles(inputs);
      assertThat(late.advanceReadVersion()).isEmpty();
      early.removeFiles(inputs);
      early.commitWithoutBatchId();
      assertThat(late.advanceReadVersion())
          .flatMap(Change::removedFiles)
          .containsExactlyInAnyOrderElementsOf(inputs);
    }
  }

  @Test
  void conflictsWithTheDropOfAFilteredColumn() {
    try (Transaction filtered = table.beginTransaction();
        Transaction unfiltered = table.beginTransaction()) {
      filtered.recordRead(Predicates.equal("id", 1));
      unfiltered.recordRead(hasTag("a"));
      table.alterTable(SchemaChange.dropColumn("id"));

      assertThatThrownBy(filtered::commitWithoutBatchId)
          .isInstanceOf(CommitConflictException.class)
          .hasMessageContaining("dropped the column");
      assertThat(unfiltered.commitWithoutBatchId().version()).isEqualTo(4);
    }
  }

  @Test
  void commitsBesideAppendsToOtherPartitions() {
    try (Transaction merge = table.beginTransaction()) {
      merge.removeFiles(merge.scanFiles(hasTag("a")));
      List<DataFile> outputs = addFiles(merge, "a", 1);
      appendFiles(table, "b", 1);
      merge.checkConflicts();
      merge.commitBatch(BatchId.of("merge", 1));
      assertThat(table.planScan(hasTag("a")).files()).isEqualTo(outputs);
    }
    assertThat(table.getLeases()).allMatch(lease -> lease.pinnedVersion().isEmpty());
  }

  @Test
  void recordsAScanThroughItsSnapshotEvenIfNothingMatches() {
    try (Transaction transaction = table.beginTransaction()) {
      assertThat(transaction.getSnapshot().iterateFiles(hasTag("b"))).isEmpty();
      addFiles(transaction, "c", 1);
      List<DataFile> phantom = appendFiles(table, "b", 1);
      assertThatThrownBy(transaction::checkConflicts).isInstanceOf(CommitConflictException.class);
      assertThatThrownBy(transaction::commitWithoutBatchId)
          .isInstanceOfSatisfying(
              CommitConflictException.class,
              conflict -> {
                assertThat(conflict).hasMessageContaining("tag=b");
                assertThat(conflict.getConflictingVersion()).isEqualTo(3);
                assertThat(conflict.getConflictingFiles()).isEqualTo(phantom);
              });
    }
  }

  @Test
  void advancesAfterAConflictAndRedoesOnlyTheChange() {
    try (Transaction merge = table.beginTransaction()) {
      Snapshot original = merge.getSnapshot();
      merge.removeFiles(merge.scanFiles(hasTag("a")));
      merge.cancelAdditions(addFiles(merge, "a", 1));
      addFiles(merge, "a", 8000);
      List<DataFile> late = appendFiles(table, "a", 1);
      appendFiles(table, "b", 1);
      assertThatThrownBy(() -> merge.commitBatch(BatchId.of("merge", 1)))
          .isInstanceOf(CommitConflictException.class);
      assertThat(merge.advanceReadVersion()).extracting(Change::addedFiles).containsExactly(late);
      assertThatThrownBy(() -> original.scanFiles(hasTag("b")))
          .isInstanceOf(IllegalStateException.class);
      merge.removeFiles(late);
      merge.commitBatch(BatchId.of("merge", 1));
    }
    assertThat(table.getSnapshot().getFileCount()).isEqualTo(8001);
  }

  @Test
  void compactsBesideAppendsAndReportsALostInput() {
    try (Transaction winner = table.beginTransaction();
        Transaction loser = table.beginTransaction()) {
      for (Transaction compaction : List.of(winner, loser)) {
        compaction.removeFiles(compaction.scanFilesForCompaction(hasTag("a")));
        addFiles(compaction, "a", 2);
      }
      appendFiles(table, "a", 1);
      winner.commitWithoutBatchId();
      assertThatThrownBy(loser::commitWithoutBatchId).isInstanceOf(CommitConflictException.class);
      assertThat(loser.advanceReadVersion())
          .singleElement()
          .satisfies(
              change -> {
                assertThat(change.entry().kind()).isEqualTo(HistoryEntry.Kind.COMPACTION);
                assertThat(change.removedFiles()).containsExactlyInAnyOrderElementsOf(inputs);
              });
    }
  }

  @Test
  void checksFromAnOlderSnapshot() {
    Snapshot planned = table.getSnapshot();
    appendFiles(table, "a", 1);
    try (Transaction transaction = table.beginTransaction(planned)) {
      transaction.recordRead(hasTag("a"));
      transaction.removeFiles(inputs);
      assertThatThrownBy(transaction::commitWithoutBatchId)
          .isInstanceOf(CommitConflictException.class);
    }
  }

  @Test
  void ordersAReservedPartitionsAppendAfterTheHolder() {
    try (Transaction merge = table.beginTransaction();
        Append append = table.beginAppend()) {
      merge.declareRewrite(hasTag("a"));
      merge.reserveRows(hasTag("a"), Duration.ofMinutes(1));
      assertThat(table.getLeases())
          .anyMatch(
              lease -> lease.declaredPredicate().isPresent() && lease.reservedUntil().isPresent());
      addFiles(append, "a", 1);
      CompletableFuture<Committed> delayed = append.commitBatchAsync(BatchId.of("stream", 1));
      appendFiles(table, "b", 1);
      merge.removeFiles(merge.scanFiles(hasTag("a")));
      assertThat(merge.commitWithoutBatchId().version()).isLessThan(delayed.join().version());
    }
  }

  @Test
  void releasesItsLeaseWhenTheBatchIsADuplicate() {
    appendBatch(table, BatchId.of("job", 1));
    try (Transaction rerun = table.beginTransaction()) {
      rerun.removeFiles(rerun.scanFiles(hasTag("a")));
      rerun.setOperation("append");
      assertThat(rerun.commitBatch(BatchId.of("job", 1)).duplicate()).isTrue();
    }
    assertThat(listFiles(table)).hasSize(3);
    assertThat(table.getLeases()).allMatch(lease -> lease.pinnedVersion().isEmpty());
  }

  @Test
  void refusesEveryChangeAfterItIsClosed() {
    Transaction transaction = table.beginTransaction();
    transaction.close();

    assertThatThrownBy(() -> transaction.removeFiles(inputs)).hasMessage("The commit is closed");
    assertThatThrownBy(() -> transaction.cancelAdditions(inputs))
        .hasMessage("The commit is closed");
    assertThatThrownBy(() -> transaction.cancelRemovals(inputs)).hasMessage("The commit is closed");
    assertThatThrownBy(transaction::commitWithoutBatchId).hasMessage("The commit is closed");
  }

  @Test
  void reportsADefinitionChangeWhenItAdvances() {
    try (Transaction transaction = table.beginTransaction()) {
      transaction.recordRead(hasTag("a"));
      table.alterTable(SchemaChange.renameColumn("id", "key"));

      assertThat(transaction.advanceReadVersion())
          .extracting(change -> change.entry().kind())
          .containsExactly(HistoryEntry.Kind.ALTER);
      assertThat(table.getSnapshotAt(1).getDefinition()).isEqualTo(TestFiles.DEFINITION);
      assertThat(table.getDefinition())
          .isEqualTo(transaction.getDefinition())
          .isNotEqualTo(TestFiles.DEFINITION);
    }
  }

  private static void runUntilBlocked(Runnable task) {
    Thread thread = new Thread(task);
    thread.start();
    while (thread.getState() == Thread.State.RUNNABLE) {
      Thread.onSpinWait();
    }
  }
}
