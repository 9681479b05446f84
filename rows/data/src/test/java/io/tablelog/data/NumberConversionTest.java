package io.tablelog.data;

import static io.tablelog.data.engine.Sql.quoteText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Floating-point input for columns of exact numbers. */
@Tag("slow")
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
  void roundsAssignedQuotientOnlyOnRequest() {
    Table table = createTable("v decimal(10, 2)");
    appendRows(table, List.of(2));
    assertThatThrownBy(
            engine.updateRows(table, Map.of("v", "v::DOUBLE / 3"), "true")::commitWithoutBatchId)
        .hasMessageContaining("round or cast");
    engine.updateRows(table, Map.of("v", "round(v::DOUBLE / 3, 2)"), "true").commitWithoutBatchId();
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          f NOT IN (SELECT f FROM $file) | f NOT IN (SELECT f::FLOAT FROM $file)
          (id, f) NOT IN (FROM $file) | (id, f) NOT IN (SELECT id, f::FLOAT FROM $file)
          code = 7 | code = '7'
          code IN (7, 8) | code IN ('7', '8')
          '1.4' = id | '2' = id
          id BETWEEN '1.4' AND 2 | id BETWEEN 1.4 AND '2.0'
          amount = '1.254' | amount = '2.500'
          """)
  void refusesComparisonThatWouldRoundItsOperand(String lossyCondition, String exactCondition)
      throws IOException {
    Table table = createTable("id int, f float, code string, amount decimal(5, 2)");
    appendRows(table, List.of(1, 0.1f, "7.4", 1.25), List.of(2, 0.2f, "7", 2.5));
    String file = quoteText(writeFile("keep.csv", "id,f\n1,0.1\n").toString());
    assertThatThrownBy(
            engine.deleteRows(table, lossyCondition.replace("$file", file))::commitWithoutBatchId)
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("--dialect duckdb");
    engine.deleteRows(table, exactCondition.replace("$file", file)).commitWithoutBatchId();
    assertThat(readTable()).containsExactly("1|0.1|7.4|1.25");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          item.code = 7 | item.code = '7'
          ITEM.Quantity = '1.4' | ITEM.Quantity = '2'
          item.f NOT IN (FROM $file) | item.f NOT IN (SELECT f::FLOAT FROM $file)
          item['code'] = 7 | item['code'] = '7'
          (item).code IN (7, 8) | item.code::DOUBLE IN (7, 8)
          items[1].code = 7 | items[1].code = '7'
          tags['a'] = 7 | tags['a'] = '7'
          counts['a'] = '1.4' | counts['a'] = 2
          f <> (FROM $file) | f <> (SELECT f::FLOAT FROM $file)
          (FROM $file) < item.f | (SELECT f::FLOAT FROM $file) < item.f
          """)
  void refusesRoundingComparisonOfNestedFieldOrScalarSubquery(
      String lossyCondition, String exactCondition) throws Exception {
    Table table =
        createTable(
            "id int, f float, item struct<code string, quantity int, f float>, items list<struct<code string>>, tags map<string, string>, counts map<string, int>");
    appendFile(
        table,
        writeParquet(
            "rows.parquet",
            """
            SELECT id, f, {code: code, quantity: id, f: f} AS item, [{code: code}] AS items,
              MAP {'a': code} AS tags, MAP {'a': id} AS counts
            FROM (VALUES (1, 0.1::FLOAT, '7.4'), (2, 0.2::FLOAT, '7')) v(id, f, code)
            """));
    String file = quoteText(writeFile("keep.csv", "f\n0.1\n").toString());
    assertThatThrownBy(
            engine.deleteRows(table, lossyCondition.replace("$file", file))::commitWithoutBatchId)
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("--dialect duckdb");
    engine.deleteRows(table, exactCondition.replace("$file", file)).commitWithoutBatchId();
    assertThat(queryRows("SELECT id FROM t")).containsExactly(List.of(1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          day = '2026-01-01 12:00' | day = '2026-01-02 00:00:00'
          day IN ('2026-01-01T00:00:01Z') | day IN ('2026-01-02T00:00:00Z', '2026-01-03')
          day >= '2026-01-01 12:00' | day >= TIMESTAMP '2026-01-01 12:00'
          """)
  void refusesComparisonThatWouldDropTimeOfDay(String lossyCondition, String exactCondition)
      throws IOException {
    Table table = createTable("day date");
    appendFile(table, writeFile("rows.csv", "day\n2026-01-01\n2026-01-02\n"));
    assertThatThrownBy(engine.deleteRows(table, lossyCondition)::commitWithoutBatchId)
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("time of day");
    engine.deleteRows(table, exactCondition).commitWithoutBatchId();
    assertThat(readTable()).containsExactly("2026-01-01");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          zip = (SELECT z FROM $file) | zip = (SELECT z::VARCHAR FROM $file)
          zip = (SELECT z FROM $file) + 0 | zip = trim(' 1234')
          zip = 1_234 | zip IN ('1234', NULL)
          (zip, 1) IN ((1234, 1)) | (zip, 1) IN (('1234', 1))
          (price, 1) = ('1.255', 1) | (price, 1) = ('1.25', 1)
          day = (SELECT d FROM $file) | day = (SELECT midnight::TIMESTAMPTZ FROM $file)
          price = (SELECT p FROM $file) | price = (SELECT padded::DECIMAL(9, 2) FROM $file)
          (SELECT p FROM $file) <> price | price IN (SELECT padded::DOUBLE FROM $file)
          id IN (SELECT i FROM $file) | id IN (SELECT i::BIGINT FROM $file)
          id = (SELECT i FROM $file) | zip = '1234' AND id NOT IN (SELECT z::DOUBLE FROM $file)
          id <= (SELECT i FROM $file) | price < (SELECT avg(p::DOUBLE) FROM $file)
          seen = '2025-01-01 10:00:00+02' | seen = '2025-01-01 08:00:00Z'
          """)
  void refusesImplicitCastThatChangesKeyOrColumn(String lossyCondition, String exactCondition)
      throws IOException {
    Table table =
        createTable("id bigint, zip string, day date, price decimal(9, 2), seen timestamp_ntz");
    appendFile(
        table,
        writeFile(
            "rows.csv",
            """
            id,zip,day,price,seen
            9007199254740992,1234,2025-01-01,1.25,2025-01-01T08:00:00
            9007199254740993,01234,2025-01-02,1.26,2025-01-01T10:00:00
            """));
    String keys =
        "z,d,midnight,p,padded,i\n1234,2025-01-02T10:00:00Z,2025-01-01T00:00:00Z,1.2550,1.2500,9007199254740992.0\n";
    String file = quoteText(writeFile("keys.csv", keys).toString());
    assertThatThrownBy(
            engine.deleteRows(table, lossyCondition.replace("$file", file))::commitWithoutBatchId)
        .hasMessageContaining("--dialect duckdb");
    engine.deleteRows(table, exactCondition.replace("$file", file)).commitWithoutBatchId();
    assertThat(queryRows("SELECT zip FROM t")).containsExactly(List.of("01234"));
  }
}
