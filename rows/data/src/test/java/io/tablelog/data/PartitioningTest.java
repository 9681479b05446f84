package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.TableWrite;
import io.tablelog.client.Transaction;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.data.KeyedModel.Row;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.compaction.CompactionScope;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Partition transforms and changes of the partitioning. */
@Tag("slow")
final class PartitioningTest extends WarehouseTest {
  private static final List<String> PARTITIONINGS =
      List.of(
          "",
          "tag",
          "day(ts)",
          "month(ts), tag",
          "hour(ts)",
          "year(ts), bucket(3, id)",
          "day(ts), bucket(4, id)",
          "bucket(2, tag)",
          "truncate(10, id)",
          "truncate(1, tag), tag",
          "tag, bucket(3, id)");
  private static final List<String> TAGS = Arrays.asList("a", "ab", "b", "", null);

  private record Row(int id, Instant ts, String tag) {
    List<?> toList() {
      return createRow(id, ts, tag);
    }
  }

  private record Condition(String sql, java.util.function.Predicate<Row> test) {}

  private Random random;
  private int nextId = -40;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesAListOfRows(int seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    Table table = createPartitionedTable();
    TableDefinition firstDefinition = table.getDefinition();
    List<Row> model = new ArrayList<>();
    Map<Long, List<Row>> history = new LinkedHashMap<>();
    for (int step = 0; step < 54; step++) {
      history.put(table.getSnapshot().getVersion(), List.copyOf(model));
      Condition condition = chooseCondition();
      List<Row> rows = IntStream.range(0, 6).mapToObj(index -> generateRow(nextId++)).toList();
      switch (random.nextInt(16)) {
        case 0, 1 -> table.alterTable(SchemaChange.setPartitioning(chooseElement(PARTITIONINGS)));
        case 2 -> {
          engine.deleteRows(table, condition.sql()).commitWithoutBatchId();
          model.removeIf(condition.test());
        }
        case 3 -> {
          engine.updateRows(table, Map.of("tag", "'b'"), condition.sql()).commitWithoutBatchId();
          model.replaceAll(
              row -> condition.test().test(row) ? new Row(row.id(), row.ts(), "b") : row);
        }
        case 4 -> {
          Row merged = generateRow(model.isEmpty() ? nextId++ : chooseElement(model).id());
          engine
              .mergeRows(table, createSource(merged.toList()), List.of("id"))
              .commitWithoutBatchId();
          model.removeIf(row -> row.id() == merged.id());
          model.add(merged);
        }
        case 5 -> {
          var unused =
              engine
                  .createCompactor(table, CompactionOptions.DEFAULT.withScope(CompactionScope.ALL))
                  .runPass();
          assertThat(listFiles(table)).map(DataFile::getPartition).doesNotHaveDuplicates();
          assertThat(table.getSnapshot().getDeletedRowCount()).isZero();
        }
        case 6 -> {
          long version = chooseElement(List.copyOf(history.keySet()));
          table.restoreVersion(version);
          model = new ArrayList<>(history.get(version));
        }
        case 7 -> {
          var unused =
              table.runCleanup(
                  CleanupOptions.DEFAULT
                      .withRetention(Duration.ZERO)
                      .withFullSweep(true)
                      .withErasesNow(true));
          history.clear();
        }
        case 8 -> {
          // A stream that has not read the definition since the table's creation.
          try (TableWrite write = uploadRows(table, firstDefinition, rows)) {
            write.commitWithoutBatchId();
          }
          model.addAll(rows);
        }
        case 9 -> {
          // A writer stops after its upload, and is rerun under another specification.
          BatchId batch = BatchId.of("writer", step);
          try (TableWrite original = uploadRows(table, table.getDefinition(), rows)) {
            table.alterTable(SchemaChange.setPartitioning(chooseElement(PARTITIONINGS)));
            try (TableWrite rerun = uploadRows(table, table.getSnapshot().getDefinition(), rows)) {
              rerun.commitBatch(batch);
            }
            if (random.nextBoolean()) {
              original.commitBatch(batch);
            }
          }
          model.addAll(rows);
        }
        case 10 -> {
          // An upload under a new specification commits after a restore of an earlier version.
          long version = chooseElement(List.copyOf(history.keySet()));
          table.alterTable(SchemaChange.setPartitioning(chooseElement(PARTITIONINGS)));
          try (TableWrite write = uploadRows(table, table.getSnapshot().getDefinition(), rows)) {
            table.restoreVersion(version);
            write.commitWithoutBatchId();
          }
          model = new ArrayList<>(history.get(version));
          model.addAll(rows);
        }
        case 11 -> {
          // The next table of that name reuses the specification ids. Most runs keep their table.
          if (random.nextInt(4) == 0) {
            assertThat(table.verifyTable().problems()).isEmpty();
            try (TableWrite write = uploadRows(table, firstDefinition, rows)) {
              catalog.dropTable("t");
              table = createPartitionedTable();
              assertThatThrownBy(write::commitWithoutBatchId).hasMessageContaining("dropped");
            }
            firstDefinition = table.getDefinition();
            model.clear();
            history.clear();
          }
        }
        default -> {
          for (int attempt = 0; attempt < 2; attempt++) {
            engine
                .appendRows(
                    table, createSource(rows.stream().map(Row::toList).toArray(List<?>[]::new)))
                .commitBatch(BatchId.of("writer", step));
          }
          model.addAll(rows);
        }
      }
      for (Condition query :
          List.of(new Condition("true", row -> true), chooseCondition(), chooseCondition())) {
        assertThat(queryRows("SELECT id FROM t WHERE " + query.sql()))
            .as("step=%s: %s", step, query.sql())
            .containsExactlyInAnyOrderElementsOf(
                model.stream().filter(query.test()).map(row -> createRow(row.id())).toList());
      }
      // A new process derives the specifications from the checkpoint and the log tail.
      try (Catalog other = Catalog.openWarehouse(catalog.getObjectStore().getLocation(""))) {
        Predicate predicate = engine.parsePredicate(firstDefinition.getSchema(), condition.sql());
        assertThat(other.loadTable("t").getSnapshot().scanFiles(predicate))
            .containsExactlyElementsOf(
                table
                    .getSnapshot()
                    .withStatistics(StatisticsSelection.of(Set.of(1, 2, 3)))
                    .scanFiles(Predicates.alwaysTrue())
                    .stream()
                    .filter(predicate.bindToSchema(firstDefinition.getSchema())::mayMatch)
                    .toList());
      }
    }
    assertThat(table.verifyTable().problems()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"year", "month", "day", "hour"})
  void roundsDownBefore1970(String function) {
    Table table = createTable("id int, ts timestamp", function + "(ts)");
    List<Instant> times =
        List.of(
            Instant.EPOCH.minusNanos(1000), Instant.EPOCH, Instant.parse("1955-05-05T00:00:00Z"));
    appendRows(
        table, createRow(0, times.get(0)), createRow(1, times.get(1)), createRow(2, times.get(2)));
    assertThat(table.getSnapshot().scanFiles(Predicates.equal("ts", times.get(0))))
        .map(file -> file.getPartition().getValue(0))
        .containsExactly(Value.ofLong(-1));
    for (int id = 0; id < times.size(); id++) {
      assertThat(queryRows("SELECT id FROM t WHERE ts = TIMESTAMPTZ '" + times.get(id) + "'"))
          .containsExactly(createRow(id));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"int | -2147483648", "bigint | -9223372036854775808", "decimal(5,0) | -99999"})
  void truncatesNegativeNumbersWithoutOverflow(String type, BigDecimal minimum) {
    Table table = createTable("x " + type, "truncate(1000, x)");
    appendRows(table, createRow(-1), createRow(-1000));
    assertThatThrownBy(() -> appendRows(table, createRow(minimum)))
        .hasMessageContaining("truncate(1000, x)");
    assertThat(listFiles(table))
        .map(file -> file.getPartition().getValue(0))
        .containsExactly(Value.ofLong(-1000));
    assertThat(queryRows("SELECT x FROM t WHERE x < 0")).hasSize(2);
  }

  @Test
  void separatesEqualTuplesOfDifferentSpecifications() {
    Table table = createTable("a int, b int");
    for (String terms : List.of("a", "a, b", "b, a")) {
      table.alterTable(SchemaChange.setPartitioning(terms));
      for (int count = 0; count < 2; count++) {
        appendRows(
            table, createRow(1, 2), createRow(2, 1), createRow(1, null), createRow(null, null));
      }
    }
    var unused =
        engine
            .createCompactor(table, CompactionOptions.DEFAULT.withScope(CompactionScope.ALL))
            .runPass();
    assertThat(listFiles(table)).hasSize(3 + 4 + 4);
    assertThat(queryRows("SELECT 1 FROM t WHERE a = 1 AND b IS NULL")).hasSize(6);
    assertThat(queryRows("SELECT 1 FROM t WHERE a = 1 AND b = 2")).hasSize(6);
  }

  @Test
  void conflictsOnlyWithTheBucketThatItRead() throws Exception {
    Table table = createTable("id bigint", "bucket(4, id)");
    // The conversion from int takes this file through DuckDB.
    appendFile(table, writeParquet("input.parquet", "SELECT range::INT AS id FROM range(100)"));
    assertThat(listFiles(table)).hasSize(4);
    PartitionField field = table.getDefinition().getPartitionSpec().fields().get(0);
    List<?>[] otherRows =
        IntStream.range(0, 100)
            .filter(id -> field.applyTransform(id) != field.applyTransform(50))
            .mapToObj(id -> createRow(id))
            .toArray(List<?>[]::new);
    try (Transaction accepted = table.beginTransaction();
        Transaction refused = table.beginTransaction()) {
      List<DataFile> files = accepted.scanFiles(Predicates.equal("id", 50));
      assertThat(files).hasSize(1);
      accepted.removeFiles(files);
      refused.removeFiles(refused.scanFiles(Predicates.equal("id", otherRows[0].get(0))));
      appendRows(table, otherRows);
      accepted.commitWithoutBatchId();
      assertThatThrownBy(refused::commitWithoutBatchId)
          .hasMessageContaining("partitions: bucket(4, id)=");
    }
  }

  @Test
  void refusesUnsupportedChanges() throws Exception {
    Table table = createTable("id int, d date, f double", "day(d)");
    table.alterTable(SchemaChange.setPartitioning("id"));
    Map.of(
            "hour(d)",
            "does not support",
            "bucket(0, id)",
            "an integer from 1",
            "week(d)",
            "Unknown partition transform",
            "day(d), month(d)",
            "only one of",
            "bucket(2, f)",
            "floating-point",
            "day(d",
            "Cannot parse")
        .forEach(
            (terms, message) ->
                assertThatThrownBy(() -> table.alterTable(SchemaChange.setPartitioning(terms)))
                    .hasMessageContaining(message));
    assertThatThrownBy(() -> table.alterTable(SchemaChange.dropColumn("d")))
        .hasMessageContaining("former partition column");
    String location = writeParquet("import/rows.parquet", "SELECT 1 AS id").getParent().toString();
    assertThatThrownBy(() -> engine.importFiles(table, location).commitWithoutBatchId())
        .hasMessageContaining("append the files instead");
    assertThat(table.getSnapshot().getVersion()).isEqualTo(2);
  }

  private Table createPartitionedTable() {
    return createTable(
        "id int, ts timestamp, tag string",
        PartitionSpec.splitTerms(chooseElement(PARTITIONINGS)).toArray(String[]::new));
  }

  /** Returns an uncommitted append of {@code rows}, partitioned as in {@code definition}. */
  private static TableWrite uploadRows(Table table, TableDefinition definition, List<Row> rows) {
    TableWrite write = table.beginAppend();
    try (TableWriter writer =
        new TableWriter(
            definition,
            table.getObjectStore(),
            write.getFileAllocator()::allocatePath,
            WriterOptions.DEFAULT)) {
      rows.forEach(row -> writer.writeRow(row.toList().toArray()));
      write.addFiles(writer.finishFiles());
    }
    return write;
  }

  private Row generateRow(int id) {
    return new Row(id, random.nextInt(8) == 0 ? null : chooseTime(), chooseElement(TAGS));
  }

  /** Returns a time at or next to the start of a partition. */
  private Instant chooseTime() {
    return Instant.ofEpochSecond(43_200L * random.nextInt(-3, 4))
        .plusNanos(1000L * random.nextInt(-1, 2));
  }

  private Condition chooseCondition() {
    Instant time = chooseTime();
    int id = random.nextInt(-41, nextId);
    return switch (random.nextInt(10)) {
      case 0 ->
          new Condition(
              "ts < TIMESTAMPTZ '" + time + "'",
              row -> row.ts() != null && row.ts().isBefore(time));
      case 1 ->
          new Condition(
              "ts >= TIMESTAMPTZ '" + time + "'",
              row -> row.ts() != null && !row.ts().isBefore(time));
      case 2 -> new Condition("ts IS NULL", row -> row.ts() == null);
      case 3 ->
          new Condition(
              "id IN (%s, %s)".formatted(id, id + 7), row -> row.id() == id || row.id() == id + 7);
      case 4 -> new Condition("id > " + id, row -> row.id() > id);
      case 5 -> new Condition("tag = 'ab'", row -> Objects.equals(row.tag(), "ab"));
      case 6 -> new Condition("tag <> 'a'", row -> row.tag() != null && !row.tag().equals("a"));
      default -> {
        Condition left = chooseCondition();
        Condition right = chooseCondition();
        yield random.nextBoolean()
            ? new Condition(
                "(" + left.sql() + " OR " + right.sql() + ")", left.test().or(right.test()))
            : new Condition(
                "(" + left.sql() + " AND " + right.sql() + ")", left.test().and(right.test()));
      }
    };
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
