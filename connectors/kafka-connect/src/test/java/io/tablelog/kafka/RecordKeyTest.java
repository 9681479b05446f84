package io.tablelog.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Records whose own key, by which Kafka orders them, may not be the table's key. */
class RecordKeyTest extends SinkFixture {
  private static final String DECLARATION = "tablelog.source.partitioned-by-table-key";
  private static final TopicPartition SECOND_PARTITION = new TopicPartition("events", 1);
  private static final Map<String, Object> ROW = Map.of("id", "a", "number", 7);

  static Stream<Object> streamOtherKeys() {
    return Stream.of(
        Map.of("number", 7),
        ROW,
        Map.of("id", "a", "__dbz__physicalTableIdentifier", "shop.public.users"),
        7,
        "{\"number\":7}",
        "Struct{id=a,number=7}",
        "7".getBytes(UTF_8),
        null);
  }

  static Stream<Object> streamTableKeys() {
    return Stream.of(
        Map.of("id", "a"),
        "a",
        "a".getBytes(UTF_8),
        "Struct{id=a}",
        "{\"id\":\"a\"}",
        "{\"schema\":{\"type\":\"struct\"},\"payload\":{\"id\":\"a\"}}");
  }

  @ParameterizedTest
  @MethodSource("streamOtherKeys")
  void refusesEventsOfSeveralPartitionsWithAnotherKey(Object key) {
    createTable("debezium", "id string, number int");
    properties.put("errors.tolerance", "all");
    produceRecord(SECOND_PARTITION, key, Map.of("op", "c", "after", ROW));

    assertThatThrownBy(startWorker()::drainRecords).hasMessageContaining(DECLARATION);
    assertThat(lookUpRows("a")).isEmpty();
    properties.put(DECLARATION, "true");
    startWorker().drainRecords();

    assertThat(lookUpRows("a")).hasSize(1);
  }

  @ParameterizedTest
  @MethodSource("streamTableKeys")
  void appliesEventsOfSeveralPartitionsWithTheTablesKey(Object key) {
    createTable("debezium", "id string, number int");
    produceRecord(SECOND_PARTITION, key, Map.of("op", "c", "after", ROW));
    startWorker().drainRecords();
    assertThat(lookUpRows("a")).hasSize(1);

    produceRecord(SECOND_PARTITION, key, Map.of("op", "d", "before", ROW));
    produceRecord(SECOND_PARTITION, key, null);
    startWorker().drainRecords();

    assertThat(lookUpRows("a")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"topics, 'events,archive'", "topics.regex, .*"})
  void refusesEventsOfSeveralTopicsForOneTable(String setting, String topics) {
    properties.put("tablelog.source.generated-columns", "false");
    createTable("debezium", "id string, number int");
    properties.put(setting, topics);
    produceRecord(PARTITION, "a", Map.of("op", "c", "after", ROW));
    startWorker().drainRecords();
    assertThat(lookUpRows("a")).hasSize(1);
    produceRecord(
        new TopicPartition("archive", 0), "b", Map.of("op", "c", "after", Map.of("id", "b")));

    assertThatThrownBy(startWorker()::drainRecords).hasMessageContaining(DECLARATION);
    assertThat(lookUpRows("b")).isEmpty();
    properties.put(DECLARATION, "true");
    startWorker().drainRecords();

    assertThat(lookUpRows("b")).hasSize(1);
  }

  @Test
  void appliesEventsOfSeveralTopicsWithATableEach() {
    createTable("debezium", "id string, number int");
    catalog.createTable("archive", table.getDefinition());
    properties.put("topics", "events,archive");
    properties.put("tablelog.table.archive", "archive");
    for (TopicPartition partition : List.of(PARTITION, new TopicPartition("archive", 0))) {
      produceRecord(partition, "a", Map.of("op", "c", "after", ROW));
    }

    startWorker().drainRecords();

    assertThat(lookUpRows("a")).hasSize(1);
  }

  @Test
  void appliesEventsOfOnePartitionWithAnotherKey() {
    createTable("debezium", "id string, number int");
    produceRecord(PARTITION, Map.of("number", 7), Map.of("op", "c", "after", ROW));

    startWorker().drainRecords();

    assertThat(lookUpRows("a")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"id\":\"a\"}", "\"a\"", "Struct{id=a}", "\0\0\0\0\1\2a"})
  void refusesATombstoneWithASerializedKeyUnlessARowHasThatText(String key) {
    createTable("upsert", "id string, number int");
    produceRecord(PARTITION, key, ROW);
    startWorker().drainRecords();
    produceRecord(PARTITION, key, null);
    produceRecord(PARTITION, key, Map.of("id", key));
    produceRecord(PARTITION, key, null);
    produceRecord(PARTITION, "{absent}", null);

    assertThat(drainWithErrors())
        .singleElement()
        .asString()
        .contains("offset 2 of", "key.converter");
    assertThat(lookUpRows(key)).isEmpty();
  }
}
