package io.tablelog.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.testing.KnownBugs;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.json.JsonConverter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Passes records through Connect's converter, which changes some values. */
class JsonConverterTest extends SinkFixture {
  private static final String REPLACE_NULLS = "replace.null.with.default";
  private static final Struct NULL_CONSENT =
      createRow(SchemaBuilder.bool().optional().defaultValue(true).build(), null);

  @Test
  void refusesADefaultUntilTheConverterKeepsNulls() {
    createTable("upsert", "id bigint, item boolean");
    properties.put("errors.tolerance", "all");
    produceValue(convertRow(NULL_CONSENT, false, true));

    assertThatThrownBy(startWorker()::drainRecords).hasMessageContaining(REPLACE_NULLS);
    properties.put("value.converter." + REPLACE_NULLS, "false");
    assertThatThrownBy(startWorker()::drainRecords).hasMessageContaining("Set value.converter and");
    properties.put("value.converter", JsonConverter.class.getName());
    log.clear();
    produceValue(convertRow(NULL_CONSENT, false, false));
    produceValue(new Struct(NULL_CONSENT.schema()).put("id", 2).put("item", true));
    startWorker().drainRecords();

    assertThat(lookUpRows(1).get(0)).containsEntry("item", null);
    assertThat(lookUpRows(2).get(0)).containsEntry("item", true);
  }

  @Test
  void storesANullThatTheSourcesConverterReplaced() throws Exception {
    createTable("upsert", "id bigint, item boolean");
    properties.put("value.converter", JsonConverter.class.getName());
    properties.put("value.converter." + REPLACE_NULLS, "false");
    produceValue(convertRow(NULL_CONSENT, true, false));

    startWorker().drainRecords();

    Object item = lookUpRows(1).get(0).get("item");
    KnownBugs.expectFailure("kafka-debezium-null-becomes-default", () -> assertThat(item).isNull());
  }

  @ParameterizedTest
  @ValueSource(doubles = {Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY})
  void refusesANonFiniteNumberThatTheConverterReadAsZero(double number) {
    createTable("debezium", "id bigint, item double");
    Struct zero = createRow(Schema.FLOAT64_SCHEMA, 0.0);
    Struct nonFinite = createRow(Schema.FLOAT64_SCHEMA, number);
    Schema event =
        SchemaBuilder.struct()
            .field("op", Schema.STRING_SCHEMA)
            .field("before", zero.schema())
            .field("after", zero.schema());
    try (JsonConverter converter = createConverter("schemas.enable", true)) {
      for (List<Struct> images : List.of(List.of(zero, nonFinite), List.of(nonFinite, zero))) {
        Struct update =
            new Struct(event)
                .put("op", "u")
                .put("before", images.get(0))
                .put("after", images.get(1));
        produceSerialized(converter, converter.fromConnectData("events", event, update));
      }
    }

    assertThat(drainWithErrors()).singleElement().asString().contains("offset 0 of", "NaN");
    assertThat(lookUpRows(1)).containsExactly(Map.of("id", 1L, "item", 0.0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"bigint", "double", "decimal(38,0)"})
  void refusesAnIntegerThatTheConverterWrapped(String type) {
    createTable("append", "id bigint, item " + type);
    produceJson("{'id': 1, 'item': 18446744073709551615}");
    produceJson("{'id': 1, 'item': 9223372036854775808}");
    produceJson("{'id': 2, 'item': -9223372036854775808}");

    assertThat(drainWithErrors())
        .hasSize(2)
        .allSatisfy(message -> assertThat(message).contains("over 64 bits"));
    assertThat(lookUpRows(2)).hasSize(1);
  }

  @Test
  void storesTextThatResemblesSuchNumbers() {
    createTable("append", "id bigint, amount decimal(38,0), note string, level double");
    produceJson("{'id': -1, 'amount': '18446744073709551615', 'note': 'NaN', 'level': 0.0}");

    startWorker().drainRecords();

    assertThat(lookUpRows(-1))
        .containsExactly(
            Map.of(
                "id",
                -1L,
                "amount",
                new BigDecimal("18446744073709551615"),
                "note",
                "NaN",
                "level",
                0.0));
  }

  private static Struct createRow(Schema itemSchema, Object item) {
    return new Struct(
            SchemaBuilder.struct()
                .field("id", Schema.INT32_SCHEMA)
                .field("item", itemSchema)
                .build())
        .put("id", 1)
        .put("item", item);
  }

  private static Object convertRow(Struct row, boolean sourceReplaces, boolean sinkReplaces) {
    try (JsonConverter source = createConverter(REPLACE_NULLS, sourceReplaces);
        JsonConverter sink = createConverter(REPLACE_NULLS, sinkReplaces)) {
      return sink.toConnectData("events", source.fromConnectData("events", row.schema(), row))
          .value();
    }
  }

  private void produceJson(String text) {
    try (JsonConverter converter = createConverter("schemas.enable", false)) {
      produceSerialized(converter, text.replace('\'', '"').getBytes(UTF_8));
    }
  }

  private void produceSerialized(JsonConverter converter, byte[] serialized) {
    Object value = converter.toConnectData("events", serialized).value();
    produceRecord(PARTITION, null, value).serializedValue = serialized;
  }

  private static JsonConverter createConverter(String setting, boolean value) {
    JsonConverter converter = new JsonConverter();
    converter.configure(Map.of(setting, value), false);
    return converter;
  }
}
