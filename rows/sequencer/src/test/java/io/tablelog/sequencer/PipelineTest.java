package io.tablelog.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Change;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.PredecessorException;
import io.tablelog.client.PreviousBatch;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.JobResult;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.format.RowLineage;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.index.IndexMemory;
import io.tablelog.sequencer.index.KeyIndex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups, appends and merges that are computed while their predecessors have yet to commit. */
final class PipelineTest {
  private static final TableDefinition DEFINITION =
      TableDefinition.parseText("id bigint, part bigint, value bigint, note bigint", "part")
          .withPrimaryKey(List.of("id", "part"));

  private record StoredValues(long rowId, Long value, Long note) {}

  private final ObservedStore store = new ObservedStore();
  private final Catalog catalog = Catalog.builder().setObjectStore(store.createStore()).build();
  private final Catalog otherCatalog =
      Catalog.builder().setObjectStore(store.getUnobservedStore()).build();
  private final FileStores fileStores = new FileStores(Map.of());
  private final Table table = catalog.createTable("t", DEFINITION);
  private final Table otherHandle = otherCatalog.loadTable("t");
  private final Sequencer sequencer =
      new Sequencer(
          table,
          fileStores,
          WriterOptions.DEFAULT,
          new KeyIndex(table, fileStores, new IndexMemory(1 << 26)));
  private int batchCount;

  @AfterEach
  void closeCatalogs() {
    store.resumeUploads();
    sequencer.close();
    catalog.close();
    otherCatalog.close();
    fileStores.close();
  }

  @Test
  void uploadsAnUpdateOfRowsThatItsPredecessorHasNotUploaded() {
    reserveRowIds();
    CompletableFuture<JobResult> insert = submitPaused(createBatch(1, 500, 504));
    CompletableFuture<JobResult> update = submitPaused(createPartialBatch(2, 500));
    store.uploadedKeys.clear();
    store.resumeUploads();

    assertThat(update.join().version()).isEqualTo(insert.join().version() + 1);
    assertThat(update.join().roundCount()).isOne();
    assertThat(store.uploadedKeys).isEmpty();
    long rowId = readRows(insert.join().version()).get(500L).rowId();
    assertThat(readRows(update.join().version()).get(500L))
        .isEqualTo(new StoredValues(rowId, 1L, 2L));
  }

  @Test
  void waitsForTheRowIdsOfAnInsertWithoutReservedOnes() {
    submitBatch(createBatch(0, 0)).join();
    CompletableFuture<JobResult> insert = submitPaused(createBatch(1, 4, 8));
    CompletableFuture<JobResult> update = submitBatch(createBatch(2, 8));
    store.resumeUploads();

    assertThat(readRows(update.join().version()).get(8L))
        .isEqualTo(new StoredValues(readRows(insert.join().version()).get(8L).rowId(), 2L, 2L));
  }

  @Test
  void rollsBackTheSuccessorsOfARefusedGroup() {
    reserveRowIds();
    store.pauseUploads();
    CompletableFuture<JobResult> refused =
        store.awaitRowUpload(
            () ->
                sequencer.submitBatch(
                    createBatch(1, 0, 500),
                    GroupedBatch.of(BatchId.of("gap", 7), Sequencer.OPERATION)
                        .withPredecessor(new PreviousBatch(6, ""))));
    CompletableFuture<JobResult> successor = submitPaused(createPartialBatch(2, 0, 500));
    store.resumeUploads();

    assertThatThrownBy(refused::join).hasCauseInstanceOf(PredecessorException.class);
    Map<Long, StoredValues> rows = readRows(successor.join().version());
    assertThat(rows.get(0L).value()).isZero();
    assertThat(rows.get(500L).value()).isNull();
    assertThat(rows.get(500L).note()).isEqualTo(2);
  }

  @Test
  void writesOnlyTheKeysAgainThatAnotherCommitAffects() {
    reserveRowIds();
    long[] ids = LongStream.range(0, 20).map(index -> 4 * index).toArray();
    CompletableFuture<JobResult> group = submitPaused(createBatch(1, ids));
    long deletionVersion =
        KeyedTable.of(otherHandle)
            .commitWithoutBatchId(
                ChangeBatch.builder(DEFINITION).addDelete(Map.of("id", 8, "part", 0)).build())
            .version();
    store.resumeUploads();

    long version = group.join().version();
    assertThat(listNewFiles(version))
        .map(file -> List.of(file.getPhysicalRowCount(), file.getDeletedRowCount()))
        .containsExactlyInAnyOrder(List.of(20L, 1L), List.of(1L, 0L));
    Map<Long, StoredValues> before = readRows(deletionVersion - 1);
    Map<Long, StoredValues> after = readRows(version);
    assertThat(after.get(8L).rowId()).isNotEqualTo(before.get(8L).rowId());
    assertThat(after.get(12L)).isEqualTo(new StoredValues(before.get(12L).rowId(), 1L, 1L));
  }

  @Test
  void uploadsNothingAgainAfterAnAppendOfOtherKeys() {
    reserveRowIds();
    CompletableFuture<JobResult> group = submitPaused(createBatch(1, 0, 8));
    appendDirectly(-4, 1000);
    store.uploadedKeys.clear();
    store.resumeUploads();

    assertThat(group.join().roundCount()).isEqualTo(2);
    assertThat(store.uploadedKeys).isEmpty();
  }

  @Test
  void ordersAnAppendBetweenTwoGroups() {
    reserveRowIds();
    CompletableFuture<JobResult> first = submitPaused(createBatch(1, 0, 8));
    CompletableFuture<Optional<JobResult>> append =
        store.awaitRowUpload(() -> sequencer.submitAppends(createAppend(4)));
    store.resumeUploads();
    // Only an append that waits for over a second leaves the order.
    append
        .join()
        .ifPresent(result -> assertThat(result.version()).isGreaterThan(first.join().version()));
    JobResult second = submitBatch(createBatch(2, 4)).join();

    assertThat(List.of(first.join().roundCount(), second.roundCount())).containsOnly(1);
    assertThat(readRows(second.version()).get(4L).value()).isEqualTo(2);
  }

  /** Every version must equal a serial execution, in which each row keeps its id. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void matchesAModelWhileGroupsAndMergesOverlap(boolean hasOtherWriter) {
    Random random = new Random(1);
    store.setMaxLatencyMs(8);
    Map<BatchId, Map<Long, Optional<Long>>> changesByBatch = new HashMap<>();
    List<CompletableFuture<JobResult>> results = new ArrayList<>();
    for (int number = 0; number < 400; number++) {
      Map<Long, Optional<Long>> changes = new HashMap<>();
      ChangeBatchBuilder builder = ChangeBatch.builder(DEFINITION);
      for (long id : random.longs(12, 0, random.nextBoolean() ? 16 : 400).toArray()) {
        changes.put(id, random.nextInt(8) == 0 ? Optional.empty() : Optional.of((long) number));
      }
      changes.forEach(
          (id, value) ->
              value.ifPresentOrElse(
                  present -> builder.addUpsert(Map.of("id", id, "part", id % 4, "value", present)),
                  () -> builder.addDelete(Map.of("id", id, "part", id % 4))));
      boolean isOther = hasOtherWriter && number % 20 == 19;
      BatchId batch = BatchId.of(isOther ? "other" : "writer-" + number % 3, number);
      changesByBatch.put(batch, changes);
      if (isOther) {
        KeyedTable.of(otherHandle).commitBatch(builder.build(), batch);
      } else {
        results.add(
            sequencer.submitBatch(builder.build(), GroupedBatch.of(batch, Sequencer.OPERATION)));
        results.get(Math.max(0, results.size() - 6)).join();
      }
    }
    results.forEach(CompletableFuture::join);
    sequencer.close();

    Map<Long, StoredValues> previous = Map.of();
    int mergeCount = 0;
    for (HistoryEntry entry : otherHandle.readHistory(1, otherHandle.getSnapshot().getVersion())) {
      Map<Long, StoredValues> actual = readRows(entry.version());
      Map<Long, StoredValues> expected = new HashMap<>(previous);
      for (HistoryEntry.Member member : entry.members()) {
        changesByBatch
            .remove(member.batch())
            .forEach(
                (id, value) ->
                    expected.compute(
                        id,
                        (unused, old) ->
                            value.isEmpty()
                                ? null
                                : new StoredValues(
                                    old == null ? -1 : old.rowId(), value.get(), null)));
      }
      expected.replaceAll(
          (id, row) ->
              row.rowId() >= 0 || !actual.containsKey(id)
                  ? row
                  : new StoredValues(actual.get(id).rowId(), row.value(), null));
      assertThat(actual).as("version %d", entry.version()).isEqualTo(expected);
      assertThat(actual.values()).map(StoredValues::rowId).doesNotHaveDuplicates();
      mergeCount += entry.kind() == HistoryEntry.Kind.COMPACTION ? 1 : 0;
      previous = actual;
    }
    assertThat(changesByBatch).isEmpty();
    assertThat(mergeCount).isPositive();
    if (!hasOtherWriter) {
      assertThat(results).allMatch(result -> result.join().roundCount() == 1);
    }
  }

  /** Inserts 100 rows and updates them. The second update follows the entry of the first. */
  private void reserveRowIds() {
    for (int count = 0; count < 3; count++) {
      submitBatch(createBatch(0, LongStream.range(0, 100).toArray())).join();
    }
    // A group without predecessors starts from the head.
    submitBatch(createBatch(0, 0)).join();
  }

  /** Returns once the batch's group has started to upload its rows, which is its last upload. */
  private CompletableFuture<JobResult> submitPaused(ChangeBatch changes) {
    store.pauseUploads();
    return store.awaitRowUpload(() -> submitBatch(changes));
  }

  private CompletableFuture<JobResult> submitBatch(ChangeBatch changes) {
    return sequencer.submitBatch(
        changes, GroupedBatch.of(BatchId.of("writer", batchCount++), Sequencer.OPERATION));
  }

  private void appendDirectly(long... ids) {
    try (Append append = otherHandle.beginAppend();
        TableWriter writer =
            new TableWriter(
                DEFINITION,
                otherHandle.getObjectStore(),
                append.getFileAllocator()::allocatePath,
                WriterOptions.DEFAULT)) {
      writer.writeBatch(createAppend(ids).rows().get(0));
      append.addFiles(writer.finishFiles());
      append.commitWithoutBatchId();
    }
  }

  private AppendGroup createAppend(long... ids) {
    RowBatch rows = new RowBatch(DEFINITION.getSchema().getFields());
    for (long id : ids) {
      rows.appendRow(new Object[] {id, id % 4, -1L, -1L});
    }
    return new AppendGroup(
        table.getDefinition(),
        List.of(rows),
        List.of(GroupedBatch.of(BatchId.of("appender", batchCount++), SmallAppends.OPERATION)));
  }

  private List<DataFile> listNewFiles(long version) {
    Change change =
        otherHandle.readChanges(version - 1, version, Predicates.alwaysTrue()).iterator().next();
    return change.addedFiles().stream()
        .filter(file -> file.getAttributes().addedVersion().orElseThrow() == version)
        .toList();
  }

  private Map<Long, StoredValues> readRows(long version) {
    Map<Long, StoredValues> rows = new HashMap<>();
    new TableReader(DEFINITION, otherHandle.getObjectStore(), fileStores)
        .openFiles(
            otherHandle.getSnapshotAt(version).scanFiles(Predicates.alwaysTrue()),
            RowLineage.appendColumns(DEFINITION.getSchema().getFields()))
        .forEachRemaining(
            file ->
                file.readRows(
                    (row, position) ->
                        assertThat(
                                rows.put(
                                    (Long) row[0],
                                    new StoredValues((Long) row[4], (Long) row[2], (Long) row[3])))
                            .as("another row of id=%s", row[0])
                            .isNull()));
    return rows;
  }

  private static ChangeBatch createBatch(long value, long... ids) {
    ChangeBatchBuilder builder = ChangeBatch.builder(DEFINITION);
    for (long id : ids) {
      builder.addUpsert(Map.of("id", id, "part", id % 4, "value", value, "note", value));
    }
    return builder.build();
  }

  private static ChangeBatch createPartialBatch(long note, long... ids) {
    ChangeBatchBuilder builder = ChangeBatch.builder(DEFINITION);
    for (long id : ids) {
      builder.addUpsert(Map.of("id", id, "part", id % 4, "note", note));
    }
    return builder.build();
  }
}
