package io.tablelog.data;

import static io.tablelog.data.engine.Sql.quoteText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.BatchId;
import io.tablelog.client.SourceIdMismatchException;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.Value;
import io.tablelog.data.input.RowSource;
import io.tablelog.data.query.QueryResult;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.compaction.CompactionOptions;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AppendTest extends WarehouseTest {
  private static final String ALL_TYPES =
      """
      b boolean, i int, l bigint not null, f float, d double, s string, y binary, day date,
      ts timestamp, ntz timestamp_ntz, small decimal(5, 2), big decimal(38, 10),
      "it's ""odd"" {" list<struct<x int, at timestamp_ntz, m map<date, list<decimal(30, 5)>>>>, file_index int
      """;

  private static List<Object> createFullRow() {
    return createRow(
        true,
        Integer.MIN_VALUE,
        Long.MAX_VALUE,
        0.1f,
        -0.0,
        "a'\"\0\n😀",
        new byte[] {0, -1, '\\'},
        LocalDate.of(1, 1, 1),
        Instant.parse("1969-12-31T23:59:59.999999Z"),
        LocalDateTime.parse("2024-03-31T02:30"),
        new BigDecimal("-999.99"),
        new BigDecimal("1234567890123456789012345678.0123456789"),
        createRow(
            null,
            Map.of(
                "x",
                1,
                "at",
                LocalDateTime.parse("2024-03-31T02:30:00.000001"),
                "m",
                Map.of(LocalDate.of(2020, 2, 29), createRow(new BigDecimal("1.00001"), null)))),
        7);
  }

  @Test
  void refusesFileWhosePartitionValueIsOnlyInItsPath() throws Exception {
    Table table = createTable("id int, tag string, note string", "tag");
    List<Path> files =
        List.of(
            writeFile("rows.csv", "id\n1\n"),
            writeFile("rows.jsonl", "{\"id\": 1}\n"),
            writeParquet("exact.parquet", "SELECT 1 AS id"),
            writeParquet("converted.parquet", "SELECT 1::BIGINT AS id"));

    for (Path file : files) {
      Path partitioned = copyToDirectory(file, "Tag=sale");
      assertThatThrownBy(() -> appendFile(table, partitioned))
          .hasMessageContaining("lacks the partition column 'tag'");
      Job overwrite = engine.overwriteRows(table, RowSource.ofFiles(List.of(partitioned)), "true");
      assertThatThrownBy(overwrite::commitWithoutBatchId)
          .hasMessageContaining("lacks the partition column 'tag'");
      appendFile(table, copyToDirectory(file, "tag=__HIVE_DEFAULT_PARTITION__"));
      appendFile(table, copyToDirectory(file, "note=a/tags=b/%FF=x"));
    }
    appendFile(table, copyToDirectory(writeFile("tagged.csv", "id,tag\n1,new\n"), "tag=sale"));

    assertThat(queryRows("SELECT count(*), max(tag) FROM t")).containsExactly(List.of(9L, "new"));
  }

  @Test
  void refusesFileWhoseFormerPartitionValueIsOnlyInItsPath() throws Exception {
    Table table = createTable("id int, tag string", "tag");
    table.alterTable(SchemaChange.setPartitioning("bucket(2, id)"));
    Path file = copyToDirectory(writeFile("rows.csv", "id\n1\n"), "tag=sale");

    assertThatThrownBy(() -> appendFile(table, file))
        .hasMessageContaining("lacks the partition column 'tag'");
  }

  @Test
  void mergesFileWhosePartitionValueIsOnlyInItsPathUnlessItInserts() throws Exception {
    Table table = createTable("id int, tag string, note string", "tag");
    Path file = copyToDirectory(writeFile("rows.csv", "id,note\n1,new\n"), "tag=sale");
    RowSource source = RowSource.ofFiles(List.of(file));

    assertThatThrownBy(engine.mergeRows(table, source, List.of("id"))::commitWithoutBatchId)
        .hasMessageContaining("lacks the partition column 'tag'");
    appendRows(table, createRow(1, "sale", "old"));
    engine.mergeRows(table, source, List.of("id")).commitWithoutBatchId();

    assertThat(queryRows("SELECT * FROM t")).containsExactly(List.of(1, "sale", "new"));
  }

  private static Path copyToDirectory(Path file, String directoryName) throws IOException {
    Path parent = Files.createDirectories(file.resolveSibling(directoryName));
    return Files.copy(file, parent.resolve(file.getFileName()));
  }

  @Test
  void returnsEveryTypeAsWritten() {
    Table table = createTable(ALL_TYPES);
    List<Object> nullRow = createRow(new Object[14]);
    nullRow.set(2, 0L);
    appendRows(table, createFullRow(), nullRow);

    List<List<Object>> rows = queryRows("SELECT * FROM t ORDER BY l DESC");
    assertThat(rows.get(0).toArray()).containsExactly(createFullRow().toArray());
    assertThat(rows.get(1)).isEqualTo(nullRow);
  }

  @Test
  void returnsEveryTypeInsideStructAsWritten() {
    Table table = createTable("v struct<" + ALL_TYPES + ">, w map<binary, list<double>>");
    Map<String, Object> members = new LinkedHashMap<>();
    table
        .getDefinition()
        .getSchema()
        .getField("v")
        .type()
        .getChildren()
        .forEach(member -> members.put(member.name(), createFullRow().get(members.size())));
    List<Double> extremes =
        List.of(Double.NaN, Double.NEGATIVE_INFINITY, Double.MIN_VALUE, Double.MAX_VALUE);
    appendRows(table, List.of(members, Map.of(new byte[] {0, -1}, extremes)));

    assertThat(queryRows("SELECT v.* FROM t").get(0).toArray())
        .containsExactly(createFullRow().toArray());
    assertThat(queryRows("SELECT w[from_hex('00ff')] FROM t")).containsExactly(List.of(extremes));
  }

  @Test
  void partitionsAndRewritesEveryType() {
    Table table = createTable(ALL_TYPES, "b", "i", "s", "y", "day", "ts", "ntz", "small", "big");
    appendRows(table, createFullRow());
    engine
        .mergeRows(
            table,
            createSource(createFullRow()),
            List.of("l", "f", "d", "b", "s", "y", "day", "ts", "ntz", "big"))
        .commitWithoutBatchId();
    appendRows(table, createFullRow());
    assertThat(
            engine
                .createCompactor(table, CompactionOptions.DEFAULT)
                .runPass()
                .removed()
                .fileCount())
        .isEqualTo(2);

    assertThat(queryRows("FROM t"))
        .hasSize(2)
        .allSatisfy(row -> assertThat(row.toArray()).containsExactly(createFullRow().toArray()));
    Partition partition = listFiles(table).get(0).getPartition();
    for (Field field :
        table
            .getDefinition()
            .getPartitionSpec()
            .listIdentityColumns(table.getDefinition().getSchema())) {
      assertThat(partition.getValue(partition.indexOf(field.id())))
          .isEqualTo(Value.of(field.type(), createFullRow().get(field.id() - 1)));
    }
  }

  @Test
  void writesFieldIdsPartitionColumnsAndMicroseconds() throws SQLException {
    Table table = createTable(ALL_TYPES, "i");
    appendRows(table, createFullRow());
    String path = quoteText(table.getLocation(listFiles(table).get(0)));

    assertThat(
            queryReference(
                "SELECT field_id FROM parquet_schema("
                    + path
                    + ") WHERE field_id IS NOT NULL ORDER BY 1"))
        .isEqualTo(
            table.getDefinition().getSchema().getFieldsById().keySet().stream()
                .map(String::valueOf)
                .toList());
    assertThat(
            queryReference(
                    "SELECT logical_type FROM parquet_schema(" + path + ") WHERE name = 'ts'")
                .get(0))
        .contains("isAdjustedToUTC=1", "MICROS=MicroSeconds");
    assertThat(queryReference("SELECT DISTINCT compression FROM parquet_metadata(" + path + ")"))
        .containsExactly("ZSTD");
  }

  @Test
  void commitsBatchOnceWithoutReadingRerunInput() {
    Table table = createTable("id int");
    BatchId batch = BatchId.of("loader", 7).withSourceId("a");
    JobResult first = engine.appendRows(table, createSource(List.of(1))).commitBatch(batch);
    Job rerun =
        engine.appendRows(
            catalog.loadTable("t"), RowSource.ofFiles(List.of(directory.resolve("deleted.csv"))));

    assertThat(rerun.commitBatch(batch))
        .extracting(JobResult::version, JobResult::duplicate)
        .containsExactly(first.version(), true);
    assertThatThrownBy(() -> rerun.commitBatch(batch.withSourceId("b")))
        .isInstanceOf(SourceIdMismatchException.class);
    assertThat(readTable()).containsExactly("1");
  }

  @Test
  void deletesTemporaryFilesOfKilledProcess() throws IOException {
    Path abandoned = Files.createDirectories(directory.resolve("temporary/tablelog-engine-0-1"));
    Files.createFile(abandoned.resolve("lock"));
    configureEngine().build().close();
    assertThat(abandoned).doesNotExist();
    assertThat(queryRows("SELECT 1")).hasSize(1);
  }

  @Test
  void writesColumnsOfTheHeadThroughAnOutdatedHandle() {
    Table table = createTable("id int, tag string");
    Table otherHandle = catalog.loadTable("t");

    otherHandle.alterTable(SchemaChange.dropColumn("tag"));
    otherHandle.alterTable(SchemaChange.addColumn("tag", PrimitiveType.STRING));
    engine.appendRows(table, createSource(List.of(1, "a"))).commitBatch(BatchId.of("writer", 1));
    otherHandle.alterTable(SchemaChange.addColumn("score", PrimitiveType.INT));
    appendRows(table, List.of(2, "b", 7));

    assertThat(queryRows("SELECT * FROM t ORDER BY id"))
        .containsExactly(createRow(1, "a", null), createRow(2, "b", 7));
  }

  @Test
  void closesItsOwnLeaseWithTheCommit() {
    Table table = createTable("id int");
    Job job = engine.appendRowsWithOwnLease(table, createSource(List.of(1)));
    BatchId batch = BatchId.of("writer", 1);

    assertThat(job.commitBatch(batch).duplicate()).isFalse();
    assertThat(table.getLeases()).isEmpty();
    assertThat(
            engine
                .appendRows(table, createSource(List.of("invalid")))
                .commitBatch(batch)
                .duplicate())
        .isTrue();
    assertThat(readTable()).containsExactly("1");
  }

  @Test
  void commitsEmptyBatch() {
    JobResult result = appendRows(createTable("id int, tag string", "tag"));
    assertThat(result.added().fileCount()).isZero();
    assertThat(readTable()).isEmpty();
  }

  @Test
  void keepsUnusualPartitionValuesDistinct() {
    Table table = createTable("tag string", "tag");
    List<String> tags =
        Arrays.asList(
            "north/east",
            "north",
            "North",
            "50%",
            "a b",
            "k=v",
            "",
            "NULL",
            "..",
            "é".repeat(400),
            null);
    engine
        .appendRows(table, RowSource.ofRows(tags.stream().map(Collections::singletonList).toList()))
        .commitWithoutBatchId();

    for (String tag : tags) {
      QueryResult result =
          engine.runQuery(
              catalog, "FROM t WHERE tag " + (tag == null ? "IS NULL" : "= " + quoteText(tag)));
      assertThat(result.readAllRows()).containsExactly(createRow(tag));
      assertThat(result.getScans().get(0).fileCount()).isEqualTo(1);
    }
  }

  @Test
  void findsStringsWhoseBoundsAreShortenedInsideCharacter() {
    Table table = createTable("s string");
    List<String> values =
        new ArrayList<>(List.of(Character.toString(0x10FFFF).repeat(100), "\ud7ff".repeat(100)));
    for (String character : List.of("é", "€", "😀")) {
      IntStream.range(37, 41)
          .forEach(length -> values.add("a".repeat(length) + character.repeat(200)));
    }
    values.forEach(value -> appendRows(table, List.of(value)));

    for (DataFile file :
        table
            .getSnapshot()
            .withStatistics(StatisticsSelection.ALL)
            .scanFiles(Predicates.alwaysTrue())) {
      ColumnStatistics statistics = file.findStatistics(1);
      assertThat(
              Stream.of(statistics.lowerBound(), statistics.upperBound()).filter(Objects::nonNull))
          .allMatch(
              bound ->
                  bound.getByteCount() < 45
                      && Value.ofString(bound.formatAs(PrimitiveType.STRING)).equals(bound));
    }
    values.forEach(
        value ->
            assertThat(queryRows("FROM t WHERE s = " + quoteText(value)))
                .containsExactly(List.of(value)));
  }

  @Test
  void namesRowAndColumnOfInvalidJavaValue() {
    Table table = createTable("id int not null, tag string");
    assertThatThrownBy(() -> appendRows(table, createRow(1, "a"), createRow(1L << 40, "b")))
        .hasMessageContaining("row 2, column 'id'");
    assertThatThrownBy(() -> appendRows(table, createRow(1, "a"), createRow(null, "b")))
        .hasMessageContaining("row 2, column 'id'");
    assertThatThrownBy(() -> appendRows(table, createRow(1, "\ud800")))
        .hasMessageContaining("row 1, column 'tag'");
    assertThatThrownBy(() -> appendRows(table, createRow(1)))
        .hasMessageContaining("row 1 has 1 values, expected 2");
    assertThat(readTable()).isEmpty();
  }

  @Test
  void readsOldFilesByFieldIdAfterSchemaChanges() {
    Table table =
        createTable(
            "id int, a string, b string, n list<struct<x float, y int>>, m map<int, struct<p int, q int>>");
    long oldVersion =
        appendRows(
                table,
                createRow(
                    1,
                    "a",
                    "b",
                    createRow(Map.of("x", 0.5f, "y", 2), null),
                    Map.of(1, Map.of("p", 1, "q", 2))))
            .version();
    table.alterTable(
        SchemaChange.widenColumn("id", PrimitiveType.BIGINT),
        SchemaChange.dropColumn("a"),
        SchemaChange.renameColumn("b", "a"),
        SchemaChange.addColumn("b", PrimitiveType.STRING),
        SchemaChange.widenColumn("n.element.x", PrimitiveType.DOUBLE),
        SchemaChange.dropColumn("n.element.y"),
        SchemaChange.addColumn("n.element.y", PrimitiveType.INT),
        SchemaChange.renameColumn("m.value.p", "r"),
        SchemaChange.renameColumn("m.value.q", "p"));
    engine
        .appendRows(
            table, RowSource.ofRows(List.of("b", "ID"), List.of(createRow("new", 1L << 40))))
        .commitWithoutBatchId();

    List<String> expected =
        List.of(
            "1099511627776|NULL|NULL|NULL|new",
            "1|b|[{'x': 0.5, 'y': NULL}, NULL]|{1={'r': 1, 'p': 2}}|NULL");
    assertThat(readTable()).isEqualTo(expected);
    engine.createCompactor(table, CompactionOptions.DEFAULT).runPass();
    assertThat(readTable()).isEqualTo(expected);
    assertThat(
            engine
                .runQuery(catalog, "SELECT a, b FROM t", unused -> table.getSnapshotAt(oldVersion))
                .readAllRows())
        .containsExactly(List.of("a", "b"));
  }
}
