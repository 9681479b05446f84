package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.PredecessorException;
import io.tablelog.client.PreviousBatch;
import io.tablelog.client.Snapshot;
import io.tablelog.client.SourceIdMismatchException;
import io.tablelog.client.Table;
import io.tablelog.client.TableDroppedException;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.file.RowCounts;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimaryKey;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.KeyedModel.KeyChange;
import io.tablelog.data.KeyedModel.Row;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.compaction.CompactionScope;
import io.tablelog.jobs.feed.ChangeFeed;
import io.tablelog.parquet.format.RowLineage;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.ChangeBatchBuilder;
import io.tablelog.sequencer.MarkerEraser;
import io.tablelog.sequencer.Sequencer;
import io.tablelog.sequencer.index.IndexMemory;
import io.tablelog.sequencer.index.KeyIndex;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares two competing sequencers with {@link KeyedModel}, between every other kind of commit.
 */
@Tag("slow")
final class KeyedModelTest extends WarehouseTest {
  private static final int SEED_COUNT = Integer.getInteger("seeds", 12);
  private static final int STEP_COUNT = 50;
  private static final int SEEN_ID = 3;
  private static final int LABEL_ID = 4;

  private record Batch(BatchId id, List<KeyChange> changes, ChangeBatch content) {}

  private final AtomicBoolean injectsFaults = new AtomicBoolean();
  private final FileStores fileStores = new FileStores(Map.of());
  private final List<Sequencer> sequencers = new ArrayList<>();
  private final NavigableMap<Long, KeyedModel> history = new TreeMap<>();
  private final Map<Batch, Long> committedVersions = new LinkedHashMap<>();
  private final Set<Long> usedRowIds = new HashSet<>();
  private Random random;
  private Catalog otherCatalog;
  private IndexMemory memory;
  private Table table;
  private KeyedModel model;

  /** Lags behind changes of the schema, like the definition of a running stream. */
  private TableDefinition writerDefinition;

  private int uniqueNumber;
  private int step;

  /** The last version whose change feed has been checked. */
  private long feedVersion;

  static IntStream listSeeds() {
    return IntStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesSerialExecution(int seed) throws Exception {
    random = new Random(Hashing.murmur3_128().hashInt(seed).asLong());
    long memoryByteCount = List.of(0, 20_000, 1 << 26, 1 << 26).get(seed % 4);
    memory = new IndexMemory(memoryByteCount);
    ObjectStore store = new MemoryObjectStore(InstantSource.system());
    catalog.close();
    catalog = Catalog.builder().setObjectStore(store).build();
    try (fileStores;
        Catalog other =
            Catalog.builder()
                .setObjectStore(FaultyStore.wrapStore(store, new Random(seed), injectsFaults))
                .build()) {
      otherCatalog = other;
      createKeyedTable();
      for (step = 0; step < STEP_COUNT; step++) {
        if (step % 2 == 0) {
          commitBatches();
        } else {
          runOtherJob();
        }
        checkVersion(table.getSnapshot().getVersion());
      }
      sequencers.forEach(Sequencer::close);
    }
    assertThat(memory.getFreeByteCount()).isEqualTo(memoryByteCount);
    assertThat(table.verifyTable().problems()).isEmpty();
  }

  private void createKeyedTable() {
    Schema schema =
        Schema.parseText(
            "id int not null, region string not null, seen int, label string not null, tag string, score int");
    writerDefinition =
        TableDefinition.createDefinition(
                schema,
                chooseElement(
                    List.of(List.of(), List.of("region"), List.of("tag"), List.of("label"))))
            .applyChanges(chooseKey());
    table = catalog.createTable("t", writerDefinition);
    model = new KeyedModel();
    feedVersion = table.getSnapshot().getVersion();
    for (Table handle : List.of(table, otherCatalog.loadTable("t"))) {
      sequencers.add(
          new Sequencer(
              handle, fileStores, WriterOptions.DEFAULT, new KeyIndex(handle, fileStores, memory)));
    }
  }

  private SchemaChange chooseKey() {
    return SchemaChange.setPrimaryKey(
        random.nextBoolean() ? List.of("id") : List.of("region", "id"),
        random.nextInt(3) > 0 ? "seen" : null);
  }

  /** Submits new batches, blind reruns, and concurrent copies of one batch. */
  private void commitBatches() {
    injectsFaults.set(random.nextInt(4) == 0);
    List<Map.Entry<Batch, CompletableFuture<JobResult>>> submissions = new ArrayList<>();
    for (int count = 1 + random.nextInt(6); count > 0; count--) {
      int choice = random.nextInt(8);
      Batch batch =
          choice == 0 && !committedVersions.isEmpty()
              ? chooseElement(committedVersions.keySet())
              : choice == 1 && !submissions.isEmpty()
                  ? chooseElement(submissions).getKey()
                  : createBatch();
      submissions.add(
          Map.entry(
              batch,
              chooseElement(sequencers).submitBatch(batch.content(), createMember(batch.id()))));
    }
    Map<BatchId, Batch> newBatches = new HashMap<>();
    Set<Batch> rejected = new HashSet<>();
    for (var submission : submissions) {
      Batch batch = submission.getKey();
      try {
        long version = submission.getValue().join().version();
        if (committedVersions.putIfAbsent(batch, version) == null) {
          newBatches.put(batch.id(), batch);
        }
        assertThat(version).isEqualTo(committedVersions.get(batch));
      } catch (CompletionException e) {
        assertThat(e.getCause()).hasMessageContaining("required column 'label' is missing");
        assertThat(newBatches.containsKey(batch.id()) || !committedVersions.containsKey(batch))
            .isTrue();
        rejected.add(batch);
      }
    }
    injectsFaults.set(false);
    replayLog(newBatches, rejected);
  }

  /**
   * Applies the batches in their logged order. A rejected batch must be invalid in some version.
   */
  private void replayLog(Map<BatchId, Batch> newBatches, Set<Batch> rejected) {
    PrimaryKey key = writerDefinition.findPrimaryKey().orElseThrow();
    Runnable explainRejections =
        () ->
            rejected.removeIf(
                batch -> !model.copyModel().applyChanges(key, batch.changes(), LABEL_ID));
    explainRejections.run();
    for (HistoryEntry entry :
        table.readHistory(
            history.isEmpty() ? 0 : history.lastKey(), table.getSnapshot().getVersion())) {
      for (var member : entry.members()) {
        int oldRowCount = model.getRows().size();
        assertThat(model.applyChanges(key, newBatches.remove(member.batch()).changes(), LABEL_ID))
            .isTrue();
        RowCounts counts = member.rowCounts().orElseThrow();
        assertThat(counts.ignoredRowCount()).isEqualTo(model.getIgnoredCount());
        assertThat(counts.insertedRowCount() - counts.deletedRowCount())
            .isEqualTo(model.getRows().size() - oldRowCount);
      }
      checkVersion(entry.version());
      explainRejections.run();
    }
    assertThat(newBatches).isEmpty();
    assertThat(rejected).isEmpty();
  }

  private void runOtherJob() throws Exception {
    switch (random.nextInt(23)) {
      case 0, 1 -> commitStatement(engine.appendRows(table, createRows(8)));
      case 2 -> commitStatement(engine.mergeRows(table, createRows(1), List.of("id")));
      case 3, 18, 19 -> deleteRows(chooseElement(List.of("id < 4", "tag IS NULL", "seen < 1000")));
      case 20 -> {
        commitStatement(engine.deleteRows(table, "true"));
        model.clearMarkers();
      }
      case 21 -> commitStatement(engine.overwriteRows(table, createRows(0), "id > 6"));
      case 22 ->
          commitStatement(
              engine.updateRows(table, Map.of("seen", "seen - 9 + 9 * (seen < 9)::INT"), "id < 6"));
      case 4, 5 ->
          compactFiles(
              chooseElement(
                  List.of(CompactionScope.SMALL_FILES, CompactionScope.ALL, CompactionScope.DUE)));
      case 6 -> purgeTable();
      case 7, 8 -> {
        long version = chooseElement(history.keySet());
        table.restoreVersion(version);
        model = history.get(version).copyModel();
      }
      case 9, 10 -> changeSchema();
      case 11 -> {
        table.alterTable(chooseKey());
        writerDefinition = table.getSnapshot().getDefinition();
      }
      case 12 -> importRows();
      case 13 -> resumePausedPredecessor();
      case 14 -> writerDefinition = table.getSnapshot().getDefinition();
      case 15, 16 ->
          table.alterTable(
              SchemaChange.setPartitioning(
                  chooseElement(
                      List.of("", "tag", "bucket(2, id)", "region, truncate(10, seen)"))));
      default -> recreateTable();
    }
  }

  /** Other tests check a statement's rows. Here it must only leave the markers in effect. */
  private void commitStatement(Job job) {
    JobResult result = job.commitWithoutBatchId();
    List<Row> rows = readRows(table.getSnapshot());
    checkCounts(result, rows);
    model.setRows(rows);
  }

  private void deleteRows(String condition) {
    JobResult result = engine.deleteRows(table, condition).commitWithoutBatchId();
    List<Row> rows = readRows(table.getSnapshot());
    checkCounts(result, rows);
    model.deleteRows(table.getDefinition().findPrimaryKey().orElseThrow(), rows);
  }

  private void checkCounts(JobResult result, List<Row> rows) {
    Set<Long> oldIds = model.getRows().stream().map(Row::rowId).collect(Collectors.toSet());
    long keptCount = rows.stream().filter(row -> oldIds.contains(row.rowId())).count();
    RowCounts counts = result.rowCounts().orElseThrow();
    assertThat(counts.insertedRowCount()).isEqualTo(rows.size() - keptCount);
    assertThat(counts.deletedRowCount()).isEqualTo(oldIds.size() - keptCount);
    assertThat(table.readHistory(result.version() - 1, result.version()))
        .allMatch(entry -> entry.rowCounts().equals(result.rowCounts()));
  }

  private void compactFiles(CompactionScope scope) {
    var unused =
        engine
            .createCompactor(
                table,
                CompactionOptions.DEFAULT
                    .withScope(scope)
                    .withSortColumns(random.nextBoolean() ? List.of("id") : List.of()))
            .runPass();
  }

  private void purgeTable() {
    var unusedCount = new MarkerEraser(table, fileStores).eraseKeys();
    compactFiles(CompactionScope.DELETED_ROWS);
    assertThat(table.getSnapshot().scanFiles(Predicates.alwaysTrue()))
        .allMatch(file -> file.getDeletedRowCount() == 0 || MarkerFiles.holdsDigests(file));
    checkFeed(table.getSnapshot().getVersion());
    model.retainMarkers(table.getDefinition().findPrimaryKey().orElseThrow());
    var unused =
        table.runCleanup(
            CleanupOptions.DEFAULT
                .withRetention(Duration.ZERO)
                .withFullSweep(true)
                .withErasesNow(true));
    if (history.headMap(table.getSnapshot().getOldestRetainedVersion()).values().stream()
        .anyMatch(expired -> !expired.getRows().isEmpty())) {
      assertThatThrownBy(() -> Iterables.size(ChangeFeed.planSplits(table, 0, feedVersion)))
          .isInstanceOf(VersionUnavailableException.class)
          .hasMessageContaining("have expired");
    }
    history.clear();
  }

  private void changeSchema() {
    table.alterTable(
        chooseElement(
            List.of(
                SchemaChange.addColumn("added" + uniqueNumber++, PrimitiveType.INT),
                SchemaChange.renameColumn(
                    table.getDefinition().getSchema().getField(6).name(), "score" + uniqueNumber++),
                SchemaChange.widenColumn("id", PrimitiveType.BIGINT),
                SchemaChange.widenColumn("seen", PrimitiveType.BIGINT))));
  }

  private void importRows() throws Exception {
    String root = "import" + uniqueNumber++;
    String partition =
        table
            .getDefinition()
            .getPartitionSpec()
            .listIdentityColumns(table.getDefinition().getSchema())
            .stream()
            .map(field -> "/" + field.name() + "=a")
            .collect(Collectors.joining());
    writeParquet(
        root + partition + "/rows.parquet",
        "SELECT range::INT AS id, 'a' AS region, %s AS seen, 'a' AS label, 'a' AS tag FROM range(3, 9)"
            .formatted(step));
    Runnable runImport =
        () -> commitStatement(engine.importFiles(table, directory.resolve(root).toString()));
    if (table.getDefinition().getPartitioning().specs().size() == 1) {
      runImport.run();
    } else {
      assertThatThrownBy(runImport::run).hasMessageContaining("append the files instead");
    }
  }

  /** A replacement commits batches 0 and 1, and then the paused writer sends its own 0 and 2. */
  private void resumePausedPredecessor() {
    String writerId = "stream" + uniqueNumber++;
    ChangeBatch empty = ChangeBatch.builder(writerDefinition).build();
    ChangeBatch stale =
        ChangeBatch.builder(writerDefinition)
            .allowIgnoredChanges()
            .addUpsert(Map.of("id", 1, "region", "a", "seen", 999, "label", "stale"))
            .build();
    sequencers
        .get(0)
        .submitBatch(
            empty,
            createMember(new BatchId(writerId, 0, "new")).withPredecessor(PreviousBatch.NONE))
        .join();
    sequencers
        .get(0)
        .submitBatch(
            empty,
            createMember(new BatchId(writerId, 1, "new"))
                .withPredecessor(new PreviousBatch(0, "new")))
        .join();

    assertThatThrownBy(
            sequencers.get(1).submitBatch(stale, createMember(new BatchId(writerId, 0, "old")))
                ::join)
        .hasCauseInstanceOf(SourceIdMismatchException.class);
    assertThatThrownBy(
            sequencers
                    .get(1)
                    .submitBatch(
                        stale,
                        createMember(new BatchId(writerId, 2, "old"))
                            .withPredecessor(new PreviousBatch(1, "old")))
                ::join)
        .hasCauseInstanceOf(PredecessorException.class);
  }

  private void recreateTable() {
    List<Sequencer> stale = List.copyOf(sequencers);
    Batch batch = createBatch();
    catalog.dropTable("t");
    sequencers.clear();
    history.clear();
    committedVersions.clear();
    usedRowIds.clear();
    createKeyedTable();
    for (Sequencer sequencer : stale) {
      assertThatThrownBy(sequencer.submitBatch(batch.content(), createMember(batch.id()))::join)
          .cause()
          .isInstanceOfAny(TableDroppedException.class, TableNotFoundException.class);
      sequencer.close();
    }
  }

  private Batch createBatch() {
    ChangeBatchBuilder builder = ChangeBatch.builder(writerDefinition).allowIgnoredChanges();
    List<KeyChange> changes = new ArrayList<>();
    for (int count = random.nextInt(8); count > 0; count--) {
      boolean isDelete = random.nextInt(4) == 0;
      boolean isPartial = random.nextInt(3) == 0;
      Map<String, Object> row = new HashMap<>();
      Map<Integer, String> values = new HashMap<>();
      for (Field field : writerDefinition.getSchema().getFields()) {
        if (field.id() <= SEEN_ID
            || (!isDelete && (!isPartial || random.nextInt(field.id() == LABEL_ID ? 5 : 2) > 0))) {
          Object value = chooseValue(field);
          row.put(field.name(), value);
          values.put(field.id(), value == null ? null : value.toString());
        }
      }
      changes.add(new KeyChange(isDelete, values));
      builder = isDelete ? builder.addDelete(row) : builder.addUpsert(row);
    }
    ChangeBatch content = builder.build();
    return new Batch(
        BatchId.of("writer" + uniqueNumber++, 0),
        changes,
        random.nextBoolean() ? content : ChangeBatch.fromBytes(content.toBytes()));
  }

  private RowSource createRows(int rowCount) {
    List<Field> fields = table.getSnapshot().getDefinition().getSchema().getFields();
    return RowSource.ofRows(
        Stream.generate(
                () ->
                    fields.stream()
                        .map(
                            field ->
                                field.id() == SEEN_ID && random.nextInt(4) == 0
                                    ? null
                                    : chooseValue(field))
                        .toList())
            .limit(rowCount)
            .toList());
  }

  private Object chooseValue(Field field) {
    if (field.id() == SEEN_ID) {
      return step + random.nextInt(12);
    }
    if (field.nullable() && random.nextInt(4) == 0) {
      return null;
    }
    return field.type() == PrimitiveType.STRING
        ? chooseElement(List.of("a", "b"))
        : random.nextInt(12);
  }

  /** Compares a version with the model, which then learns the ids of new rows. */
  private void checkVersion(long version) {
    List<Row> actual = readRows(table.getSnapshotAt(version));
    model.getRows().forEach(row -> usedRowIds.add(row.rowId()));
    assertThat(
            actual.stream()
                .map(row -> usedRowIds.contains(row.rowId()) ? row : new Row(null, row.values())))
        .as("step %s, version %s", step, version)
        .containsExactlyInAnyOrderElementsOf(model.getRows());
    model.setRows(actual);
    actual.forEach(row -> usedRowIds.add(row.rowId()));
    history.put(version, model.copyModel());
    checkFeed(version);
  }

  private void checkFeed(long throughVersion) {
    if (feedVersion < throughVersion) {
      FeedCheck.checkRange(table, fileStores, feedVersion, throughVersion);
      feedVersion = throughVersion;
    }
  }

  private List<Row> readRows(Snapshot snapshot) {
    List<Field> fields =
        Lists.asList(
            RowLineage.ROW_ID,
            snapshot.getDefinition().getSchema().getFields().toArray(Field[]::new));
    List<Row> rows = new ArrayList<>();
    new TableReader(snapshot.getDefinition(), table.getObjectStore(), fileStores)
        .openFiles(snapshot.scanFiles(Predicates.alwaysTrue()), fields)
        .forEachRemaining(
            reader ->
                reader.readRows(
                    (row, position) -> {
                      Map<Integer, String> values = new HashMap<>();
                      for (int index = 1; index < row.length; index++) {
                        if (row[index] != null) {
                          values.put(fields.get(index).id(), row[index].toString());
                        }
                      }
                      rows.add(new Row((Long) row[0], values));
                    }));
    return rows;
  }

  private static GroupedBatch createMember(BatchId id) {
    return GroupedBatch.of(id, Sequencer.OPERATION);
  }

  private <T> T chooseElement(Collection<T> elements) {
    return Iterables.get(elements, random.nextInt(elements.size()));
  }
}
