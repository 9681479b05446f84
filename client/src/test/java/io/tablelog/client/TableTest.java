package io.tablelog.client;

import static io.tablelog.client.TestFiles.addFiles;
import static io.tablelog.client.TestFiles.appendBatch;
import static io.tablelog.client.TestFiles.appendFiles;
import static io.tablelog.client.TestFiles.hasTag;
import static io.tablelog.client.TestFiles.listFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableTest extends DirectModeFixture {
  @Test
  void returnsTheOriginalVersionToARerun() {
    BatchId batch = BatchId.of("writer", 7).withSourceId("offsets 0-9");
    long version = appendBatch(table, batch).version();
    assertThat(table.writeCheckpoint()).isTrue();
    try (Catalog rerun = Catalog.builder().setObjectStore(store).build()) {
      Table handle = rerun.loadTable("tags");
      assertThat(handle.findBatch(BatchId.of("writer", 7)))
          .contains(new CommittedBatch(batch, version));
      assertThat(appendBatch(handle, batch)).isEqualTo(new Committed(version, true));
      assertThatThrownBy(() -> appendBatch(handle, batch.withSourceId("offsets 10-19")))
          .isInstanceOfSatisfying(
              SourceIdMismatchException.class,
              mismatch -> assertThat(mismatch.getOriginalVersion()).isEqualTo(version));
      assertThat(appendBatch(handle, BatchId.of("writer", 6)).duplicate()).isFalse();
    }
    assertThat(listFiles(table)).hasSize(2);
  }

  @Test
  void costsOneLogObjectPerAppend() {
    appendFiles(table, "a", 1);
    long sequence = table.getSnapshot().getLogSequence();
    appendFiles(table, "a", 1);
    assertThat(table.getSnapshot().getLogSequence()).isEqualTo(sequence + 1);
  }

  @Test
  void opensANewLeaseAfterACommitFindsItsLeaseClosed() {
    try (Append append = table.beginAppend()) {
      addFiles(append, "a", 1);
      table.releaseLease(append.getFileAllocator().getLeaseId());
      assertThatThrownBy(() -> append.commitBatch(BatchId.of("writer", 1)))
          .isInstanceOf(LeaseClosedException.class);
    }
    assertThat(appendBatch(table, BatchId.of("writer", 1)).duplicate()).isFalse();
  }

  @Test
  void pagesALargePlanAtOneVersion() {
    Set<DataFile> expected = Set.copyOf(appendFiles(table, "x".repeat(100), 40_000));
    Iterator<DataFile> paged = table.getSnapshot().iterateFiles(Predicates.alwaysTrue()).iterator();
    List<DataFile> actual = new ArrayList<>(List.of(paged.next()));
    appendFiles(table, "z", 1);
    paged.forEachRemaining(actual::add);
    assertThat(actual).hasSize(expected.size());
    assertThat(new HashSet<>(actual).equals(expected)).isTrue();
    assertThat(listFiles(table).size()).isEqualTo(expected.size() + 1);
  }

  @Test
  void rebindsAPredicateAfterAnotherHandleAltersTheTable() {
    List<DataFile> files = appendFiles(table, "a", 1);
    Table staleHandle = catalog.loadTable("tags");
    Table otherStaleHandle = catalog.loadTable("tags");
    table.alterTable(
        SchemaChange.renameColumn("tag", "label"),
        SchemaChange.addColumn("tag", PrimitiveType.STRING));
    assertThat(staleHandle.planScan(hasTag("b")).files())
        .as("the new column has no statistics")
        .isEqualTo(files);
    assertThat(otherStaleHandle.planScan(Predicates.equal("label", "a")).files()).isEqualTo(files);
    assertThatThrownBy(() -> table.planScan(Predicates.equal("missing", 1)))
        .isInstanceOf(IllegalArgumentException.class);
    assertThat(table.getSnapshotAt(2).scanFiles(hasTag("b"))).isEmpty();
  }

  @Test
  void readsTheHistoryAndAFilteredChangeFeed() {
    List<DataFile> staged = appendFiles(table, "a", 8000);
    appendFiles(table, "b", 1);
    assertThat(table.readHistory(0, 3))
        .extracting(entry -> entry.kind() + " " + entry.added().fileCount())
        .containsExactly("CREATE 0", "WRITE 8000", "WRITE 1");
    assertThat(table.readChanges(1, 3, hasTag("a")))
        .singleElement()
        .satisfies(
            change -> assertThat(Set.copyOf(change.addedFiles())).isEqualTo(Set.copyOf(staged)));
    assertThat(table.readChanges(3, 3, hasTag("a"))).isEmpty();
    assertThatThrownBy(() -> table.getSnapshotAt(4))
        .isInstanceOf(VersionUnavailableException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 150})
  void restoresWhileAnotherWriterAppends(int laterCommitCount) {
    List<DataFile> expected = appendFiles(table, "a", 5);
    long target = table.getSnapshot().getVersion();
    try (Transaction delete = table.beginTransaction()) {
      delete.removeFiles(delete.scanFiles(hasTag("a")).subList(0, 2));
      delete.commitWithoutBatchId();
    }
    IntStream.range(0, laterCommitCount).forEach(index -> appendFiles(table, "b", 1));
    AtomicBoolean restored = new AtomicBoolean();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              while (!restored.get()) {
                appendFiles(table, "c", 1);
              }
            },
            task -> new Thread(task).start());
    Committed committed;
    try {
      committed = table.restoreVersion(target, BatchId.of("operator", 1));
    } finally {
      restored.set(true);
    }
    writer.join();
    assertThat(table.getSnapshotAt(committed.version()).scanFiles(Predicates.alwaysTrue()))
        .containsExactlyInAnyOrderElementsOf(expected);
    assertThat(table.restoreVersion(target, BatchId.of("operator", 1)))
        .isEqualTo(new Committed(committed.version(), true));
  }
}
