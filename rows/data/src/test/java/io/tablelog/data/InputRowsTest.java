package io.tablelog.data;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.BatchId;
import io.tablelog.client.Table;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.Type;
import io.tablelog.data.input.InputOptions;
import io.tablelog.data.input.RowSource;
import io.tablelog.data.query.QueryResult;
import io.tablelog.jobs.Job;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How jobs treat their input as a whole. */
class InputRowsTest extends WarehouseTest {
  private static final List<String> KEY = List.of("id");

  @Test
  void mergesOmittedFieldsOnlyIfDeclaredNull() throws IOException {
    Table table = createTable("id int, a string, b string, c string");
    appendRows(table, List.of(1, "a", "b", "c"), List.of(2, "a", "b", "c"));
    List<Path> files =
        List.of(writeFile("a.jsonl", "{\"id\":1,\"a\":\"A\"}\n{\"id\":2,\"b\":\"B\"}\n"));
    assertThatThrownBy(engine.mergeRows(table, RowSource.ofFiles(files), KEY)::commitWithoutBatchId)
        .hasMessageContainingAll("[a, b]", "--omitted-as-null");
    engine
        .mergeRows(
            table, RowSource.ofFiles(files, InputOptions.DEFAULT.withOmittedAsNull(true)), KEY)
        .commitWithoutBatchId();
    assertThat(readTable()).containsExactly("1|A|NULL|c", "2|NULL|B|c");
  }

  @Test
  void overwritesWithNoRowsOnlyFromFileWithHeader() throws IOException {
    Table table = createTable("id int");
    appendRows(table, List.of(1));
    RowSource empty = RowSource.ofFiles(List.of(writeFile("a.jsonl", "")));
    assertThatThrownBy(engine.overwriteRows(table, empty, "true")::commitWithoutBatchId)
        .hasMessageContaining("a.jsonl: the file is empty");
    BatchId batch = BatchId.of("export", 1);
    assertThatThrownBy(() -> engine.mergeRows(table, empty, KEY).commitBatch(batch))
        .hasMessageContaining("a.jsonl: the file is empty");
    assertThatThrownBy(() -> engine.appendRows(table, empty).commitBatch(batch))
        .hasMessageContaining("a.jsonl: the file is empty");
    assertThat(table.findBatch(batch)).isEmpty();
    assertThat(readTable()).containsExactly("1");
    engine
        .overwriteRows(table, RowSource.ofFiles(List.of(writeFile("a.csv", "id\n"))), "true")
        .commitWithoutBatchId();
    assertThat(readTable()).isEmpty();
  }

  @Test
  void readsDeeplyNestedValuesFromTextAndParquet() throws Exception {
    Table table = createTable("a " + "list<struct<a ".repeat(5) + "int" + ">>".repeat(5));
    String expected = "[{'a': ".repeat(5) + 1 + "}]".repeat(5);
    appendFile(table, writeFile("a.jsonl", "{\"a\":" + expected.replace('\'', '"') + "}"));
    appendFile(table, writeParquet("a.parquet", "SELECT " + expected + " AS a"));
    assertThat(readTable()).containsExactly(expected, expected);
  }

  @Test
  void keepsRandomNestedValuesAcrossChunks() {
    Table table =
        createTable(
            "a list<struct<b list<string>, c struct<d timestamp, e decimal(20, 2)>>>, f map<string, list<timestamp>>,"
                + " g struct<h struct<i string, j struct<k string>>, l list<string>, m map<string, struct<n string>>, o struct<p string>>");
    Random random = new Random(1);
    List<Field> fields = table.getDefinition().getSchema().getFields();
    List<List<Object>> rows =
        Stream.generate(
                () -> fields.stream().map(field -> generateValue(random, field.type())).toList())
            .limit(10_000)
            .toList();
    engine.appendRows(table, RowSource.ofRows(rows)).commitWithoutBatchId();
    assertThat(queryRows("FROM t"))
        .zipSatisfy(rows, (actual, expected) -> assertThat(actual).isEqualTo(expected));
  }

  private static Object generateValue(Random random, Type type) {
    if (random.nextInt(5) == 0) {
      return null;
    }
    if (type instanceof ListType list) {
      return Stream.generate(() -> generateValue(random, list.element().type()))
          .limit(random.nextInt(6))
          .toList();
    }
    if (type.isNested()) {
      Map<String, Object> entries = new LinkedHashMap<>();
      if (type instanceof MapType map) {
        random
            .ints(random.nextInt(4))
            .forEach(key -> entries.put("k" + key, generateValue(random, map.value().type())));
      } else {
        type.getChildren()
            .forEach(member -> entries.put(member.name(), generateValue(random, member.type())));
      }
      return entries;
    }
    if (type instanceof DecimalType) {
      return BigDecimal.valueOf(random.nextLong(), 2);
    }
    return type == PrimitiveType.STRING
        ? "é".repeat(random.nextInt(10))
        : Instant.ofEpochSecond(random.nextInt(), 1000);
  }

  @Test
  void groupsEqualShortStringsAcrossChunks() {
    Table table = createTable("tag string", "tag");
    List<List<String>> rows =
        new Random(1).ints(10_000, 0, 14).mapToObj(length -> List.of("x".repeat(length))).toList();
    engine
        .overwriteRows(table, RowSource.ofRows(rows), "tag = repeat('x', length(tag))")
        .commitWithoutBatchId();
    assertThat(listFiles(table)).hasSize(14);
  }

  @ParameterizedTest
  @ValueSource(ints = {-290_000, -1, 0, 290_000})
  void keepsExtremeYearsAtAnyDepth(int year) {
    Table table =
        createTable(
            "a timestamp_ntz, b list<timestamp_ntz>, c timestamp, d list<timestamp>, e list<date>");
    LocalDateTime time = LocalDateTime.of(year, 3, 1, 0, 0, 0, 1000);
    appendRows(
        table, List.of(time, List.of(time), time, List.of(time), List.of(time.toLocalDate())));
    assertThat(
            queryRows(
                    "SELECT epoch_us(a), epoch_us(b[1]), epoch_us(c), epoch_us(d[1]), epoch_us(e[1]) + 1 FROM t")
                .get(0))
        .containsOnly(time.toEpochSecond(ZoneOffset.UTC) * 1_000_000 + 1);
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void appendsResultOfQueryOnSameEngine() {
    Table table = createTable("id bigint");
    try (QueryResult result = engine.runQuery(catalog, "FROM range(100000)")) {
      engine.appendRows(table, RowSource.ofRows(result)).commitWithoutBatchId();
    }
    assertThat(queryRows("SELECT count(DISTINCT id) FROM t")).containsExactly(List.of(100_000L));
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void stopsReadingWhenDatabaseFails() {
    engine.close();
    engine = configureEngine().setMemoryLimit(2 << 20).build();
    RowSource endless =
        RowSource.ofRows(Collections.nCopies(Integer.MAX_VALUE, List.of("x".repeat(4 << 20))));
    assertThatThrownBy(
            engine.overwriteRows(createTable("a string"), endless, "true")::commitWithoutBatchId)
        .hasMessageContaining("memory limit");
  }

  @Test
  void refusesTooManyColumns() {
    Table table =
        createTable(IntStream.range(0, 4097).mapToObj("c%d int"::formatted).collect(joining(",")));
    assertThatThrownBy(() -> appendRows(table))
        .hasMessageContaining("the limit for a write is 4096");
  }

  @Test
  void refusesTooManyPartitions() throws Exception {
    Table table = createTable("id bigint", "id");
    Path path = writeParquet("a.parquet", "FROM range(100000) r(id)");
    assertThatThrownBy(() -> appendFile(table, path))
        .hasMessageContainingAll("100000 partitions", "limit");
  }

  @Test
  void refusesToRestartOnExhaustedIterable() {
    Table table = createTable("id int");
    Iterator<List<Integer>> iterator = List.of(List.of(1)).iterator();
    Iterable<List<Integer>> singleUse = () -> iterator;
    Job job = engine.overwriteRows(table, RowSource.ofRows(singleUse), "true");
    job.commitWithoutBatchId();
    assertThatThrownBy(job::commitWithoutBatchId).hasMessageContaining("exhausted");
    assertThat(readTable()).containsExactly("1");
  }

  @Test
  void neverMovesPositionalValuesToOtherColumns() {
    Table table = createTable("a int, b int");
    Job job = engine.appendRows(table, createSource(List.of(1, 2)));
    job.commitWithoutBatchId();
    table.alterTable(SchemaChange.dropColumn("a"), SchemaChange.addColumn("c", PrimitiveType.INT));
    assertThatThrownBy(job::commitWithoutBatchId).hasMessageContaining("no column 'a'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"int", "double", "decimal(5, 2)", "boolean", "timestamp"})
  void readsBlankStringAsNullOnlyFromCsv(String type) throws Exception {
    Table table = createTable("id int, v " + type);
    for (Path path :
        List.of(
            writeFile("a.jsonl", "{\"v\":\"\"}"),
            writeFile("b.jsonl", "{\"v\":\" \"}"),
            writeParquet("a.parquet", "SELECT '' AS v"))) {
      assertThatThrownBy(() -> appendFile(table, path))
          .hasMessageContainingAll("row 1", "column 'v'");
    }
    appendFile(table, writeFile("a.csv", "\"id\",\"v\"\n\"1\",\"\"\n"));
    assertThat(readTable()).containsExactly("1|NULL");
  }

  @Test
  void refusesTsvWhoseQuotesMayBeLiteral() throws IOException {
    Table table = createTable("id int, tag string, note string");
    String lines = "1\t\"big\tp\r\n2\tmid\tq\r\n3\tTV 55\"\tr\r\n";
    Path ambiguous = writeFile("a.tsv", "id\ttag\tnote\n" + lines);
    assertThatThrownBy(() -> appendFile(table, ambiguous))
        .hasMessageContainingAll("line 2", "ambiguous");

    assertThat(
            appendFile(table, writeFile("b.tsv", "\"id\"\ttag\tnote\n" + lines)).added().rowCount())
        .isEqualTo(1);
    Path spreadsheet = writeFile("c.tsv", "id\ttag\tnote\n" + lines + "4\tx\t\"two\nlines\"\n");
    assertThat(appendFile(table, spreadsheet).added().rowCount()).isEqualTo(2);
  }

  @Test
  void keepsLiteralQuotesOfTsvDump() throws Exception {
    Table table = createTable("id int, title string");
    Path dump =
        writeFile("dump.tsv", "id\ttitle\n1\t\"Heroes\"\n2\tLow\n3\t\"...And Justice for All\"\n");
    for (Path path : List.of(dump, writeFile("titles.tsv", "title\n\"Heroes\"\n"))) {
      assertThatThrownBy(() -> appendFile(table, path))
          .hasMessageContainingAll("line 2", "--quoting");
    }

    appendWithQuoting(table, dump, "none");
    appendWithQuoting(table, writeFile("unbalanced.csv", "id, title\n4, \"🐀\n5, 🐀\n"), "none");

    assertThat(readTable())
        .containsExactly("1|\"Heroes\"", "2|Low", "3|\"...And Justice for All\"", "4|\"🐀", "5|🐀");
  }

  private void appendWithQuoting(Table table, Path path, String quoting) {
    engine
        .appendRows(
            table, RowSource.ofFiles(List.of(path), InputOptions.DEFAULT.withQuoting(quoting)))
        .commitWithoutBatchId();
  }

  @Test
  void refusesTsvWithQuotedFieldAndUnescapedQuote() throws IOException {
    Table table = createTable("id int, title string");
    Path dump = writeFile("dump.tsv", "id\ttitle\n1\t\"Yes, sir\"\n2\t12\" single\n");
    assertThatThrownBy(() -> appendFile(table, dump))
        .hasMessageContainingAll("line 2", "ambiguous");

    appendFile(table, writeFile("a.tsv", "id\ttitle\n\"1\"\t\"a\"\n2\t\"b\"\n3\t\n"));
    appendWithQuoting(
        table,
        writeFile("b.tsv", "id\ttitle\n4\t\"c, d\"\n5\te\n6\t\"\"\"f\"\"\"\n7\t\"\"\n"),
        "rfc4180");
    appendFile(table, writeFile("c.tsv", "\"id\"\ttitle\n8\t\"g\"\n9\th\n"));
    appendFile(table, writeFile("d.tsv", "id\ttitle\n0\t12\" single\n"));
    assertThat(readTable())
        .containsExactly(
            "0|12\" single",
            "1|a",
            "2|b",
            "3|NULL",
            "4|c, d",
            "5|e",
            "6|\"f\"",
            "7|",
            "8|g",
            "9|h");
  }

  @Test
  void acceptsTsvThatQuotesAnySubsetOfValues() throws IOException {
    Table table = createTable("id int, v string");
    String lines =
        """
        id\tv
        1\t"New York"
        2\tSan Jose
        3\t"Malmö"
        4\tann@example.com
        5\t"alexander.hamilton@example.com"
        """;
    appendWithQuoting(table, writeFile("a.tsv", lines), "rfc4180");
    assertThat(readTable())
        .containsExactly(
            "1|New York",
            "2|San Jose",
            "3|Malmö",
            "4|ann@example.com",
            "5|alexander.hamilton@example.com");
  }

  @Test
  void refusesARowOfEmptyFieldsUntilItsMeaningIsDeclared() throws IOException {
    Table table = createTable("id int, tag string");
    for (Path path :
        List.of(
            writeFile("a.csv", "id,tag\n1,a\n,\n\n,\n"),
            writeFile("b.csv", "id\r\n2\r\n\r\n3\r\n"))) {
      assertThatThrownBy(() -> appendFile(table, path))
          .hasMessageContainingAll(path.toString(), "line 3", "--empty-rows");
      for (String emptyRows : List.of("skip", "store")) {
        InputOptions options = InputOptions.DEFAULT.withEmptyRows(emptyRows);
        engine.appendRows(table, RowSource.ofFiles(List.of(path), options)).commitWithoutBatchId();
      }
    }
    appendFile(table, writeFile("c.csv", "id,tag\n4,\n\n"));

    assertThat(readTable())
        .containsExactly(
            "1|a",
            "1|a",
            "2|NULL",
            "2|NULL",
            "3|NULL",
            "3|NULL",
            "4|NULL",
            "NULL|NULL",
            "NULL|NULL",
            "NULL|NULL");
  }

  @Test
  void skipsARowOfEmptyFieldsThatTheTableCannotHold() throws IOException {
    Table table = createTable("id int not null, tag string");

    appendFile(table, writeFile("a.csv", "id,tag\n1,a\n,\n"));

    assertThat(readTable()).containsExactly("1|a");
  }
}
