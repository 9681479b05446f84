package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Floating-point input for columns of exact numbers. */
class NumberConversionTest extends WarehouseTest {
  @ParameterizedTest
  @CsvSource({
    "1234567, DOUBLE, 38, 18",
    "100000.5, DOUBLE, 38, 18",
    "9007199254740991, DOUBLE, 18, 2",
    "1152921504606846976, DOUBLE, 30, 4",
    "0.1, DOUBLE, 38, 30",
    "-19.99, FLOAT, 38, 18",
    "4294967296, FLOAT, 38, 18",
    "0.000015, DOUBLE, 6, 6"
  })
  void storesFloatingPointNumberAsEqualDecimal(
      BigDecimal number, String sourceType, int precision, int scale) throws Exception {
    Table table =
        createTable(
            "v decimal(%1$s, %2$s), nested list<struct<v decimal(%1$s, %2$s)>>"
                .formatted(precision, scale));
    String value = "'%s'::%s".formatted(number, sourceType);
    BigDecimal stored = number.setScale(scale);
    List<Object> expectedRow = List.of(stored, List.of(Map.of("v", stored)));

    appendFile(
        table,
        writeParquet("a.parquet", "SELECT %1$s AS v, [{v: %1$s}] AS nested".formatted(value)));
    assertThat(queryRows("FROM t")).containsExactly(expectedRow);

    engine
        .updateRows(table, Map.of("v", value, "nested", "[{v: " + value + "}]"), "true")
        .commitWithoutBatchId();
    assertThat(queryRows("FROM t")).containsExactly(expectedRow);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.125", "1e-300", "1e8", "1e300", "nan", "inf"})
  void refusesDoubleThatDecimalCannotHold(String text) throws Exception {
    Path path = writeParquet("a.parquet", "SELECT '" + text + "'::DOUBLE AS v");
    Table table = createTable("v decimal(10, 2)");
    assertThatThrownBy(() -> appendFile(table, path)).hasMessageContaining("without change");
  }

  @Test
  void roundsAssignedQuotientToScale() {
    Table table = createTable("v decimal(10, 2)");
    appendRows(table, List.of(2));
    engine.updateRows(table, Map.of("v", "v::DOUBLE / 3"), "true").commitWithoutBatchId();
    assertThat(readTable()).containsExactly("0.67");
    assertThatThrownBy(
            engine.updateRows(table, Map.of("v", "v * 1e30"), "true")::commitWithoutBatchId)
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void storesAndFindsIntegralJavaFloats() {
    Table table = createTable("a int, b bigint, c bigint, d decimal(30, 0), e decimal(3, 2)");
    appendRows(table, List.of(0x1p30f, 0x1p40f, 0x1p60, 0x1p32f, 0.1));
    assertThat(readTable())
        .containsExactly("1073741824|1099511627776|1152921504606846976|4294967296|0.10");
    assertThat(table.getSnapshot().scanFiles(Predicates.equal("c", 0x1p60))).hasSize(1);
  }
}
