package io.tablelog.spark.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.junit.jupiter.api.Test;

class SourceDescriptionsTest {
  private static final String KAFKA = "org.apache.spark.sql.kafka010.KafkaMicroBatchStream";

  @Test
  void identifiesKafkaSourceByItsTopicsUnlessItStartsAtLatest() {
    assertThat(
            describeConnector(
                KAFKA,
                Map.of(
                    "subscribe",
                    "a, b",
                    "startingOffsets",
                    "earliest",
                    "kafka.bootstrap.servers",
                    "broker")))
        .containsExactly("kafka:a", "kafka:b");
    assertThat(
            describeConnector(KAFKA, Map.of("subscribePattern", "a.*", "startingTimestamp", "1")))
        .containsExactly("kafka:a.*");
    assertThat(describeConnector(KAFKA, Map.of("subscribe", "a"))).isEmpty();
  }

  @Test
  void identifiesUnknownSourceWithoutItsRateOrCredentials() {
    assertThat(describeConnector("Other", Map.of("queue", "a")))
        .isEqualTo(
            describeConnector(
                "Other", Map.of("queue", "a", "maxRowsPerTrigger", "1", "password", "b")))
        .isNotEqualTo(describeConnector("Other", Map.of("queue", "b")));
  }

  private static List<String> describeConnector(String className, Map<String, String> options) {
    return SourceDescriptions.describeConnector(
            className, "table", new CaseInsensitiveStringMap(options))
        .toList();
  }
}
