package io.tablelog.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.Table;
import io.tablelog.client.TableWrite;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.parquet.format.RowLineage;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.time.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** A table of {@link Row}s in memory, with the writers that run beside statements. */
final class TestTable implements AutoCloseable {
  /** Lets a deserialized engine find its store. */
  private static final Map<String, ObjectStore> STORES = new ConcurrentHashMap<>();

  private final String id = UUID.randomUUID().toString();
  private final Catalog catalog;
  private final Table table;
  private final TableDefinition definition;
  private final TableReader reader;

  TestTable(boolean partitioned, boolean allowsVectors) {
    this(new MemoryObjectStore(Clock.systemUTC()), partitioned, allowsVectors);
  }

  TestTable(ObjectStore store, boolean partitioned, boolean allowsVectors) {
    catalog =
        Catalog.builder().setObjectStore(store).setScheduler(createCountingScheduler()).build();
    definition =
        (partitioned
                ? TableDefinition.parseText(Row.SCHEMA, "part")
                : TableDefinition.parseText(Row.SCHEMA))
            .withProperties(
                Map.of(TableProperties.DELETION_VECTORS, Boolean.toString(allowsVectors)));
    table = catalog.createTable("t", definition);
    reader = new TableReader(definition, table.getObjectStore(), new FileStores(Map.of()));
    STORES.put(id, table.getObjectStore());
  }

  static ObjectStore findStore(String tableId) {
    return STORES.get(tableId);
  }

  /** Names files in the order of their creation, so that scans list them alike in each run. */
  private static Scheduler createCountingScheduler() {
    AtomicLong counter = new AtomicLong();
    return com.google.common.reflect.Reflection.newProxy(
        Scheduler.class,
        (proxy, method, arguments) ->
            method.getName().equals("createUniqueId")
                ? HexFormat.of().toHexDigits(counter.incrementAndGet())
                : method.invoke(SystemScheduler.getInstance(), arguments));
  }

  Table getTable() {
    return table;
  }

  MergeEngine createEngine(
      Merge merge, long hashMask, int maxFileRowCount, boolean singleThreaded) {
    return new MergeEngine(
        id,
        merge,
        definition.getSchema().getFields(),
        hashMask,
        maxFileRowCount,
        singleThreaded,
        Integer.MAX_VALUE);
  }

  void appendRows(List<Row> rows) {
    commitRows(table.beginAppend(), rows);
  }

  void commitRows(TableWrite write, List<Row> rows) {
    try (write;
        TableWriter writer = createWriter(write, false)) {
      rows.forEach(row -> writer.writeRow(row.toArray()));
      write.addFiles(writer.finishFiles());
      write.commitWithoutBatchId();
    }
  }

  /** Commits a group that replaces all of the table's rows. */
  void commitGroup(List<Row> rows) {
    try (Transaction transaction = table.beginTransaction();
        TableWriter writer = createWriter(transaction, false)) {
      rows.forEach(row -> writer.writeRow(row.toArray()));
      transaction.removeFiles(transaction.scanFiles(Predicates.alwaysTrue()));
      transaction.addFiles(writer.finishFiles());
      BatchId batch = BatchId.of("stream", transaction.getSnapshot().getVersion());
      transaction.getAsync().commitGroup(List.of(GroupedBatch.of(batch, "upsert"))).join();
    }
  }

  /** Rewrites each file with probability {@code share}, and shuffles the rows. */
  void compactFiles(Random random, double share) {
    try (Transaction transaction = table.beginTransaction();
        TableWriter writer = createWriter(transaction, true)) {
      List<DataFile> files =
          transaction.scanFilesForCompaction(Predicates.alwaysTrue()).stream()
              .sorted(Backlog.OLDEST_FIRST)
              .filter(file -> random.nextDouble() < share)
              .toList();
      List<Object[]> rows = readArrays(files);
      Collections.shuffle(rows, random);
      rows.forEach(writer::writeRow);
      transaction.removeFiles(files);
      transaction.addFiles(writer.finishFiles());
      transaction.commitWithoutBatchId();
    }
  }

  List<StoredRow> readRows(long version) {
    return readArrays(table.getSnapshotAt(version).scanFiles(Predicates.alwaysTrue())).stream()
        .map(values -> new StoredRow(Row.fromArray(values), (Long) values[3], (Long) values[4]))
        .toList();
  }

  long sumValues(long version) {
    AtomicLong sum = new AtomicLong();
    reader
        .openFiles(
            table.getSnapshotAt(version).scanFiles(Predicates.alwaysTrue()),
            definition.getSchema().getFields())
        .forEachRemaining(
            file ->
                file.readRows((values, position) -> sum.addAndGet(Row.fromArray(values).value())));
    return sum.get();
  }

  /** Checks that {@code version} has the rows and the lineage of a serial run on the one before. */
  void checkSerialResult(Merge merge, long version) {
    List<StoredRow> before = readRows(version - 1);
    List<StoredRow> after = readRows(version);
    assertThat(after).extracting(StoredRow::rowId).doesNotContainNull().doesNotHaveDuplicates();
    Set<Long> knownIds = before.stream().map(StoredRow::rowId).collect(Collectors.toSet());
    Multiset<StoredRow> actual = HashMultiset.create();
    after.forEach(
        row ->
            actual.add(
                knownIds.contains(row.rowId())
                    ? row
                    : new StoredRow(row.row(), null, row.version())));
    Multiset<StoredRow> expected = HashMultiset.create(merge.applySerially(before, version));
    assertThat(actual)
        .withFailMessage(
            () ->
                "Version %s has %s instead of %s, after %s"
                    .formatted(
                        version,
                        Multisets.difference(actual, expected),
                        Multisets.difference(expected, actual),
                        merge))
        .isEqualTo(expected);
  }

  @Override
  public void close() {
    STORES.remove(id);
    catalog.close();
  }

  private List<Object[]> readArrays(List<DataFile> files) {
    List<Object[]> rows = new ArrayList<>();
    reader
        .openFiles(files, RowLineage.appendColumns(definition.getSchema().getFields()))
        .forEachRemaining(file -> file.readRows((values, position) -> rows.add(values)));
    return rows;
  }

  private TableWriter createWriter(TableWrite write, boolean hasLineage) {
    return new TableWriter(
        definition,
        table.getObjectStore(),
        write.getFileAllocator()::allocatePath,
        WriterOptions.DEFAULT.withLineage(hasLineage));
  }
}
