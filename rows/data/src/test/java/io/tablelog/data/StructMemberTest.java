package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Table;
import io.tablelog.data.input.InputOptions;
import io.tablelog.data.input.RowSource;
import io.tablelog.data.sql.SqlDialect;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Merges and updates whose structs have other members than the table's. */
@Tag("slow")
class StructMemberTest extends WarehouseTest {
  private static final List<String> KEY = List.of("id");
  private Table table;

  @BeforeEach
  void createRows() {
    table =
        createTable(
            "id int, s struct<a int, b int, n struct<c int, d int>>, l list<struct<a int, b int>>, m map<string, struct<a int, b int>>");
    Map<String, Object> struct = Map.of("a", 1, "b", 2, "n", Map.of("c", 3, "d", 4));
    appendRows(
        table,
        createRow(1, struct, null, null),
        createRow(2, struct, null, null),
        createRow(3, null, null, null));
  }

  private List<Object> readStructs() {
    return queryRows("SELECT s::VARCHAR FROM t ORDER BY id").stream()
        .map(row -> row.get(0))
        .toList();
  }

  private Path writeJson(String name, String text) throws IOException {
    return writeFile(name, text.replace('\'', '"'));
  }

  @Test
  void refusesMergeInWhichOnlySomeRowsOmitMember() throws IOException {
    String partial = "{'id':1,'s':{'a':9}}\n";
    String complete = "{'id':2,'s':{'a':9,'b':9}}\n";
    List<Path> both = List.of(writeJson("both.jsonl", partial + complete));
    for (RowSource source :
        List.of(
            RowSource.ofFiles(both),
            RowSource.ofFiles(
                List.of(writeJson("a.jsonl", partial), writeJson("b.jsonl", complete))),
            RowSource.ofFiles(List.of(writeJson("a.tsv", "id\ts\n1\t{'a':9}\n2\t{'a':9,'b':9}\n"))),
            RowSource.ofRows(
                List.of("id", "s"),
                List.of(List.of(1, Map.of("a", 9)), List.of(2, Map.of("a", 9, "b", 9)))))) {
      assertThatThrownBy(engine.mergeRows(table, source, KEY)::commitWithoutBatchId)
          .hasMessageContainingAll("[s.b]", "--omitted-as-null");
    }
    engine
        .mergeRows(
            table, RowSource.ofFiles(both, InputOptions.DEFAULT.withOmittedAsNull(true)), KEY)
        .commitWithoutBatchId();
    assertThat(readStructs())
        .containsExactly("{'a': 9, 'b': NULL, 'n': NULL}", "{'a': 9, 'b': 9, 'n': NULL}", null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsMemberThatMergeSourceLacks(boolean isParquet) throws Exception {
    String query =
        "SELECT id, CASE WHEN id <> 2 THEN {a: 9, n: {d: 8}} END AS s FROM range(1, 5) r(id)";
    Path path =
        isParquet
            ? writeParquet("a.parquet", query)
            : writeFile(
                "a.jsonl",
                String.join("\n", queryReference("SELECT to_json(q) FROM (" + query + ") q")));
    engine.mergeRows(table, RowSource.ofFiles(List.of(path)), KEY).commitWithoutBatchId();
    String created = "{'a': 9, 'b': NULL, 'n': {'c': NULL, 'd': 8}}";
    assertThat(readStructs())
        .containsExactly("{'a': 9, 'b': 2, 'n': {'c': 3, 'd': 8}}", null, created, created);
  }

  @Test
  void replacesListWhoseElementsOmitMembers() throws IOException {
    Path path = writeJson("a.jsonl", "{'id':1,'l':[{'a':1},{'b':2}]}");
    engine.mergeRows(table, RowSource.ofFiles(List.of(path)), KEY).commitWithoutBatchId();
    assertThat(queryRows("SELECT l::VARCHAR FROM t WHERE id = 1"))
        .containsExactly(List.of("[{'a': 1, 'b': NULL}, {'a': NULL, 'b': 2}]"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          s | {a: 1, x: s.b} | s.x
          s | {a: 1, n: {c: 1, x: 2}} | s.n.x
          l | [{a: 1, x: 2}] | l.element.x
          m | MAP {'k': {a: 1, x: 2}} | m.value.x
          m | {k: {a: 1, x: 2}} | cannot be stored as map
          s | (1, 2, {c: 1, x: 2}) | s.n.x
          s | {a: 1, b: 2, n: NULL, x: 3}::VARIANT | VARIANT
          """)
  void refusesAssignmentWithUnknownMember(String column, String value, String expectedText) {
    assertThatThrownBy(
            engine.updateRows(table, Map.of(column, value), "true")::commitWithoutBatchId)
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedText);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          s | struct_update(s, a := 7) | {'a': 7, 'b': 2, 'n': {'c': 3, 'd': 4}}
          s | {B: '5', a: s.b, n: NULL} | {'a': 2, 'b': 5, 'n': NULL}
          s | (5, 6, (7, 8)) | {'a': 5, 'b': 6, 'n': {'c': 7, 'd': 8}}
          s | NULL |
          l | [] | []
          m | MAP {} | {}
          m | MAP {'k': {a: 1, b: 2}} | {k={'a': 1, 'b': 2}}
          """)
  void assignsNestedValue(String column, String value, String expected) {
    engine.updateRows(table, Map.of(column, value), "id = 1").commitWithoutBatchId();
    assertThat(queryRows("SELECT " + column + "::VARCHAR FROM t WHERE id = 1"))
        .containsExactly(createRow(expected));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          s | '{a: 5}' | {'a': 5, 'b': NULL, 'n': NULL}
          l | (SELECT list({a: i}) FROM range(1) r(i)) | [{'a': 0, 'b': NULL}]
          m | {k: {a: 1, b: 2}} | {k={'a': 1, 'b': 2}}
          """)
  void assignsNestedValueByDuckDbRules(String column, String value, String expected) {
    setDialect(SqlDialect.DUCKDB);
    assignsNestedValue(column, value, expected);
  }
}
