package io.tablelog.kafka;

import com.google.common.io.Resources;
import io.tablelog.client.Catalog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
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
        Brokers brokers = new KafkaBrokers(settings)) {
      OffsetEditor.storeOffsets(settings, catalog, brokers, offsets);
    }
    return true;
  }
}
