package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.View;
import io.tablelog.core.schema.TableDefinition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The names in a view mean the same in every query that reads it. */
class ViewQueryTest extends WarehouseTest {
  @BeforeEach
  void createViews() {
    appendRows(createTable("id bigint"), createRow(1L));
    Map.of(
            "plain", "SELECT id FROM t",
            "shifted", "WITH t AS (SELECT id + 10 AS id FROM t) FROM t",
            "outdated", "SELECT dropped AS id FROM t")
        .forEach((name, sql) -> catalog.createView(new View(name, "duckdb", sql, Map.of())));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          WITH t AS (SELECT 99 AS id) FROM plain | 1
          WITH T AS (SELECT 99 AS id) FROM shifted | 11
          WITH plain AS (SELECT id + 1 AS id FROM plain) FROM plain | 2
          SELECT plain.id FROM plain, (WITH plain AS (SELECT 99) FROM plain) | 1
          WITH RECURSIVE t AS (SELECT 0::BIGINT AS n UNION ALL SELECT n + id FROM t, shifted WHERE n < 20) SELECT max(n) FROM t | 22
          """)
  void resolvesANameInTheScopeOfItsWithClause(String sql, long expectedValue) {
    assertThat(queryRows(sql)).containsExactly(List.of(expectedValue));
  }

  @Test
  void refusesToTakeAMissingColumnOfAViewFromTheQuery() {
    assertThatThrownBy(() -> queryRows("SELECT id FROM (SELECT 5 AS dropped), outdated"))
        .hasMessageContaining("\"dropped\" not found");
  }

  @Test
  void refusesTimeTravelClauseOnAView() {
    assertThatThrownBy(() -> queryRows("SELECT id FROM plain AT (VERSION => 1)"))
        .hasMessageContaining("AT clause");
  }

  @Test
  void resolvesColumnsThatNameTheirNamespace() {
    for (String namespace : List.of("sales", "archive")) {
      catalog.createNamespace(namespace);
      appendRows(
          catalog.createTable(
              namespace + ".orders", TableDefinition.parseText("id bigint, origin string")),
          createRow(1L, namespace));
    }

    assertThat(
            queryRows(
                "SELECT sales.orders.origin, archive.orders.origin FROM sales.orders JOIN archive.orders ON sales.orders.id = archive.orders.id WHERE sales.orders.origin = 'sales'"))
        .containsExactly(List.of("sales", "archive"));
    assertThat(queryRows("SELECT orders.origin FROM sales.orders WHERE sales.orders.id = 1"))
        .containsExactly(List.of("sales"));
    assertThatThrownBy(
            () ->
                queryRows(
                    "SELECT (SELECT orders.origin FROM sales.orders WHERE sales.orders.id = 1) FROM archive.orders"))
        .hasMessageContaining("use aliases");
  }

  @Test
  void prefersALambdaParameterToATableOfANamespace() {
    catalog.createNamespace("sales");
    appendRows(
        catalog.createTable("sales.orders", TableDefinition.parseText("id bigint")), createRow(1L));

    for (String expression :
        List.of(
            "list_transform([{id: 7}], lambda orders: orders.id + id)",
            "list_transform([{id: 7}], lambda Orders, i: orders.id + sales.orders.id)",
            "list_transform([{orders: {id: 7}}], lambda sales: sales.orders.id + orders.id)",
            "[orders.id + sales.orders.id FOR orders IN [{id: 7}]]",
            "list_transform([7], lambda x: x + sales.orders.id)")) {
      assertThat(
              queryRows(
                  "SELECT (%s)[1] FROM sales.orders WHERE orders.id = 1".formatted(expression)))
          .as(expression)
          .containsExactly(List.of(8L));
    }
  }
}
