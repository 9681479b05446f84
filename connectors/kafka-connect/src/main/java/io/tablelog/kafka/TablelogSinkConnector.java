package io.tablelog.kafka;

import com.google.common.io.Resources;
import io.tablelog.client.Append;
import io.tablelog.client.BatchGroups;
import io.tablelog.client.Catalog;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.sink.SinkConnector;
import org.jspecify.annotations.Nullable;

/** Writes topics to tables exactly once. See docs/guides/kafka-connect.md. */
public final class TablelogSinkConnector extends SinkConnector {
  private Map<String, String> properties = Map.of();

  static String readVersion() {
    try {
      return Resources.toString(
              Resources.getResource(TablelogSinkConnector.class, "version.txt"),
              StandardCharsets.UTF_8)
          .strip();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public String version() {
    return readVersion();
  }

  @Override
  public ConfigDef config() {
    return SinkSettings.DEFINITION;
  }

  @Override
  public void start(Map<String, String> properties) {
    var unused = new SinkSettings(properties);
    this.properties = properties;
  }

  @Override
  public Class<? extends Task> taskClass() {
    return TablelogSinkTask.class;
  }

  @Override
  public List<Map<String, String>> taskConfigs(int maxTaskCount) {
    return Collections.nCopies(maxTaskCount, properties);
  }

  @Override
  public void stop() {}

  @Override
  public boolean alterOffsets(
      Map<String, String> properties, Map<TopicPartition, @Nullable Long> offsets) {
    SinkSettings settings = new SinkSettings(properties);
    try (Catalog catalog = settings.openCatalog();
        TopicIds topicIds = TopicIds.connectBrokers(settings)) {
      storeOffsets(settings, catalog, topicIds, offsets);
    }
    return true;
  }

  /** Commits an empty batch for each partition. A null offset defers to the consumer group. */
  static void storeOffsets(
      SinkSettings settings,
      Catalog catalog,
      TopicIds topicIds,
      Map<TopicPartition, @Nullable Long> offsets) {
    offsets.forEach(
        (partition, offset) -> {
          String topic = partition.topic();
          String sourceId =
              offset == null
                  ? StoredPosition.NO_OFFSET
                  : StoredPosition.formatSourceId(
                      Objects.requireNonNull(topicIds.readIds(Set.of(topic)).get(topic)),
                      offset,
                      offset);
          Table table = catalog.loadTable(settings.getTableName(topic));
          StoredPosition position =
              StoredPosition.readPosition(table, settings.getWriterId(partition));
          GroupedBatch batch =
              GroupedBatch.of(position.createNextBatch(sourceId), TableCommitter.APPEND_OPERATION)
                  .withPredecessor(position.lastBatch());
          try (Append append = table.beginAppend()) {
            BatchGroups.awaitCommit(BatchGroups.commitAppend(append, List.of(batch)));
          }
        });
  }
}
