package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Table;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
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
        "d % id > 100",
        "mod(d, id) > 100",
        "id = 1e-400",
        "d < 1e400",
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
        "d % 3 = 1",
        "d > 0e-400",
        "contains(s, 'b')",
        "seen >= DATE '2025-02-01' AT TIME ZONE 'Asia/Kolkata'"
      })
  void deletesOnlySecondRow(String condition) {
    engine.deleteRows(table, condition).commitWithoutBatchId();

    assertThat(queryRows("SELECT id FROM t")).containsExactly(List.of(0));
  }
}
