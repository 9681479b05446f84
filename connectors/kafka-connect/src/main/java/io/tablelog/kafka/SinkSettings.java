package io.tablelog.kafka;

import com.google.common.base.Splitter;
import io.tablelog.client.Catalog;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;

/** A connector's configuration. */
final class SinkSettings extends AbstractConfig {
  /** What a record means. */
  enum Mode {
    APPEND,
    UPSERT,
    DEBEZIUM
  }

  static final String ADD_COLUMNS = "tablelog.add-columns";
  static final String MODE = "tablelog.mode";
  private static final String WAREHOUSE = "tablelog.warehouse";
  private static final String TABLE = "tablelog.table";
  private static final String WRITER_ID = "tablelog.writer-id";
  private static final String COMMIT_INTERVAL = "tablelog.commit-interval-ms";
  private static final String UNAVAILABLE_VALUE = "tablelog.unavailable-value";
  private static final String TOPIC_TABLE_PREFIX = "tablelog.table.";
  private static final String ADMIN_PREFIX = "tablelog.admin.";
  private static final String ENVIRONMENT_PREFIX = "tablelog.environment.";

  static final ConfigDef DEFINITION =
      new ConfigDef()
          .define(WAREHOUSE, ConfigDef.Type.STRING, Importance.HIGH, "The warehouse's location.")
          .define(
              TABLE,
              ConfigDef.Type.STRING,
              null,
              Importance.HIGH,
              "The table of every topic for which tablelog.table.TOPIC is not set.")
          .define(
              MODE,
              ConfigDef.Type.STRING,
              ConfigDef.NO_DEFAULT_VALUE,
              ConfigDef.ValidString.in("append", "upsert", "debezium"),
              Importance.HIGH,
              "Whether a record is a new row, an upsert by primary key, or a Debezium event.")
          .define(
              ADMIN_PREFIX + "bootstrap.servers",
              ConfigDef.Type.STRING,
              Importance.HIGH,
              "The brokers of the topics, from which the sink reads the topics' ids.")
          .define(
              WRITER_ID,
              ConfigDef.Type.STRING,
              null,
              Importance.MEDIUM,
              "The name under which tables store the offsets. The default is the connector's name.")
          .define(
              COMMIT_INTERVAL,
              ConfigDef.Type.LONG,
              5000L,
              ConfigDef.Range.between(0, Duration.ofHours(1).toMillis()),
              Importance.MEDIUM,
              "How long a task collects records before it commits them.")
          .define(
              ADD_COLUMNS,
              ConfigDef.Type.BOOLEAN,
              false,
              Importance.MEDIUM,
              "Whether to add a column for each new field of the records' schema.")
          .define(
              UNAVAILABLE_VALUE,
              ConfigDef.Type.STRING,
              "__debezium_unavailable_value",
              Importance.LOW,
              "Debezium's placeholder for an unchanged large value.");

  SinkSettings(Map<String, String> properties) {
    super(DEFINITION, properties, /* doLog= */ false);
    for (String name : properties.keySet()) {
      if (name.startsWith("tablelog.")
          && !DEFINITION.names().contains(name)
          && !name.startsWith(TOPIC_TABLE_PREFIX)
          && !name.startsWith(ADMIN_PREFIX)
          && !name.startsWith(ENVIRONMENT_PREFIX)) {
        throw new ConfigException("The setting " + name + " is unknown");
      }
    }
  }

  Mode getMode() {
    return Mode.valueOf(getString(MODE).toUpperCase(Locale.ROOT));
  }

  Duration getCommitInterval() {
    return Duration.ofMillis(getLong(COMMIT_INTERVAL));
  }

  boolean addsColumns() {
    return getBoolean(ADD_COLUMNS);
  }

  boolean toleratesErrors() {
    return "all".equalsIgnoreCase(originalsStrings().get("errors.tolerance"));
  }

  String getUnavailableValue() {
    return getString(UNAVAILABLE_VALUE);
  }

  String getTableName(String topic) {
    String table = originalsStrings().getOrDefault(TOPIC_TABLE_PREFIX + topic, getString(TABLE));
    if (table == null) {
      throw new ConfigException(
          "Topic %s has no table; set %s or %s%s"
              .formatted(topic, TABLE, TOPIC_TABLE_PREFIX, topic));
    }
    return table;
  }

  /** A topic's name has no colon, so different arguments give different ids. */
  String getWriterId(TopicPartition partition) {
    return "kafka:%s:%s:%s".formatted(getWriterName(), partition.topic(), partition.partition());
  }

  Map<String, Object> getAdminProperties() {
    return originalsWithPrefix(ADMIN_PREFIX);
  }

  /** Returns the worker's environment with the connector's overrides. */
  Map<String, String> getEnvironment() {
    Map<String, String> environment = new HashMap<>(System.getenv());
    originalsWithPrefix(ENVIRONMENT_PREFIX)
        .forEach((name, value) -> environment.put(name, value.toString()));
    return environment;
  }

  Catalog openCatalog() {
    Map<String, String> environment = getEnvironment();
    return Catalog.builder()
        .setWarehouse(getString(WAREHOUSE))
        .setEnvironment(environment)
        .setServers(
            Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .splitToList(environment.getOrDefault("TABLELOG_SERVERS", "")))
        .setOwner("Kafka Connect " + getWriterName())
        .build();
  }

  private String getWriterName() {
    return Objects.requireNonNullElse(getString(WRITER_ID), originalsStrings().get("name"));
  }
}
