package io.tablelog.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.JobResult;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.WorkingMemory;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.index.IndexMemory;
import io.tablelog.sequencer.index.KeyIndex;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups that wait for a reservation release their memory to the groups of other tables. */
@Tag("slow")
final class DelayedGroupTest {
  private static final TableDefinition DEFINITION =
      TableDefinition.parseText("id bigint, value bigint").withPrimaryKey(List.of("id"));
  private static final Duration TIMEOUT = Duration.ofSeconds(40);

  /** A batch with this many changes needs all of {@link #groupMemory}. */
  private static final int FULL_CHANGE_COUNT = 200;

  /** The promise check's rule NO_STARVATION allows this many versions during an upsert of 15 s. */
  private static final int MAX_OVERTAKING_VERSION_COUNT = 100;

  private static final Duration APPEND_INTERVAL =
      Duration.ofSeconds(15).dividedBy(MAX_OVERTAKING_VERSION_COUNT);

  private final WorkingMemory groupMemory = new WorkingMemory(64 << 10);
  private final ObservedStore store = new ObservedStore();
  private final Catalog catalog = Catalog.builder().setObjectStore(store.createStore()).build();
  private final FileStores fileStores = new FileStores(Map.of());
  private final Table reserved = catalog.createTable("reserved", DEFINITION);
  private final Table other = catalog.createTable("other", DEFINITION);

  @AfterEach
  void closeCatalog() {
    catalog.close();
    fileStores.close();
  }

  /** Two groups of 50 changes fit the budget together. */
  @ParameterizedTest
  @CsvSource({"50, false", "50, true", "200, false", "200, true"})
  void commitsAnotherTableWhileTwoGroupsWait(int changeCount, boolean holderCommits) {
    try (Sequencer otherSequencer = createSequencer(other);
        Sequencer reservedSequencer = createSequencer(reserved)) {
      CompletableFuture<JobResult> first;
      CompletableFuture<JobResult> second;
      try (Transaction holder = reserved.beginTransaction()) {
        holder.reserveRows(Predicates.alwaysTrue(), Duration.ofSeconds(60));
        first = store.pauseAtUpload(() -> submitBatch(reservedSequencer, changeCount, 1));
        second = submitBatch(reservedSequencer, changeCount, 2);
        store.resumeUploads();

        // The first batch may overtake the allocation of the reserved table's second group.
        for (int batchNumber = 1; batchNumber <= 2; batchNumber++) {
          assertThat(submitBatch(otherSequencer, FULL_CHANGE_COUNT, batchNumber))
              .succeedsWithin(TIMEOUT.dividedBy(2));
        }

        assertThat(first).isNotDone();
        assertThat(second).isNotDone();
        if (holderCommits) {
          commitConflictingBatch(holder, changeCount);
        }
      }

      assertThat(second).succeedsWithin(TIMEOUT);
      assertThat(first.join().version()).isLessThan(second.join().version());
    }
    assertThat(reserved.getSnapshot().getRowCount()).isEqualTo(changeCount);
    assertThat(KeyedTable.of(reserved).lookUpRows(Map.of("id", 0)))
        .containsExactly(Map.of("id", 0L, "value", 2L));
    assertThat(other.getSnapshot().getRowCount()).isEqualTo(FULL_CHANGE_COUNT);
    try (WorkingMemory.Allocation allocation = groupMemory.allocateBytes(0)) {
      assertThat(allocation.tryGrowTo(groupMemory.getByteCount())).isTrue();
      assertThat(allocation.tryGrowTo(groupMemory.getByteCount() + 1)).isFalse();
    }
  }

  @Test
  void commitsTheBatchesThatArrivedWhileAGroupWaitedDirectlyAfterIt() {
    try (Sequencer sequencer = createSequencer(reserved)) {

      for (int batchNumber = 1; batchNumber <= 4; batchNumber++) {
        KeyedTable.of(reserved).commitBatch(createBatch(2, 0), BatchId.of("other", batchNumber));
        submitBatch(sequencer, 1, batchNumber).join();
      }
      CompletableFuture<JobResult> first;
      CompletableFuture<JobResult> second;
      try (Transaction holder = reserved.beginTransaction();
          Transaction nextHolder = reserved.beginTransaction()) {
        holder.reserveRows(Predicates.alwaysTrue(), Duration.ofSeconds(60));
        nextHolder.reserveRows(Predicates.alwaysTrue(), Duration.ofSeconds(60));
        first = store.pauseAtUpload(() -> submitBatch(sequencer, 50, 5));
        second = submitBatch(sequencer, 1, 6);
        store.resumeUploads();
        // The first group gives up its memory only after it has waited for a second.
        groupMemory.allocateBytes(groupMemory.getByteCount()).close();
        commitConflictingBatch(holder, 1);
      }

      assertThat(second.join().version()).isEqualTo(first.join().version() + 1);
    }
    assertThat(KeyedTable.of(reserved).lookUpRows(Map.of("id", 0)))
        .containsExactly(Map.of("id", 0L, "value", 6L));
  }

  @Test
  void runsNoRoundForTheQueuedBatchesOfAClosedLease() {
    long leaseId;
    try (Transaction closed = reserved.beginTransaction()) {
      leaseId = closed.getFileAllocator().getLeaseId();
    }
    try (Sequencer sequencer = createSequencer(reserved)) {
      // Each lower number of the writer needs a group of its own.
      IntFunction<CompletableFuture<JobResult>> submitAbandoned =
          batchNumber ->
              sequencer.submitBatch(
                  createBatch(1, batchNumber),
                  GroupedBatch.of(BatchId.of("abandoned", batchNumber), Sequencer.OPERATION)
                      .withLease(leaseId, List.of()));
      List<CompletableFuture<JobResult>> results = new ArrayList<>();
      results.add(store.pauseAtUpload(() -> submitAbandoned.apply(20)));
      for (int batchNumber = 19; batchNumber > 0; batchNumber--) {
        results.add(submitAbandoned.apply(batchNumber));
      }
      store.resumeUploads();

      for (CompletableFuture<JobResult> result : results) {
        assertThatThrownBy(result::join).hasCauseInstanceOf(LeaseClosedException.class);
      }
      assertThat(submitBatch(sequencer, 1, 1).join().duplicate()).isFalse();
    }
    assertThat(store.uploadedKeys).hasSizeLessThan(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsAGroupBeforeAHundredLaterAppendsDuringTheBulkPhaseOfAStatement(
      boolean appendsConflict) {
    assertThat(countOvertakingVersions(appendsConflict))
        .isBetween(1L, MAX_OVERTAKING_VERSION_COUNT - 1L);
  }

  @Test
  void delaysAGroupButNoAppendUntilAReservationOfRewritesEnds() {
    try (Sequencer sequencer = createSequencer(reserved)) {
      submitBatch(sequencer, 1, 1).join();
      CompletableFuture<JobResult> replacement;
      try (Transaction earlier = reserved.beginTransaction()) {
        earlier.reserveRewrites(Predicates.alwaysTrue(), Duration.ofMinutes(2));

        replacement = store.pauseAtUpload(() -> submitBatch(sequencer, 1, 2));
        store.resumeUploads();
        for (int batchNumber = 0; batchNumber < MAX_OVERTAKING_VERSION_COUNT; batchNumber++) {
          commitAppend(batchNumber, /* conflicts= */ false);
        }

        assertThat(replacement).isNotDone();
      }

      assertThat(replacement).succeedsWithin(TIMEOUT);
    }
  }

  /** The group's first request after its wait has an unknown outcome, and is sent again. */
  @Test
  void sendsAGroupAgainAfterAnExclusivePhase() {
    try (Sequencer sequencer = createSequencer(reserved)) {
      submitBatch(sequencer, 1, 1).join();
      CompletableFuture<JobResult> replacement;
      try (Transaction statement = reserved.beginTransaction()) {
        statement.getAsync().getLock().acquireExclusive(Duration.ofMinutes(2)).join();

        replacement = store.pauseAtUpload(() -> submitBatch(sequencer, 1, 2));
        store.resumeUploads();
        store.failingLogText.set("writer");
        commitConflictingBatch(statement, 1);
      }

      assertThat(replacement).succeedsWithin(TIMEOUT);
      assertThat(store.failingLogText).hasNullValue();
    }
    assertThat(KeyedTable.of(reserved).lookUpRows(Map.of("id", 0)))
        .containsExactly(Map.of("id", 0L, "value", 2L));
  }

  /**
   * Returns how many appends precede a group that is submitted during a statement's bulk phase.
   * That ends only after the group or {@link #MAX_OVERTAKING_VERSION_COUNT} appends have committed.
   * Each interval starts after the previous append, so a slow machine delays the appends too.
   */
  private long countOvertakingVersions(boolean appendsConflict) {
    try (Sequencer sequencer = createSequencer(reserved)) {
      long startVersion = submitBatch(sequencer, 1, 1).join().version();
      CompletableFuture<JobResult> replacement;
      try (Transaction statement = reserved.beginTransaction()) {
        // Rounds of 20 s do not fit in an exclusive phase.
        statement
            .getAsync()
            .getLock()
            .acquireForRerun(
                Duration.ofSeconds(20), Duration.ofSeconds(10), /* admitsAppends= */ true)
            .join();

        replacement = store.pauseAtUpload(() -> submitBatch(sequencer, 1, 2));
        commitAppend(0, /* conflicts= */ false);
        store.resumeUploads();
        for (int batchNumber = 1;
            batchNumber < MAX_OVERTAKING_VERSION_COUNT && !awaitCommit(replacement);
            batchNumber++) {
          commitAppend(batchNumber, appendsConflict);
        }

        assertThat(statement.getAsync().getLock().isEnqueued()).isTrue();
      }

      assertThat(replacement).succeedsWithin(TIMEOUT);
      return replacement.join().version() - startVersion - 1;
    }
  }

  /** Returns whether {@code result} completes within {@link #APPEND_INTERVAL}. */
  private static boolean awaitCommit(CompletableFuture<JobResult> result) {
    return result
        .thenApply(unused -> true)
        .completeOnTimeout(false, APPEND_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  /** If {@code conflicts}, the append has a row with the group's key. Otherwise it is empty. */
  private void commitAppend(int batchNumber, boolean conflicts) {
    try (Append append = reserved.beginAppend()) {
      if (conflicts) {
        try (TableWriter writer =
            new TableWriter(
                append.getDefinition(),
                reserved.getObjectStore(),
                append.getFileAllocator()::allocatePath,
                WriterOptions.DEFAULT)) {
          RowBatch rows = new RowBatch(writer.getColumns());
          rows.appendRow(new Object[] {0L, 0L});
          writer.writeBatch(rows);
          writer.finishFiles().forEach(append::addFile);
        }
      }
      append.commitBatch(BatchId.of("stream", batchNumber));
    }
  }

  private void commitConflictingBatch(Transaction holder, int changeCount) {
    try (TableWriter writer =
        new TableWriter(
            DEFINITION,
            reserved.getObjectStore(),
            holder.getFileAllocator()::allocatePath,
            WriterOptions.DEFAULT)) {
      writer.writeBatch(createBatch(changeCount, 0).getRows());
      holder.addFiles(writer.finishFiles());
    }
    holder.commitBatch(BatchId.of("holder", 0));
  }

  private Sequencer createSequencer(Table table) {
    return new Sequencer(createContext(table), () -> {}, groupMemory);
  }

  private SequencerContext createContext(Table table) {
    KeyIndex index = new KeyIndex(table, fileStores, new IndexMemory(1 << 24));
    return new SequencerContext(table, fileStores, WriterOptions.DEFAULT, index);
  }

  private static CompletableFuture<JobResult> submitBatch(
      Sequencer sequencer, int changeCount, int batchNumber) {
    return sequencer.submitBatch(
        createBatch(changeCount, batchNumber),
        GroupedBatch.of(BatchId.of("writer", batchNumber), Sequencer.OPERATION));
  }

  private static ChangeBatch createBatch(int changeCount, long value) {
    ChangeBatchBuilder builder = ChangeBatch.builder(DEFINITION);
    for (long id = 0; id < changeCount; id++) {
      builder.addUpsert(Map.of("id", id, "value", value));
    }
    return builder.build();
  }
}
