package io.tablelog.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.WorkingMemory;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.index.IndexMemory;
import io.tablelog.sequencer.index.KeyIndex;
import io.tablelog.sequencer.index.StoredRow;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A group uploads its files before the previous group's commit has assigned row ids. */
final class EarlyUploadTest {
  private static final TableDefinition DEFINITION =
      TableDefinition.parseText("id bigint, part bigint", "part")
          .withPrimaryKey(List.of("id", "part"));

  private final ObservedStore store = new ObservedStore();
  private final Catalog catalog = Catalog.builder().setObjectStore(store.createStore()).build();
  private final FileStores fileStores = new FileStores(Map.of());
  private final Table table = catalog.createTable("t", DEFINITION);
  private final KeyIndex index = new KeyIndex(table, fileStores, new IndexMemory(1 << 24));
  private final InterleavedWrites interleaving = new InterleavedWrites();
  private int batchCount;

  @AfterEach
  void closeCatalog() {
    catalog.close();
    fileStores.close();
  }

  @Test
  void keepsRowsThatUpdateThePreviousGroupsInserts() {
    commitGroup(interleaving, 0, 1, 8);

    assertSecondGroupKeepsRowIds(() -> {});

    assertThat(store.uploadedKeys).isEmpty();
  }

  @Test
  void writesRowsAgainIfAnotherCommitTakesThePredictedRowIds() {
    commitGroup(interleaving, 0, 1, 8);

    assertSecondGroupKeepsRowIds(() -> commitGroup(new InterleavedWrites(), 1003));

    assertThat(store.uploadedKeys).isNotEmpty();
  }

  @Test
  void expectsAnotherWriteOnlyAfterTwoInSuccession() {
    commitGroup(interleaving, 0, 8);
    for (boolean isExpected : List.of(false, true)) {
      commitGroup(new InterleavedWrites(), 8);
      commitGroup(interleaving, 0, 8);
      assertThat(interleaving.isWriteExpected()).isEqualTo(isExpected);
    }

    commitGroup(interleaving, 0, 8);

    assertThat(interleaving.isWriteExpected()).isFalse();
  }

  /** Afterwards, the store has recorded only the uploads of the second group's commit. */
  private void assertSecondGroupKeepsRowIds(Runnable beforeFirstCommit) {
    try (GroupCommit first = beginGroup(interleaving, 4, 5, 6, 9, 12);
        GroupCommit second = beginGroup(interleaving, 0, 1, 5, 6, 12)) {
      var unused =
          first.commitBatches(
              edits -> {
                second.uploadAhead(edits);
                beforeFirstCommit.run();
              });
      List<Long> expectedIds = readRowIds(0, 1, 5, 6, 12);
      store.uploadedKeys.clear();

      unused = second.commitBatches(edits -> {});

      assertThat(readRowIds(0, 1, 5, 6, 12)).hasSize(5).isEqualTo(expectedIds);
    }
  }

  private List<Long> readRowIds(long... ids) {
    var keys = new GroupChanges(DEFINITION, List.of(createBatch(ids))).getKeys();
    return KeyIndex.createUncached(DEFINITION, table.getObjectStore(), fileStores)
        .startSearch(DEFINITION, keys)
        .findRows(table.getSnapshot().scanFiles(Predicates.alwaysTrue()))
        .stream()
        .sorted(Comparator.comparingInt(StoredRow::keyNumber))
        .map(StoredRow::rowId)
        .toList();
  }

  private void commitGroup(InterleavedWrites observer, long... ids) {
    try (GroupCommit commit = beginGroup(observer, ids)) {
      var unused = commit.commitBatches(edits -> {});
    }
  }

  private GroupCommit beginGroup(InterleavedWrites observer, long... ids) {
    GroupedBatch member =
        GroupedBatch.of(BatchId.of("writer-" + batchCount++, 0), Sequencer.OPERATION);
    return new GroupCommit(
        new SequencerContext(table, fileStores, WriterOptions.DEFAULT, index),
        table.beginTransaction(),
        observer,
        new WorkingMemory(1 << 20).allocateBytes(1 << 20),
        List.of(new WaitingBatch(createBatch(ids), member, new CompletableFuture<>())));
  }

  private static ChangeBatch createBatch(long... ids) {
    ChangeBatchBuilder builder = ChangeBatch.builder(DEFINITION);
    for (long id : ids) {
      builder.addUpsert(Map.of("id", id, "part", id % 4));
    }
    return builder.build();
  }
}
