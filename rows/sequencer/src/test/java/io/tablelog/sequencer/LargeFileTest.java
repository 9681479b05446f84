package io.tablelog.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.compaction.CompactionScope;
import io.tablelog.jobs.compaction.Compactors;
import io.tablelog.jobs.compaction.LocalGroupCopier;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.index.IndexMemory;
import io.tablelog.sequencer.index.KeyIndex;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Upserts into files that have many index segments, and vectors of several parts. */
final class LargeFileTest {
  private static final int ROW_COUNT = 300_000;
  private static final long MEMORY_BYTE_COUNT = 1 << 26;

  private final ObservedStore store = new ObservedStore();
  private final Catalog catalog = Catalog.builder().setObjectStore(store.createStore()).build();
  private final FileStores fileStores = new FileStores(Map.of());
  private final Map<Object, Object> expectedValues = new HashMap<>();
  private final Random random = new Random(1);
  private Table table;
  private boolean hasTextKey;
  private long batchCount;

  @AfterEach
  void closeCatalog() {
    catalog.close();
    fileStores.close();
  }

  @Test
  void loadsOnlySegmentOfKeyFromSortedFile() {
    createTable("bigint", /* isSorted= */ true);
    IndexMemory memory = new IndexMemory(MEMORY_BYTE_COUNT);
    try (Sequencer sequencer = createSequencer(memory)) {
      upsertKeys(sequencer, IntStream.of(123_456)).join();
      assertThat(MEMORY_BYTE_COUNT - memory.getFreeByteCount()).isLessThan(ROW_COUNT);

      upsertKeys(sequencer, IntStream.range(0, ROW_COUNT / 1000).map(index -> 1000 * index)).join();
      assertThat(MEMORY_BYTE_COUNT - memory.getFreeByteCount())
          .isBetween(4L * ROW_COUNT, 8L * ROW_COUNT);

      store.readKeys.clear();
      upsertKeys(sequencer, IntStream.range(0, ROW_COUNT)).join();
      assertThat(store.readKeys).isEmpty();
    }
    assertThat(memory.getFreeByteCount()).isEqualTo(MEMORY_BYTE_COUNT);
    checkRows();
  }

  @ParameterizedTest
  @CsvSource({"bigint, true, 700000", "bigint, false, 67108864", "string, true, 67108864"})
  void matchesModelBesideSortedCompactions(String keyType, boolean isSorted, long memoryByteCount) {
    createTable(keyType, isSorted);
    try (Sequencer sequencer = createSequencer(new IndexMemory(memoryByteCount))) {
      upsertKeys(sequencer, random.ints(20_000, 0, ROW_COUNT)).join();
      CompletableFuture<Void> compaction = CompletableFuture.runAsync(this::sortFiles);
      CompletableFuture<JobResult> previous = upsertKeys(sequencer, IntStream.empty());
      // Two batches are outstanding, so that one group uploads while the other commits.
      for (int remainingCount = 5;
          remainingCount > 0;
          remainingCount -= compaction.isDone() ? 1 : 0) {
        CompletableFuture<JobResult> next =
            upsertKeys(
                sequencer,
                IntStream.concat(random.ints(20, 0, 40), random.ints(200, 0, 2 * ROW_COUNT)));
        previous.join();
        previous = next;
      }
      compaction.join();
      previous.join();
    }
    checkRows();
  }

  @Test
  void writesDeletedPositionsInProportionToChange() {
    createTable("bigint", /* isSorted= */ true);
    Set<DeletionVector.Part> laterParts = new HashSet<>();
    try (Sequencer sequencer = createSequencer(new IndexMemory(MEMORY_BYTE_COUNT))) {
      upsertKeys(sequencer, random.ints(15_000, 0, ROW_COUNT)).join();
      DeletionVector.Part firstPart = Iterables.getOnlyElement(listPartsOfLargeFile());
      for (int index = 0; index < 100; index++) {
        upsertKeys(sequencer, random.ints(30, 0, ROW_COUNT)).join();
        laterParts.addAll(listPartsOfLargeFile());
      }
      assertThat(laterParts.remove(firstPart)).isTrue();
      assertThat(laterParts.stream().mapToLong(DeletionVector.Part::byteCount).sum())
          .isLessThan(5 * firstPart.byteCount());
    }
    assertThat(listPartsOfLargeFile()).hasSizeGreaterThan(2);

    var unused =
        table.runCleanup(CleanupOptions.DEFAULT.withRetention(Duration.ZERO).withFullSweep(true));
    assertThat(
            laterParts.stream()
                .filter(part -> table.getObjectStore().headObject(part.path()).join().isPresent()))
        .hasSizeLessThan(30);
    assertThat(table.verifyTable().problems()).isEmpty();
    checkRows();

    String lostPath = listPartsOfLargeFile().get(0).path();
    table.getObjectStore().deleteObjects(List.of(lostPath)).join();
    assertThat(table.verifyTable().problems().toString()).contains(lostPath);
  }

  @Test
  void refusesEarlierPartOfAnotherVector() {
    createTable("bigint", /* isSorted= */ true);
    try (Transaction transaction = table.beginTransaction()) {
      String path = transaction.getFileAllocator().allocateVectorPath();
      transaction.replaceVector(
          Iterables.getOnlyElement(transaction.scanFiles(Predicates.alwaysTrue())),
          new DeletionVector(path, 50, 40, 2, 0, List.of(new DeletionVector.Part(path, 4, 40, 1))));
      assertThatIllegalArgumentException()
          .isThrownBy(transaction::commitWithoutBatchId)
          .withMessageContaining("first parts of the vector that it replaces");
    }
  }

  private void createTable(String keyType, boolean isSorted) {
    hasTextKey = keyType.equals("string");
    table =
        catalog.createTable(
            "t",
            TableDefinition.parseText("id " + keyType + ", value bigint")
                .withPrimaryKey(List.of("id")));
    try (Append append = table.beginAppend();
        var writer =
            new TableWriter(
                table.getDefinition(),
                table.getObjectStore(),
                append.getFileAllocator()::allocatePath,
                WriterOptions.DEFAULT)) {
      for (long index = 0; index < ROW_COUNT; index++) {
        Object key = createKey(isSorted ? index : index * 7919 % ROW_COUNT);
        writer.writeRow(new Object[] {key, -1L});
        expectedValues.put(key, -1L);
      }
      append.addFiles(writer.finishFiles());
      append.commitWithoutBatchId();
    }
  }

  private Object createKey(long number) {
    return hasTextKey ? "user-" + (1_000_000 + number) : number;
  }

  private Sequencer createSequencer(IndexMemory memory) {
    return new Sequencer(
        table, fileStores, WriterOptions.DEFAULT, new KeyIndex(table, fileStores, memory));
  }

  private CompletableFuture<JobResult> upsertKeys(Sequencer sequencer, IntStream numbers) {
    ChangeBatchBuilder changes = ChangeBatch.builder(table.getDefinition());
    numbers
        .mapToObj(this::createKey)
        .forEach(
            key -> {
              changes.addUpsert(Map.of("id", key, "value", batchCount));
              expectedValues.put(key, batchCount);
            });
    return sequencer.submitBatch(
        changes.build(), GroupedBatch.of(BatchId.of("test", batchCount++), Sequencer.OPERATION));
  }

  private List<DeletionVector.Part> listPartsOfLargeFile() {
    return Collections.max(
            table.getSnapshot().scanFiles(Predicates.alwaysTrue()),
            Comparator.comparingLong(DataFile::getPhysicalRowCount))
        .listVectorParts();
  }

  private void sortFiles() {
    var copier = new LocalGroupCopier(fileStores, WriterOptions.DEFAULT, 1, ProgressListener.NONE);
    CompactionOptions options =
        CompactionOptions.DEFAULT.withScope(CompactionScope.ALL).withSortColumns(List.of("id"));
    assertThat(
            Compactors.createCompactor(table, fileStores, options, copier, ProgressListener.NONE)
                .runPass()
                .removed()
                .fileCount())
        .isPositive();
  }

  private void checkRows() {
    Snapshot head = table.getSnapshot();
    Map<Object, Object> values = new HashMap<>();
    new TableReader(head.getDefinition(), table.getObjectStore(), fileStores)
        .openFiles(
            head.scanFiles(Predicates.alwaysTrue()), head.getDefinition().getSchema().getFields())
        .forEachRemaining(
            file ->
                file.readRows(
                    (row, position) ->
                        values.merge(row[0], row[1], (first, second) -> "duplicate")));
    assertThat(Maps.difference(values, expectedValues).toString()).isEqualTo("equal");
    assertThat(head.getRowCount()).isEqualTo(expectedValues.size());
  }
}
