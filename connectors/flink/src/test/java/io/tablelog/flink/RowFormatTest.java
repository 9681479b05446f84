package io.tablelog.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import io.tablelog.client.BatchId;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.flink.row.RowConverter;
import io.tablelog.flink.sink.write.TablelogSinkWriter;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.apache.flink.types.RowUtils;
import org.junit.jupiter.api.Test;

class RowFormatTest extends FlinkFixture {
  private static final TableDefinition ALL_TYPES =
      TableDefinition.parseText(
          "flag boolean, i int, f float, d double, s string, bytes binary, day date, ts timestamp, ntz timestamp_ntz, small decimal(5, 2), large decimal(30, 3),"
              + " nested struct<ids list<bigint>, counts map<string, int>>",
          "flag",
          "i",
          "s",
          "bytes",
          "day",
          "ts",
          "ntz",
          "small",
          "large");

  @Test
  void writesEveryTypeAndItsPartitionValue() throws Exception {
    Table table = catalog.createTable("t", ALL_TYPES);
    Map<String, Object> values = new LinkedHashMap<>();
    values.put("nested", Row.of(new long[] {1, 2}, Map.of("k", 3)));
    values.putAll(
        Map.of(
            "FLAG",
            true,
            "i",
            -1,
            "f",
            0.5f,
            "d",
            1.5,
            "s",
            "é",
            "bytes",
            new byte[] {65},
            "day",
            LocalDate.parse("1500-01-02")));
    values.putAll(
        Map.of(
            "ts",
            Instant.parse("1969-12-31T23:59:59.000001Z"),
            "ntz",
            LocalDateTime.parse("2020-01-01T00:00:01"),
            "small",
            new BigDecimal("-1.25"),
            "large",
            new BigDecimal("-1e20")));
    Row full = Row.withNames();
    values.forEach(full::setField);
    Row sparse = Row.withNames();
    sparse.setField("nested", Row.of(Arrays.asList(null, 4), Map.of()));

    try (TablelogSinkWriter writer = createWriter(createSink())) {
      writer.write(full, null);
      writer.write(sparse, null);
      table.commitFiles(finishBatch(writer).files(), BatchId.of("test", 0));
    }

    assertThat(
            queryTable(
                "t",
                "concat_ws('|', flag, i, f, d, s, bytes, day, epoch_us(ts), ntz, small, large, nested)"))
        .containsExactlyInAnyOrder(
            "true|-1|0.5|1.5|é|A|1500-01-02|-999999|2020-01-01 00:00:01|-1.25|-100000000000000000000.000|{'ids': [1, 2], 'counts': {k=3}}",
            "{'ids': [NULL, 4], 'counts': {}}");
    values.remove("nested");
    values.forEach(
        (column, value) ->
            assertThat(table.getSnapshot().scanFiles(Predicates.equal(column, value)))
                .as(column)
                .hasSize(1));
  }

  @Test
  void rejectsRowsThatTheTableCannotHold() {
    RowConverter converter =
        new RowConverter(TableDefinition.parseText("id int not null, price decimal(4, 2)"));
    Row unknownField = Row.withNames();
    unknownField.setField("other", 1);
    Map.of(
            "cannot be null", Row.of(null, null),
            "has 1 fields", Row.of(1),
            "'id int not null' cannot hold", Row.of(1L << 40, null),
            "'price decimal(4, 2)' cannot hold", Row.of(1, new BigDecimal("1.234")),
            "only appends", Row.ofKind(RowKind.DELETE, 1, null),
            "unknown field 'other'", unknownField)
        .forEach(
            (message, row) ->
                assertThatThrownBy(() -> converter.convertRow(row))
                    .isInstanceOf(IllegalArgumentException.class)
                    .hasMessageContaining(message));
  }

  @Test
  void rejectsValuesThatAConversionWouldChange() {
    List.of(
            Map.entry("float", 16_777_217),
            Map.entry("float", 0.1),
            Map.entry("double", (1L << 53) + 1),
            Map.entry("double", new BigDecimal("1e400")),
            Map.entry("bigint", 0x1p63f),
            Map.entry("string", "\uD83D"),
            Map.entry("date", 20260101),
            Map.entry("timestamp", 1_767_225_600_000L),
            Map.entry("timestamp", LocalDateTime.parse("2026-01-01T00:00")))
        .forEach(
            entry ->
                assertThatThrownBy(
                        () -> convertValue(entry.getKey(), entry.getValue()), "%s", entry)
                    .hasMessageContaining("cannot hold"));
  }

  @Test
  void storesAnIntegralFloatExactly() {
    assertThat(convertValue("bigint", 0x1p40f)).containsExactly(1L << 40);
    assertThat(convertValue("decimal(30, 0)", 0x1p60))
        .containsExactly(BigDecimal.valueOf(1L << 60));
  }

  @Test
  void matchesByPositionOnlyIfEveryFieldHasItsDefaultName() {
    RowConverter converter = new RowConverter(TableDefinition.parseText("a int, b int"));
    assertThat(converter.convertRow(createNamedRow("f0", "f1"))).containsExactly(1, 2);
    assertThatThrownBy(() -> converter.convertRow(createNamedRow("b", "f0")))
        .hasMessageContaining("unknown field 'f0'");
  }

  @Test
  void matchesDefaultNamesByNameIfTheTableHasOneAtAnotherPosition() {
    Row row = createNamedRow("f0", "f1");
    assertThat(new RowConverter(TableDefinition.parseText("a int, f1 int")).convertRow(row))
        .containsExactly(1, 2);
    assertThatThrownBy(
            () -> new RowConverter(TableDefinition.parseText("f1 int, f2 int")).convertRow(row))
        .hasMessageContaining("unknown field 'f0'");
  }

  @Test
  void rejectsFieldNamesThatDifferOnlyInCase() {
    RowConverter converter = new RowConverter(TableDefinition.parseText("a int, b int"));
    assertThatThrownBy(() -> converter.convertRow(createNamedRow("a", "A")))
        .hasMessageContaining("differ only in case");
  }

  @Test
  void rejectsMapKeysThatAreEqualAfterConversion() {
    Map.of(
            "bigint", Map.of(1, "a", 1L, "b"),
            "decimal(4, 2)", Map.of(new BigDecimal("1.0"), "a", new BigDecimal("1.00"), "b"),
            "double", Map.of(0.0, "a", -0.0, "b"),
            "binary", Map.of(new byte[] {1}, "a", HexFormat.of().parseHex("01"), "b"),
            "struct<id bigint>", Map.of(Row.of(1), "a", Row.of(1L), "b"))
        .forEach(
            (keyType, map) ->
                assertThatThrownBy(() -> writeValue("map<" + keyType + ", string>", map), keyType)
                    .hasMessageContainingAll("Cannot write column", "key"));
  }

  private void writeValue(String type, Object value) throws Exception {
    catalog.createTable("t", TableDefinition.parseText("c " + type));
    try (TablelogSinkWriter writer = createWriter(createSink())) {
      writer.write(Row.of(value), null);
      finishBatch(writer);
    } finally {
      catalog.dropTable("t");
    }
  }

  @Test
  void copiesByteArraysThatTheJobReuses() throws Exception {
    Table table = catalog.createTable("t", TableDefinition.parseText("bytes binary"));
    try (TablelogSinkWriter writer = createWriter(createSink())) {
      for (byte[] buffer = {'a'}; buffer[0] <= 'c'; buffer[0]++) {
        writer.write(Row.of((Object) buffer), null);
      }
      table.commitFiles(finishBatch(writer).files(), BatchId.of("test", 0));
    }
    assertThat(queryTable("t", "decode(bytes)")).containsExactly("a", "b", "c");
  }

  private static Row createNamedRow(String firstName, String secondName) {
    return RowUtils.createRowWithNamedPositions(
        RowKind.INSERT,
        new Object[] {1, 2},
        new LinkedHashMap<>(ImmutableMap.of(firstName, 0, secondName, 1)));
  }

  @Test
  void convertsNumbersExactly() {
    assertThat(convertValue("int", (byte) -1)).containsExactly(-1);
    assertThat(convertValue("bigint", 3.0)).containsExactly(3L);
    assertThat(convertValue("double", 1L << 53)).containsExactly(0x1p53);
    assertThat(convertValue("double", -0.0f)).containsExactly(-0.0);
    assertThat(convertValue("float", -0.0)).containsExactly(-0.0f);
    assertThat(convertValue("float", Double.NaN)).containsExactly(Float.NaN);
  }

  private static Object[] convertValue(String type, Object value) {
    return new RowConverter(TableDefinition.parseText("c " + type)).convertRow(Row.of(value));
  }
}
