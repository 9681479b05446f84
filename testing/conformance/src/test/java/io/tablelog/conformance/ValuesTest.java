package io.tablelog.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.google.common.base.Throwables;
import com.google.common.collect.Sets;
import io.tablelog.client.Table;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.data.input.RowSource;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every reader returns exactly the values that any writer accepted. */
@ExtendWith(Engines.Resolver.class)
@Tag("slow")
class ValuesTest {
  private final Engines engines;

  ValuesTest(Engines engines) {
    this.engines = engines;
  }

  static List<TableWriter> listWriters(Engines engines) {
    return engines.writers;
  }

  private void checkSamples(TableWriter writer, Table table) throws Exception {
    List<List<Object>> rows = SampleValues.listRows(Engines.getColumns(table));
    writer.appendRows(table, rows);
    engines.assertRowsSurviveCompaction(table, rows);
  }

  @ParameterizedTest
  @MethodSource("listWriters")
  void preservesScalars(TableWriter writer) throws Exception {
    checkSamples(
        writer, engines.createTable(SampleValues.formatColumns(SampleValues.SCALARS.keySet())));
  }

  @ParameterizedTest
  @MethodSource("listWriters")
  void preservesPartitionValues(TableWriter writer) throws Exception {
    Set<String> types = Sets.difference(SampleValues.SCALARS.keySet(), Set.of("float", "double"));
    String[] names =
        IntStream.range(0, types.size()).mapToObj(index -> "c" + index).toArray(String[]::new);
    checkSamples(writer, engines.createTable(SampleValues.formatColumns(types), names));
  }

  @ParameterizedTest
  @MethodSource("listWriters")
  void preservesNestedValues(TableWriter writer) throws Exception {
    List<String> types = new ArrayList<>();
    types.add("list<struct<" + SampleValues.formatColumns(SampleValues.SCALARS.keySet()) + ">>");
    types.add("struct<a list<list<string>>, b map<int, struct<c list<double>>>>");
    SampleValues.SCALARS.keySet().forEach(type -> types.add("map<%s, %1$s>".formatted(type)));
    checkSamples(writer, engines.createTable(SampleValues.formatColumns(types)));
  }

  static Stream<Arguments> listBoundaryValues(Engines engines) {
    long firstMicros = -9_223_372_022_400_000_000L;
    return engines.writers.stream()
        .flatMap(
            writer ->
                Stream.of(
                    arguments(
                        writer,
                        "date",
                        List.of(
                            LocalDate.ofEpochDay(-Integer.MAX_VALUE + 1),
                            LocalDate.of(-1, 1, 1),
                            LocalDate.of(0, 1, 1),
                            LocalDate.of(10_000, 1, 1),
                            LocalDate.ofEpochDay(Integer.MAX_VALUE - 1))),
                    arguments(writer, "date", List.of(LocalDate.ofEpochDay(Integer.MAX_VALUE))),
                    arguments(writer, "date", List.of(LocalDate.ofEpochDay(Integer.MIN_VALUE))),
                    arguments(
                        writer,
                        "timestamp",
                        List.of(createInstant(firstMicros), createInstant(Long.MAX_VALUE - 1))),
                    arguments(writer, "timestamp", List.of(createInstant(Long.MAX_VALUE))),
                    arguments(writer, "timestamp", List.of(createInstant(-Long.MAX_VALUE))),
                    arguments(writer, "map<double, int>", List.of(Map.of(0.0, 1, -0.0, 2)))));
  }

  private static Instant createInstant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }

  @ParameterizedTest
  @MethodSource("listBoundaryValues")
  void preservesOrRefusesBoundaryValues(TableWriter writer, String type, List<Object> values) {
    Table table = engines.createTable("boundary " + type);
    List<List<Object>> rows = values.stream().map(value -> Rows.createRow(value)).toList();
    Throwable refusal = catchThrowable(() -> writer.appendRows(table, rows));
    if (refusal == null) {
      engines.assertRowsSurviveCompaction(table, rows);
    } else {
      assertThat(Throwables.getCausalChain(refusal))
          .filteredOn(IllegalArgumentException.class::isInstance)
          .anyMatch(cause -> cause.getMessage().contains("boundary"));
      assertThat(table.getSnapshot().getRowCount()).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          string | string(X'FF') | UTF-8
          list<struct<a string>> | array(named_struct('a', string(X'EDA080'))) | UTF-8
          map<string, int> | map(string(X'C080'), 1) | UTF-8
          map<int, int> | CAST(map('1', 1, '01', 2) AS MAP<INT, INT>) | two equal keys
          list<date> | array(date_from_unix_date(2147483647)) | outside the range
          """)
  void refusesValuesThatOnlySparkCanRepresent(
      String type, String expression, String expectedMessage) {
    Table table = engines.createTable("v " + type);
    assertThatThrownBy(
            () ->
                engines
                    .spark
                    .session()
                    .sql("INSERT INTO " + table.getName() + " SELECT " + expression))
        .hasMessageContainingAll("column 'v'", expectedMessage);
    assertThat(table.getSnapshot().getRowCount()).isZero();
  }

  @ParameterizedTest
  @MethodSource("listWriters")
  void preservesColumnsThatEnginesNameThemselves(TableWriter writer) throws Exception {
    String columns =
        Stream.of(
                "_file",
                "_pos",
                "_metadata",
                "_partition",
                "_spec_id",
                "_deleted",
                "_row_id",
                "_tmp_metadata_row_index",
                "rowid",
                "filename",
                "file_index",
                "file_row_number",
                "c1",
                "c0",
                "f0",
                "f",
                "e1",
                "select",
                "key",
                "element",
                "array",
                "a.b",
                "a b",
                "a`b",
                "a\"\"b",
                "*",
                "1",
                "é")
            .map(name -> '"' + name + "\" bigint")
            .collect(Collectors.joining(", "));
    Table table =
        engines.createTable("id int, %s, nested list<struct<%1$s>>".formatted(columns), "id");
    List<List<Object>> rows = SampleValues.listRows(Engines.getColumns(table));
    writer.appendRows(table, rows);
    engines.assertRowsSurviveCompaction(table, rows);

    engines
        .dataEngine
        .mergeRows(table, RowSource.ofRows(rows.subList(1, 3)), List.of("id"))
        .commitWithoutBatchId();
    engines.spark.session().sql("UPDATE " + table.getName() + " SET rowid = file_index");
    engines.dataEngine.deleteRows(table, "rowid // 1 IS NULL").commitWithoutBatchId();
    engines.assertRows(table, rows.subList(1, rows.size()));
  }

  @Test
  void refusesTwoFieldsWithOnePath() {
    assertThatThrownBy(() -> engines.createTable("\"a.b\" int, a struct<b int>"))
        .hasMessageContaining("'a.b'");
    Table table = engines.createTable("\"a.b\" int, c struct<b int>");
    assertThatThrownBy(() -> table.alterTable(SchemaChange.renameColumn("c", "a")))
        .hasMessageContaining("'a.b'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"__tablelog_group int", "__row_operation int", "a struct<__DuckDB_field_id int>"})
  void refusesReservedNames(String schema) {
    assertThatThrownBy(() -> engines.createTable(schema)).hasMessageContaining("reserved");
  }
}
