package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Table;
import io.tablelog.data.input.RowSource;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RequiredColumnMergeTest extends WarehouseTest {
  @Test
  void keepsARequiredColumnThatTheSourceOmitsIfEveryRowMatches() throws Exception {
    Table table = createTable("id bigint, tag string, owner string not null");
    appendRows(table, createRow(1L, "a", "x"));
    RowSource source = RowSource.ofRows(List.of("id", "tag"), List.of(createRow(1L, "b")));

    engine.mergeRows(table, source, List.of("id")).commitWithoutBatchId();
    assertThat(readTable()).containsExactly("1|b|x");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "jsonl", "parquet"})
  void refusesOnlyTheInsertOfARowWithoutARequiredColumn(String format) throws Exception {
    Table table =
        createTable("id int, s struct<a int, b int not null>, owner string not null", "owner");
    appendRows(table, createRow(1, Map.of("a", 1, "b", 2), "x"));

    mergeRow(table, format, 1);
    assertThatThrownBy(() -> mergeRow(table, format, 2))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("required column 'owner'", "[2]");

    assertThat(queryRows("SELECT id, s.*, owner FROM t")).containsExactly(List.of(1, 7, 2, "x"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "jsonl", "parquet"})
  void refusesANewStructWithoutARequiredMember(String format) {
    Table table = createTable("id int, s struct<a int, b int not null>");
    appendRows(table, createRow(1, null));

    for (int id : List.of(1, 2)) {
      assertThatThrownBy(() -> mergeRow(table, format, id))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("not nullable");
    }

    assertThat(queryRows("SELECT id, s IS NULL FROM t")).containsExactly(List.of(1, true));
  }

  @Test
  void namesTheRowWithAnExplicitNull() {
    Table table = createTable("id bigint, owner string not null");
    RowSource source = RowSource.ofRows(List.of(createRow(1L, "x"), createRow(2L, null)));
    assertThatThrownBy(engine.mergeRows(table, source, List.of("id"))::commitWithoutBatchId)
        .hasMessageContainingAll("row 2", "owner", "not nullable");
  }

  private void mergeRow(Table table, String format, int id) throws Exception {
    Path path =
        switch (format) {
          case "csv" -> writeFile("rows.csv", "id,s\n" + id + ",\"{\"\"a\"\": 7}\"\n");
          case "jsonl" -> writeFile("rows.jsonl", "{\"id\": " + id + ", \"s\": {\"a\": 7}}\n");
          default -> writeParquet("rows.parquet", "SELECT " + id + " AS id, {a: 7} AS s");
        };
    engine.mergeRows(table, RowSource.ofFiles(List.of(path)), List.of("id")).commitWithoutBatchId();
  }
}
