package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Table;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Arguments for which DuckDB returns a value where standard SQL has an error. */
class StandardFunctionTest extends WarehouseTest {
  private Table table;

  @BeforeEach
  void createRows() throws IOException {
    table = createTable("id int, d double, s string, seen timestamp");
    appendFile(
        table,
        writeFile(
            "rows.csv", "id,d,s,seen\n0,-4,a,2025-01-31 18:29:59\n1,4,abc,2025-01-31 18:30:00\n"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sqrt(d) > 100",
        "ln(d) > 100",
        "log10(id) < -100",
        "power(d, 0.5) > 100",
        "pow(id, -1) > 100",
        "exp(d * 1000) > 100",
        "d % id > 100",
        "mod(d, id) > 100",
        "id = 1e-400",
        "d < 1e400",
        "d * (id + 9007199254740993) > 0",
        "(id + 9007199254740993) / d > 0",
        "now() - seen > INTERVAL 1 YEAR",
        "now() - seen BETWEEN INTERVAL 0 DAY AND INTERVAL '900 months'",
        "[now() - seen] > [-INTERVAL 1 MONTH]",
        "now() - seen > CASE WHEN id = 0 THEN INTERVAL 1 DAY ELSE 2 * INTERVAL 1 MONTH END",
        "now() - seen > {a: [INTERVAL 1 MONTH]}.a[1]",
        "seen < now() - greatest(INTERVAL 1 YEAR, INTERVAL 362 DAY)",
        "seen < now() - INTERVAL 1 MONTH * 1.5",
        "s IN 'abc'",
        "s NOT IN lower('AB')",
        "seen = '2025-01-31 18:30:00.0001'::TIMESTAMP(3)"
      })
  void deletesNothingOnError(String condition) {
    assertThatThrownBy(() -> engine.deleteRows(table, condition).commitWithoutBatchId())
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("--dialect duckdb");
    assertThat(readTable()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sqrt(id) = 1",
        "d > 0 AND ln(d) > 1",
        "power(d, 3) = 64",
        "exp(d) > 54",
        "d % 3 = 1",
        "d > 0e-400",
        "d * (id + 9007199254740991) > 0",
        "CAST(d AS FLOAT) / 4 * (id + 16777216) = 16777217",
        "CAST(d AS FLOAT) - 4 + (id + 1234566.89) = CAST(1234567.89 AS DOUBLE)",
        "CAST(d AS FLOAT) * 0.1 = +0.4",
        "trim(s || '\u00a0') <> s AND id = 1",
        "to_timestamp(id + 253402300798.999999) = TIMESTAMPTZ '9999-12-31 23:59:59.999999'",
        "seen - TIMESTAMP '2025-01-30 18:30:00' >= INTERVAL '24 hours'",
        "INTERVAL (id + 11) MONTH = INTERVAL 1 YEAR",
        "seen + if(id = 0, INTERVAL 1 DAY, 2 * INTERVAL '1 month 1 day') > DATE '2025-03-01'",
        "date_trunc('minute', seen) = '2025-01-31 18:30:00'",
        "contains(s, 'b')",
        "seen >= DATE '2025-02-01' AT TIME ZONE 'Asia/Kolkata'"
      })
  void deletesOnlySecondRow(String condition) {
    engine.deleteRows(table, condition).commitWithoutBatchId();

    assertThat(queryRows("SELECT id FROM t")).containsExactly(List.of(0));
  }

  @Test
  void truncatesADateAsItsMidnight() {
    table.alterTable(SchemaChange.addColumn("day", PrimitiveType.DATE));
    engine
        .updateRows(table, Map.of("day", "DATE '2025-01-30' + id"), "true")
        .commitWithoutBatchId();
    String comparison = "date_trunc('hour', day) %s TIMESTAMP '2025-01-31 00:00:00'";

    assertThat(queryRows("SELECT id FROM t WHERE " + comparison.formatted("=")))
        .containsExactly(List.of(1));
    engine.deleteRows(table, comparison.formatted("<>")).commitWithoutBatchId();

    assertThat(queryRows("SELECT id FROM t")).containsExactly(List.of(1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "date_trunc('hour', max(seen)) FROM t",
        "date_trunc('hour', max(seen) OVER ()) FROM t LIMIT 1",
        "date_trunc('hour', unnest([seen])) FROM t LIMIT 1",
        "date_trunc('hour', max(CAST(seen AS TIMESTAMP))) FROM t",
        "date_trunc('hour', max(CAST(seen AS DATE))) + date_trunc('hour', max(seen - DATE '2025-01-31')) FROM t"
      })
  void keepsTheTimeOfAnOperandThatIsBoundLate(String query) {
    assertThat(queryRows("SELECT hour(v) FROM (SELECT " + query + ") AS q(v)"))
        .containsExactly(List.of(18L));
  }
}
