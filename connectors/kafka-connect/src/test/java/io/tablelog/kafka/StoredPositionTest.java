package io.tablelog.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Resumes at the positions that the connector of 0.2.0 (commit 0b923a3e) stored. {@code
 * fixtures/positions-4.zip} has a table for each mode. That connector has committed the first two
 * of the four records of each of three partitions. It has then reset the offset of partition 1, and
 * set that of partition 2 to its last record.
 */
class StoredPositionTest extends SinkFixture {
  @ParameterizedTest
  @ValueSource(strings = {"append", "upsert", "debezium"})
  void resumesEachPartitionAtItsPosition(String mode) throws IOException {
    extractTable(mode);
    // Only the partition that was reset starts at the consumer group's offset.
    log.keySet().forEach(partition -> brokers.groupOffsets.put(partition, 6L));
    brokers.groupOffsets.put(new TopicPartition("events", 2), 0L);
    assertThat(readIds()).containsExactly(0L, 1L, 10L, 11L, 20L, 21L);

    startWorker().drainRecords();
    startWorker().drainRecords();

    assertThat(readIds()).containsExactly(0L, 1L, 2L, 3L, 10L, 11L, 13L, 20L, 21L, 23L);
  }

  @Test
  void refusesToSkipRecordsThatKafkaDeletedBeforeTheUpgrade() throws IOException {
    extractTable("append");
    brokers.startOffsets.put(PARTITION, 6L);

    assertThatThrownBy(() -> startWorker().drainRecords())
        .hasMessageContaining("Kafka has deleted the offsets of events-0");
    assertThat(lookUpRows(3)).isEmpty();
  }

  @Test
  void refusesATopicThatWasRecreatedBeforeTheUpgrade() throws IOException {
    extractTable("append");
    brokers.topicId = "second-id";

    assertThatThrownBy(() -> startWorker().drainRecords())
        .hasMessageContaining("now has id second-id");
  }

  /** Also produces the records, whose ids are ten times their partition plus their index. */
  private void extractTable(String mode) throws IOException {
    Path warehouse = Path.of(properties.get("tablelog.warehouse"));
    try (FileSystem archive =
            FileSystems.newFileSystem(Path.of("src/test/resources/fixtures/positions-4.zip"));
        Stream<Path> paths = Files.walk(archive.getPath(mode))) {
      for (Path source : paths.filter(Files::isRegularFile).toList()) {
        Path target = warehouse.resolve(archive.getPath(mode).relativize(source).toString());
        Files.createDirectories(target.getParent());
        Files.copy(source, target);
      }
    }
    table = catalog.loadTable("users");
    setMode(mode);
    for (int partition = 0; partition < 3; partition++) {
      for (int index = 0; index < 4; index++) {
        Map<String, Integer> row = Map.of("id", 10 * partition + index);
        produceRecord(
            new TopicPartition("events", partition),
            row,
            mode.equals("debezium") ? Map.of("op", "c", "after", row) : row);
      }
    }
  }

  private List<Object> readIds() {
    return IntStream.range(0, 24)
        .mapToObj(this::lookUpRows)
        .flatMap(List::stream)
        .map(row -> row.get("id"))
        .toList();
  }
}
