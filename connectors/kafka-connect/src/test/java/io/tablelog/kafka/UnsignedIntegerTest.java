package io.tablelog.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** By default, Debezium sends MySQL's BIGINT UNSIGNED 18446744073709551615 as -1. */
class UnsignedIntegerTest extends SinkFixture {
  private static final String COLUMNS = "id bigint, total bigint";
  private static final String DECLARATION = "tablelog.source.bigint.unsigned.handling.mode";

  @ParameterizedTest
  @CsvSource({"mysql, precise, true", "mariadb, long, false"})
  void refusesANegativeNumberUntilTheModeIsDeclared(
      String connector, String mode, boolean hasSchema) {
    createTable("debezium", COLUMNS);
    properties.put("errors.tolerance", "all");
    produceEvent(connector, hasSchema ? createRow(-1, null) : Map.of("id", 1L, "total", -1L));

    assertThatThrownBy(startWorker()::drainRecords).hasMessageContaining(DECLARATION + "=precise");
    assertThat(lookUpRows(1)).isEmpty();
    properties.put(DECLARATION, mode);
    startWorker().drainRecords();

    assertThat(lookUpRows(1)).containsExactly(Map.of("id", 1L, "total", -1L));
  }

  @ParameterizedTest
  @CsvSource({"postgresql, -1,", "mysql, 1,", "mysql, -1, BIGINT", "mysql, 1, BIGINT UNSIGNED"})
  void storesAnUnambiguousNumberWithoutADeclaration(
      String connector, long total, String sourceType) {
    createTable("debezium", COLUMNS);
    produceEvent(connector, createRow(total, sourceType));

    assertThat(drainWithErrors()).isEmpty();
    assertThat(lookUpRows(1)).containsExactly(Map.of("id", 1L, "total", total));
  }

  @ParameterizedTest
  @ValueSource(strings = {"debezium", "upsert", "append"})
  void refusesANegativeNumberWhoseSourceTypeIsUnsigned(String mode) {
    createTable(mode, COLUMNS);
    Struct row = createRow(-1, "BIGINT UNSIGNED");
    if (mode.equals("debezium")) {
      produceEvent("mysql", row);
    } else {
      produceValue(row);
    }

    assertThat(drainWithErrors()).singleElement().asString().contains("mode=precise");
  }

  @ParameterizedTest
  @ValueSource(strings = {"upsert", "append"})
  void refusesAFlattenedNegativeNumberUntilTheModeIsDeclared(String mode) {
    createTable(mode, COLUMNS);
    properties.put("errors.tolerance", "all");
    produceValue(createRow(Long.parseUnsignedLong("18446744073709551615"), null));

    assertThatThrownBy(startWorker()::drainRecords).hasMessageContaining(DECLARATION + "=precise");
    assertThat(countRows()).isZero();
    properties.put(DECLARATION, "long");
    startWorker().drainRecords();

    assertThat(countRows()).isOne();
  }

  @Test
  void refusesANegativeNumberInAnAppendedEvent() {
    createTable(
        "append",
        "op string, after struct<id: bigint, total: bigint>, source struct<connector: string>");
    produceEvent("postgresql", createRow(-1, null));
    startWorker().drainRecords();
    produceEvent("mysql", createRow(-1, null));

    assertThatThrownBy(startWorker()::drainRecords).hasMessageContaining(DECLARATION + "=precise");
    assertThat(countRows()).isOne();
  }

  @Test
  void storesANegativeNumberOfAnotherProducer() {
    createTable("upsert", COLUMNS);
    produceValue(Map.of("id", 1L, "total", -1L));

    assertThat(drainWithErrors()).isEmpty();
    assertThat(lookUpRows(1)).containsExactly(Map.of("id", 1L, "total", -1L));
  }

  private long countRows() {
    return table.getSnapshot().getRowCount();
  }

  private static Struct createRow(long total, String sourceType) {
    SchemaBuilder totalSchema = SchemaBuilder.int64();
    if (sourceType != null) {
      totalSchema.parameter("__debezium.source.column.type", sourceType);
    }
    return new Struct(
            SchemaBuilder.struct()
                .name("shop.shop.users.Value")
                .field("id", Schema.INT64_SCHEMA)
                .field("total", totalSchema.build())
                .build())
        .put("id", 1L)
        .put("total", total);
  }

  private void produceEvent(String connector, Object row) {
    produceValue(Map.of("op", "c", "after", row, "source", Map.of("connector", connector)));
  }
}
