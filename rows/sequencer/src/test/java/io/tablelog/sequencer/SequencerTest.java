package io.tablelog.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Iterables;
import com.google.common.reflect.Reflection;
import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.Committed;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.PredecessorException;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.service.TableService;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.compaction.CompactionScope;
import io.tablelog.jobs.compaction.Compactors;
import io.tablelog.jobs.compaction.LocalGroupCopier;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.index.IndexMemory;
import io.tablelog.sequencer.index.KeyIndex;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

final class SequencerTest {
  private static final String SCHEMA =
      "id bigint not null, tag string not null, seen bigint, note string";

  private final ObservedStore store = new ObservedStore();
  private final Catalog catalog = Catalog.builder().setObjectStore(store.createStore()).build();
  private final FileStores fileStores = new FileStores(Map.of());
  private Table table;
  private int batchCount;

  @AfterEach
  void closeCatalog() {
    catalog.close();
    fileStores.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void appliesSeveralChangesOfOneKeyInOrder(int firstBatchSize) {
    createTable(null);
    List<Consumer<ChangeBatchBuilder>> changes =
        List.of(
            addUpsert(1, "a"),
            addDelete(2),
            addUpsert(3, "a"),
            addDelete(1),
            addUpsert(2, "b"),
            addUpsert(3, "b"),
            addUpsert(3, "c"));

    List<CompletableFuture<Committed>> outcomes =
        submitGroup(
            createBatch(changes.subList(0, firstBatchSize)),
            createBatch(changes.subList(firstBatchSize, changes.size())));

    assertThat(outcomes.get(0).join()).isEqualTo(outcomes.get(1).join());
    assertThat(readTags(1)).isEmpty();
    assertThat(readTags(2)).containsExactly("b");
    assertThat(readTags(3)).containsExactly("c");
  }

  @Test
  void ignoresLateUpsertAfterDeleteAndPurge() {
    createTable("seen", "tag");
    commitChange(batch -> batch.addUpsert(Map.of("id", 1, "tag", "first", "seen", 10)));
    commitChange(batch -> batch.addDelete(Map.of("id", 1, "seen", 30)));
    Consumer<ChangeBatchBuilder> lateUpsert =
        batch -> batch.addUpsert(Map.of("id", 1, "tag", "late", "seen", 20));

    compactFiles(CompactionScope.ALL);
    assertThat(table.writeCheckpoint()).isTrue();
    var unused =
        table.runCleanup(CleanupOptions.DEFAULT.withRetention(Duration.ZERO).withFullSweep(true));
    try (Sequencer restarted = createSequencer(table)) {
      submitChange(restarted, lateUpsert).join();
    }
    assertThat(table.getSnapshot().getRowCount()).isZero();

    compactFiles(CompactionScope.DELETED_ROWS);
    assertThat(new MarkerEraser(table, fileStores).eraseKeys()).isOne();
    assertThat(table.getSnapshot().scanFiles(Predicates.equal("id", 1))).isEmpty();
    commitChange(
        lateUpsert.andThen(batch -> batch.addUpsert(Map.of("id", 2, "tag", "other", "seen", 20))));
    assertThat(readTags(1)).isEmpty();
    assertThat(readTags(2)).containsExactly("other");
    commitChange(batch -> batch.addUpsert(Map.of("id", 1, "tag", "again", "seen", 30)));
    assertThat(readTags(1)).containsExactly("again");
  }

  @Test
  void refusesABatchBelowTheWritersHighestNumber() {
    createTable(null);
    KeyedTable keyed = KeyedTable.of(table);
    ChangeBatch older = createBatch(List.of(addUpsert(1, "older")));
    Committed first = keyed.commitBatch(older, BatchId.of("a", 1));
    var unused =
        store.pauseAtUpload(() -> submitBatch(createBatch(List.of(addUpsert(-1, "first")))));
    CompletableFuture<Committed> higher =
        keyed.commitBatchAsync(
            createBatch(List.of(addUpsert(1, "newer"))), BatchId.of("a", 8), null);
    CompletableFuture<Committed> lower = keyed.commitBatchAsync(older, BatchId.of("a", 7), null);
    store.resumeUploads();

    assertThat(higher.join().duplicate()).isFalse();
    assertThatThrownBy(lower::join).hasCauseInstanceOf(PredecessorException.class);
    assertThat(table.writeCheckpoint()).isTrue();
    try (Catalog other = Catalog.builder().setObjectStore(store.createStore()).build()) {
      KeyedTable reopened = KeyedTable.of(other.loadTable("t"));
      assertThatThrownBy(() -> reopened.commitBatch(older, BatchId.of("a", 0)))
          .isInstanceOf(PredecessorException.class)
          .hasMessageContainingAll("Batch 0 of writerId=a", "committed batch 8");
      assertThat(reopened.commitBatch(older, BatchId.of("a", 1)).version())
          .isEqualTo(first.version());
    }
    assertThat(readTags(1)).containsExactly("newer");
  }

  @Test
  void acceptsGeneratedBatchIdsInAnyOrder() {
    createTable(null);
    BatchId lower = KeyedTable.generateBatchId();
    KeyedTable keyed = KeyedTable.of(table);
    keyed.commitWithoutBatchId(createBatch(List.of(addUpsert(1, "a"))));

    keyed.commitBatch(createBatch(List.of(addUpsert(1, "b"))), lower);

    assertThat(readTags(1)).containsExactly("b");
  }

  @Test
  void mergesMarkerFiles() {
    createTable("seen");
    for (int id = 0; id < 20; id++) {
      Map<String, ?> key = Map.of("id", id % 15, "seen", id);
      try (Sequencer sequencer = createSequencer(table)) {
        submitChange(sequencer, batch -> batch.addDelete(key)).join();
      }
    }

    // Files on both sides of the end of an age window are not merged.
    assertThat(table.getSnapshot().getFileCount()).isLessThan(15);
    commitChange(
        batch ->
            IntStream.range(0, 15)
                .forEach(id -> batch.addUpsert(Map.of("id", id, "tag", "a", "seen", 9))));
    assertThat(KeyedTable.of(table).lookUpRows(Map.of("tag", "a")))
        .map(row -> row.get("id"))
        .containsExactly(5L, 6L, 7L, 8L, 9L);
  }

  @Test
  void changesKeyAndPartitionWithoutOldValues() {
    createTable(null, "tag");
    commitChange(addUpsert(5, "a").andThen(addUpsert(7, "a")));

    commitChange(addDelete(5).andThen(addUpsert(6, "a")).andThen(addUpsert(7, "b")));

    assertThat(readTags(5)).isEmpty();
    assertThat(readTags(6)).containsExactly("a");
    assertThat(readTags(7)).containsExactly("b");
  }

  @Test
  void distinguishesOmittedValueFromNull() {
    createTable(null);
    commitChange(
        batch ->
            batch
                .addUpsert(Map.of("id", 1, "tag", "a", "note", "kept"))
                .addUpsert(Map.of("id", 2, "tag", "a", "note", "erased")));
    Map<String, Object> withNull = new HashMap<>(Map.of("id", 2, "tag", "b"));
    withNull.put("note", null);

    commitChange(batch -> batch.addUpsert(Map.of("id", 1, "tag", "b")).addUpsert(withNull));

    assertThat(KeyedTable.of(table).lookUpRows(Map.of("tag", "b")))
        .map(row -> row.get("note"))
        .containsExactly("kept", null);
  }

  @Test
  void givesEachBatchOfGroupItsOwnOutcome() {
    createTable(null);
    table.alterTable(SchemaChange.addColumn("day", PrimitiveType.DATE));
    ChangeBatch outdated =
        createBatch(List.of(batch -> batch.addUpsert(Map.of("id", 2, "tag", "a", "note", "x"))));
    table.alterTable(SchemaChange.dropColumn("note"));
    Object[] unwritableRow = {4L, "a", null, LocalDate.ofEpochDay(Integer.MAX_VALUE)};

    List<CompletableFuture<Committed>> outcomes =
        submitGroup(
            createBatch(List.of(addUpsert(1, "a"))),
            outdated,
            createBatch(List.of(addDelete(1), batch -> batch.addUpsert(Map.of("id", 3)))),
            createBatch(
                List.of(
                    batch -> batch.addUpsert(unwritableRow, BitSet.valueOf(new long[] {0b1111})))),
            createBatch(List.of(addUpsert(5, "a"))));

    assertThatThrownBy(outcomes.get(1)::join).hasMessageContaining("'note' was dropped");
    assertThatThrownBy(outcomes.get(2)::join)
        .hasMessageContaining("required column 'tag' is missing");
    assertThatThrownBy(outcomes.get(3)::join).hasMessageContaining("outside the range");
    CompletableFuture.allOf(outcomes.get(0), outcomes.get(4)).join();
    assertThat(KeyedTable.of(table).lookUpRows(Map.of("tag", "a")))
        .map(row -> row.get("id"))
        .containsExactlyInAnyOrder(1L, 5L);
  }

  @Test
  void refusesBatchAfterKeyChangeUnlessItIsCommitted() {
    createTable(null);
    ChangeBatch changes = createBatch(List.of(addUpsert(1, "a")));
    long version = KeyedTable.of(table).commitBatch(changes, BatchId.of("writer", 0)).version();
    table.alterTable(SchemaChange.setPrimaryKey(List.of("id"), "seen"));

    assertThat(KeyedTable.of(table).commitBatch(changes, BatchId.of("writer", 0)))
        .isEqualTo(new Committed(version, true));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> KeyedTable.of(table).commitBatch(changes, BatchId.of("writer", 1)))
        .withMessageContaining("primary key or sequence column differs");
  }

  @Test
  void refusesBatchOfUnrelatedTable() {
    createTable(null);
    ChangeBatch changes = createBatch(List.of(addUpsert(1, "a")));
    KeyedTable.of(table).commitWithoutBatchId(changes);
    catalog.dropTable("t");
    table =
        catalog.createTable(
            "t", TableDefinition.parseText("id bigint, city string").withPrimaryKey(List.of("id")));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> KeyedTable.of(table).commitWithoutBatchId(changes))
        .withMessageContaining("'tag'");
  }

  @Test
  void pausedSequencerSeesLaterChangesOfItsKeysAndFiles() {
    createTable(null);
    commitChange(addUpsert(1, "a").andThen(addUpsert(2, "a")).andThen(addUpsert(3, "a")));
    CompletableFuture<Committed> paused =
        store.pauseAtUpload(
            () -> submitBatch(createBatch(List.of(addUpsert(1, "late"), addUpsert(9, "late")))));

    try (Catalog other = Catalog.builder().setObjectStore(store.getUnobservedStore()).build()) {
      KeyedTable.of(other.loadTable("t"))
          .commitWithoutBatchId(createBatch(List.of(addDelete(2), addUpsert(9, "b"))));
    }
    store.resumeUploads();
    paused.join();

    assertThat(readTags(2)).isEmpty();
    assertThat(readTags(9)).containsExactly("late");
    assertThat(table.getSnapshot().getRowCount()).isEqualTo(3);
  }

  @Test
  void reportsUnknownOutcomeForRetryDuringOutage() {
    createTable(null);
    ChangeBatch changes = createBatch(List.of(addUpsert(1, "a")));
    BatchId batch = createBatchId();
    KeyedTable.of(table).commitBatch(changes, batch);
    AtomicBoolean hasOutage = new AtomicBoolean();

    try (Catalog other = openCatalog(hasOutage)) {
      KeyedTable retrying = KeyedTable.of(other.loadTable("t"));
      hasOutage.set(true);

      assertThatThrownBy(() -> retrying.commitBatch(changes, batch))
          .isInstanceOf(CommitOutcomeUnknownException.class);
      hasOutage.set(false);
    }
  }

  @Test
  void failsTheQueuedBatchesTogetherDuringAnOutage() {
    createTable(null);
    ChangeBatch changes = createBatch(List.of(addUpsert(1, "a")));
    BatchId batch = createBatchId();
    AtomicBoolean hasOutage = new AtomicBoolean();

    try (Catalog other = openCatalog(hasOutage)) {
      KeyedTable keyed = KeyedTable.of(other.loadTable("t"));
      hasOutage.set(true);
      // Each copy needs a group of its own, whose attempt takes one request timeout.
      List<CompletableFuture<Committed>> outcomes =
          Stream.generate(() -> keyed.commitBatchAsync(changes, batch, null)).limit(8).toList();

      List<Throwable> failures =
          outcomes.stream().map(outcome -> catchThrowable(outcome::join).getCause()).toList();
      hasOutage.set(false);

      assertThat(failures).hasOnlyElementsOfType(CommitOutcomeUnknownException.class);
      assertThat(failures.stream().map(Throwable::getCause).distinct())
          .as("the failures of separate attempts")
          .hasSizeLessThan(5);
    }
  }

  private Catalog openCatalog(AtomicBoolean hasOutage) {
    ObjectStore failingStore =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                hasOutage.get() && method.getReturnType() == CompletableFuture.class
                    ? CompletableFuture.failedFuture(
                        new StorageException("outage", /* retryable= */ true))
                    : method.invoke(store.getUnobservedStore(), arguments));
    return Catalog.builder()
        .setObjectStore(failingStore)
        .setRequestTimeout(Duration.ofSeconds(3))
        .build();
  }

  @Test
  void writesFilesAgainAfterLosingLease() {
    createTable(null);
    CompletableFuture<Committed> paused =
        store.pauseAtUpload(() -> submitBatch(createBatch(List.of(addUpsert(1, "a")))));
    long leaseId = Iterables.getOnlyElement(table.getLeases()).id();

    table.releaseLease(leaseId);
    store.resumeUploads();

    assertThat(paused.join().duplicate()).isFalse();
    assertThat(table.getSnapshot().scanFiles(Predicates.alwaysTrue()))
        .singleElement()
        .matches(file -> file.findUpload().leaseId() != leaseId);
  }

  @Test
  void failsOnlyTheBatchThatNeedsAMissingFile() {
    createTable(null);
    commitChange(addUpsert(1, "a"));
    String path = table.getSnapshot().scanFiles(Predicates.equal("id", 1)).get(0).getPath();
    table.getObjectStore().deleteObjects(List.of(path)).join();

    List<CompletableFuture<Committed>> outcomes =
        submitGroup(
            createBatch(List.of(addUpsert(1, "b"))), createBatch(List.of(addUpsert(5, "b"))));

    assertThatThrownBy(outcomes.get(0)::join).hasMessageContaining(path);
    assertThat(outcomes.get(1).join().duplicate()).isFalse();
    assertThat(readTags(5)).containsExactly("b");
  }

  @Test
  void startsAgainIfAFileWasDeletedAfterItsLeaseClosed() {
    createTable(null);
    try (Sequencer sequencer = createSequencer(table)) {
      submitChange(sequencer, addUpsert(1, "a")).join();
    }
    String path = table.getSnapshot().scanFiles(Predicates.equal("id", 1)).get(0).getPath();
    CompletableFuture<Committed> paused =
        store.pauseAtRead(() -> submitBatch(createBatch(List.of(addUpsert(1, "b")))));
    try (Catalog other = Catalog.builder().setObjectStore(store.getUnobservedStore()).build()) {
      Table handle = other.loadTable("t");
      handle.getLeases().forEach(lease -> handle.releaseLease(lease.id()));
      KeyedTable.of(handle).commitWithoutBatchId(createBatch(List.of(addDelete(1))));
      handle.getObjectStore().deleteObjects(List.of(path)).join();
    }

    store.resumeReads();

    assertThat(paused.join().duplicate()).isFalse();
    assertThat(readTags(1)).containsExactly("b");
  }

  @Test
  void commitsAfterAllOfItsPreparedLeasesHaveClosed() {
    createTable(null);
    // A busy sequencer opens up to ten leases ahead.
    for (int id = 0; id < 50 && table.getLeases().size() < 7; id++) {
      commitChange(addUpsert(id, "a"));
    }
    table.getLeases().forEach(lease -> table.releaseLease(lease.id()));

    commitChange(addUpsert(1, "b"));

    assertThat(readTags(1)).containsExactly("b");
  }

  @Test
  void commitsInOneRoundBesideChangesOfPropertiesAndPartitioning() {
    createTable(null, "tag");
    try (Sequencer sequencer = createSequencer(table)) {
      CompletableFuture<JobResult> paused =
          store.pauseAtUpload(() -> submitChange(sequencer, addUpsert(1, "a")));
      table.alterTable(SchemaChange.setProperty("note", "changed"));
      table.alterTable(SchemaChange.setPartitioning("bucket(4, id)"));
      store.resumeUploads();

      assertThat(paused.join().roundCount()).isOne();
      submitChange(sequencer, addUpsert(1, "b")).join();
    }
    assertThat(readTags(1)).containsExactly("b");
  }

  @Test
  void judgesABatchByThePartitioningOfTheHead() {
    createTable(null, "truncate(1000, seen)");
    for (int id = 0; id < 5; id++) {
      commitChange(addUpsert(id, "a"));
    }
    KeyedTable keyed = KeyedTable.of(table);
    ChangeBatch changes;
    try (Catalog other = Catalog.builder().setObjectStore(store.getUnobservedStore()).build()) {
      Table handle = other.loadTable("t");
      handle.alterTable(SchemaChange.setPartitioning(""));
      changes =
          ChangeBatch.builder(handle.getDefinition())
              .addUpsert(Map.of("id", 1, "tag", "b", "seen", Long.MIN_VALUE))
              .build();
    }

    keyed.commitBatch(changes, createBatchId());

    assertThat(readTags(1)).containsExactly("b");
  }

  @Test
  void pinsVersionsForAtMostAMinuteAfterItIsKilled() {
    createTable(null);
    CompletableFuture<Committed> paused =
        store.pauseAtUpload(() -> submitBatch(createBatch(List.of(addUpsert(1, "a")))));
    Duration timeout = Iterables.getOnlyElement(table.getLeases()).timeout();
    store.resumeUploads();
    paused.join();

    assertThat(timeout).isEqualTo(Duration.ofMinutes(1));
  }

  @Test
  void updatesTheLatestLiveRowOfARepeatedKey() {
    createTable("seen");
    try (Append append = table.beginAppend();
        TableWriter writer =
            new TableWriter(
                table.getDefinition(),
                table.getObjectStore(),
                append.getFileAllocator()::allocatePath,
                WriterOptions.DEFAULT)) {
      for (long id = 1; id <= 2; id++) {
        for (long seen : List.of(10L, 40L, 30L, 20L)) {
          writer.writeRow(new Object[] {id, "old", seen, "seen " + seen});
        }
      }
      append.addFiles(writer.finishFiles());
      append.commitWithoutBatchId();
    }
    try (Transaction deletion = table.beginTransaction()) {
      DataFile file = deletion.scanFiles(Predicates.alwaysTrue()).get(0);
      var vectors =
          new DeletionVectorWriter(
              table.getObjectStore(), deletion.getFileAllocator()::allocateVectorPath);
      deletion.replaceVector(file, vectors.addVector(file, RoaringBitmap.bitmapOf(1), 1));
      vectors.uploadVectors().join();
      deletion.commitWithoutBatchId();
    }

    commitChange(
        batch ->
            batch
                .addUpsert(Map.of("id", 1, "tag", "new", "seen", 35))
                .addUpsert(Map.of("id", 2, "tag", "late", "seen", 35)));

    assertThat(KeyedTable.of(table).lookUpRows(Map.of("id", 1)))
        .containsExactly(Map.of("id", 1L, "tag", "new", "seen", 35L, "note", "seen 30"));
    assertThat(readTags(2)).containsExactly("old", "old", "old", "old");
  }

  @Test
  void passesTheBulkPhaseOfAStatement() {
    createTable(null);
    commitChange(addUpsert(1, "a"));

    try (Transaction statement = table.beginTransaction()) {
      statement
          .getAsync()
          .getLock()
          .acquireForRerun(
              TableService.MAX_RESERVATION, Duration.ofSeconds(1), /* admitsAppends= */ true)
          .join();
      commitChange(addUpsert(1, "b"));
      commitChange(addUpsert(2, "b"));
      compactFiles(CompactionScope.ALL);

      assertThat(table.getSnapshot().getFileCount()).isOne();
      assertThat(table.getLeases().stream().flatMap(lease -> lease.reservations().stream()))
          .singleElement()
          .matches(lock -> lock.endTime().isAfter(table.getClock().instant()));
    }
  }

  @Test
  void competingSequencersAllCommit() {
    createTable(null);

    var unused =
        Transfers.runOnThreads(
            List.of(1, 2, 3, 4),
            4,
            writer -> {
              try (Catalog own =
                      Catalog.builder().setObjectStore(store.getUnobservedStore()).build();
                  Sequencer sequencer = createSequencer(own.loadTable("t"))) {
                for (int index = 0; index < 20; index++) {
                  sequencer
                      .submitBatch(
                          createBatch(
                              List.of(
                                  addUpsert(0, "shared"), addUpsert(100L * writer + index, "own"))),
                          GroupedBatch.of(
                              BatchId.of("writer-" + writer, index), Sequencer.OPERATION))
                      .join();
                }
              }
              return writer;
            });

    assertThat(readTags(0)).containsExactly("shared");
    assertThat(table.getSnapshot().getRowCount()).isEqualTo(81);
    assertThat(table.getLeases()).noneMatch(lease -> lease.pinnedVersion().isPresent());
  }

  @Test
  void readsOnlyUncachedFilesThatMayHoldKey() {
    createTable(null);
    for (int first = 0; first < 30_000; first += 10_000) {
      int firstId = first;
      commitChange(
          batch ->
              IntStream.range(firstId, firstId + 10_000)
                  .forEach(id -> addUpsert(id, "a").accept(batch)));
    }
    String middlePath =
        Iterables.getOnlyElement(table.getSnapshot().scanFiles(Predicates.equal("id", 15_000)))
            .getPath();

    try (Sequencer sequencer = createSequencer(table)) {
      store.readKeys.clear();
      submitChange(sequencer, addDelete(15_000)).join();
      assertThat(store.readKeys).singleElement().asString().endsWith(middlePath);

      store.readKeys.clear();
      submitChange(sequencer, addDelete(19_999)).join();
      assertThat(store.readKeys).isEmpty();
    }
    assertThat(table.getSnapshot().getRowCount()).isEqualTo(29_998);
    assertThat(readTags(19_999)).isEmpty();
  }

  private void createTable(String sequenceColumn, String... partitionColumns) {
    table =
        catalog.createTable(
            "t",
            TableDefinition.parseText(SCHEMA, partitionColumns)
                .withPrimaryKey(List.of("id"), sequenceColumn));
  }

  private Sequencer createSequencer(Table handle) {
    return new Sequencer(
        handle,
        fileStores,
        WriterOptions.DEFAULT,
        new KeyIndex(handle, fileStores, new IndexMemory(1 << 24)));
  }

  private static Consumer<ChangeBatchBuilder> addUpsert(long id, String tag) {
    return batch -> batch.addUpsert(Map.of("id", id, "tag", tag));
  }

  private static Consumer<ChangeBatchBuilder> addDelete(long id) {
    return batch -> batch.addDelete(Map.of("id", id));
  }

  private ChangeBatch createBatch(List<Consumer<ChangeBatchBuilder>> changes) {
    ChangeBatchBuilder builder =
        ChangeBatch.builder(table.getSnapshot().getDefinition()).allowIgnoredChanges();
    changes.forEach(change -> change.accept(builder));
    return builder.build();
  }

  private void commitChange(Consumer<ChangeBatchBuilder> change) {
    submitBatch(createBatch(List.of(change))).join();
  }

  private CompletableFuture<Committed> submitBatch(ChangeBatch changes) {
    return KeyedTable.of(catalog.loadTable("t")).commitBatchAsync(changes, createBatchId(), null);
  }

  private CompletableFuture<JobResult> submitChange(
      Sequencer sequencer, Consumer<ChangeBatchBuilder> change) {
    return sequencer.submitBatch(
        createBatch(List.of(change)), GroupedBatch.of(createBatchId(), Sequencer.OPERATION));
  }

  private synchronized BatchId createBatchId() {
    return BatchId.of("test", batchCount++);
  }

  /** Queues {@code batches} while the sequencer is busy, so that it takes them together. */
  private List<CompletableFuture<Committed>> submitGroup(ChangeBatch... batches) {
    var unused =
        store.pauseAtUpload(() -> submitBatch(createBatch(List.of(addUpsert(-1, "first")))));
    List<CompletableFuture<Committed>> outcomes =
        Stream.of(batches).map(this::submitBatch).toList();
    store.resumeUploads();
    return outcomes;
  }

  private List<Object> readTags(long id) {
    return KeyedTable.of(table).lookUpRows(Map.of("id", id)).stream()
        .map(row -> row.get("tag"))
        .toList();
  }

  private void compactFiles(CompactionScope scope) {
    var copier = new LocalGroupCopier(fileStores, WriterOptions.DEFAULT, 1, ProgressListener.NONE);
    var unused =
        Compactors.createCompactor(
                table,
                fileStores,
                CompactionOptions.DEFAULT.withScope(scope),
                copier,
                ProgressListener.NONE)
            .runPass();
  }
}
