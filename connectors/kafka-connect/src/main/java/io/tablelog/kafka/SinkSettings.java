package io.tablelog.kafka;

import com.google.common.base.Splitter;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.IsolationLevel;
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
  static final String ALLOW_IGNORED_CHANGES = "tablelog.allow-ignored-changes";
  static final String MODE = "tablelog.mode";
  static final String REPLICA_IDENTITY = "tablelog.replica-identity";
  private static final String ISOLATION_LEVEL = "consumer.override.isolation.level";
  private static final String WORKER_ISOLATION_LEVEL = "tablelog.worker-isolation-level";
  static final String SOURCE_REPLACES_NULLS = "tablelog.source.replace.null.with.default";
  static final String PARTITIONED_BY_TABLE_KEY = "tablelog.source.partitioned-by-table-key";
  static final String SOURCE_GENERATED_COLUMNS = "tablelog.source.generated-columns";
  static final String SOURCE_DECIMAL_MODE = "tablelog.source.decimal.handling.mode";
  static final String UNIQUE_TABLE_KEY = "tablelog.source.unique-table-key";
  private static final String SOURCE_DEFERRABLE_KEY = "tablelog.source.deferrable-key";
  static final String SOURCE_UNSIGNED_MODE = "tablelog.source.bigint.unsigned.handling.mode";
  private static final String SOURCE_SKIPPED_OPERATIONS = "tablelog.source.skipped.operations";
  private static final String WAREHOUSE = "tablelog.warehouse";
  private static final String TABLE = "tablelog.table";
  private static final String WRITER_ID = "tablelog.writer-id";
  private static final String COMMIT_INTERVAL = "tablelog.commit-interval-ms";
  private static final String UNAVAILABLE_VALUE = "tablelog.unavailable-value";
  private static final String TOPIC_TABLE_PREFIX = "tablelog.table.";
  private static final String ADMIN_PREFIX = "tablelog.admin.";
  private static final String ENVIRONMENT_PREFIX = "tablelog.environment.";
  private static final Set<String> SKIPPABLE_OPERATIONS = Set.of("none", "c", "u", "d", "t");
  private static final Pattern PARTITION = Pattern.compile("([^:]+):(\\d{1,9})");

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
              "The brokers of the topics, with which the sink checks its offsets.")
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
              ALLOW_IGNORED_CHANGES,
              ConfigDef.Type.BOOLEAN,
              false,
              Importance.MEDIUM,
              "Whether a record may omit columns that a sequence column orders. A late record is ignored as a whole.")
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
              "Debezium's placeholder for an unchanged large value.")
          .define(
              REPLICA_IDENTITY,
              ConfigDef.Type.STRING,
              "unknown",
              ConfigDef.ValidString.in("unknown", "default", "full"),
              Importance.MEDIUM,
              "The replica identity of the PostgreSQL tables that Debezium captures.")
          .define(
              SOURCE_SKIPPED_OPERATIONS,
              ConfigDef.Type.LIST,
              null,
              Importance.HIGH,
              "The skipped.operations of Debezium's own connector. Required in debezium mode.")
          .define(
              SOURCE_REPLACES_NULLS,
              ConfigDef.Type.BOOLEAN,
              null,
              Importance.HIGH,
              "Whether the producer's converter replaces a null with its field's default. Required for Debezium's events.")
          .define(
              SOURCE_UNSIGNED_MODE,
              ConfigDef.Type.STRING,
              "unknown",
              ConfigDef.ValidString.in("unknown", "precise", "long"),
              Importance.MEDIUM,
              "The bigint.unsigned.handling.mode of Debezium's connector for MySQL or MariaDB.")
          .define(
              SOURCE_DECIMAL_MODE,
              ConfigDef.Type.STRING,
              "unknown",
              ConfigDef.ValidString.in("unknown", "string", "double", "precise"),
              Importance.MEDIUM,
              "The decimal.handling.mode of Debezium's connector for PostgreSQL.")
          .define(
              SOURCE_GENERATED_COLUMNS,
              ConfigDef.Type.BOOLEAN,
              true,
              Importance.MEDIUM,
              "Whether PostgreSQL may generate a column of the table. If so, each event must have all columns.")
          .define(
              SOURCE_DEFERRABLE_KEY,
              ConfigDef.Type.BOOLEAN,
              null,
              Importance.HIGH,
              "Whether two rows of the source may share the records' key during a transaction. Must be false to apply Debezium's events by key.")
          .define(
              UNIQUE_TABLE_KEY,
              ConfigDef.Type.BOOLEAN,
              false,
              Importance.MEDIUM,
              "Whether no two rows of the source ever share the table's key, even during a transaction, although the records have another key.")
          .define(
              PARTITIONED_BY_TABLE_KEY,
              ConfigDef.Type.BOOLEAN,
              false,
              Importance.LOW,
              "Whether all events of one key of the table are in one partition, whatever the records' keys.")
          .define(
              WORKER_ISOLATION_LEVEL,
              ConfigDef.Type.STRING,
              null,
              Importance.LOW,
              "The workers' consumer.isolation.level, if they allow no override.");

  private final Map<String, String> properties;
  private final Transforms transforms;
  private final Map<String, Optional<Object>> converterSchemas = new HashMap<>();

  SinkSettings(Map<String, String> properties) {
    super(DEFINITION, properties, /* doLog= */ false);
    this.properties = properties;
    for (String name : properties.keySet()) {
      if (name.startsWith("tablelog.")
          && !DEFINITION.names().contains(name)
          && !name.startsWith(TOPIC_TABLE_PREFIX)
          && !name.startsWith(ADMIN_PREFIX)
          && !name.startsWith(ENVIRONMENT_PREFIX)) {
        throw new ConfigException("The setting " + name + " is unknown");
      }
    }
    var unused = getIsolationLevel();
    this.transforms = Transforms.parseSettings(originalsWithPrefix("transforms."));
    checkSourceDeclarations();
  }

  /** The records do not show what these defaults of Debezium's connector have removed. */
  private void checkSourceDeclarations() {
    List<String> skippedOperations = getList(SOURCE_SKIPPED_OPERATIONS);
    if (getMode() == Mode.DEBEZIUM
        && (skippedOperations == null
            || skippedOperations.isEmpty()
            || !SKIPPABLE_OPERATIONS.containsAll(skippedOperations))) {
      throw new ConfigException(
          "Give Debezium's connector skipped.operations=none, and declare that with %s=none. By default it sends no event for a TRUNCATE, so the table would keep the former rows. To accept that, declare t"
              .formatted(SOURCE_SKIPPED_OPERATIONS));
    }
    if (readsEvents() && getBoolean(SOURCE_REPLACES_NULLS) == null) {
      throw new ConfigException(
          "Give Debezium's connector value.converter and value.converter.replace.null.with.default=false, and declare that with %s=false. By default its converter sends a column's default for a null"
              .formatted(SOURCE_REPLACES_NULLS));
    }
    if (readsEvents() && getMode() != Mode.APPEND) {
      checkKeyIsNotDeferrable();
    }
  }

  /** A keyed table cannot hold two rows of one key, and the events do not tell them apart. */
  void checkKeyIsNotDeferrable() {
    if (!Boolean.FALSE.equals(getBoolean(SOURCE_DEFERRABLE_KEY))) {
      throw new ConfigException(
          "Debezium's events can be applied by key only if no two rows of the source ever share the table's key, even during a transaction. If its constraint is not DEFERRABLE, declare that with %s=false. Otherwise set %s=append, and MERGE the stored events into the table"
              .formatted(SOURCE_DEFERRABLE_KEY, MODE));
    }
  }

  IsolationLevel getIsolationLevel() {
    String level = properties.getOrDefault(ISOLATION_LEVEL, getString(WORKER_ISOLATION_LEVEL));
    if (level == null) {
      throw new ConfigException(
          "Set %s=read_committed. By default, Connect also delivers the records of aborted transactions"
              .formatted(ISOLATION_LEVEL));
    }
    return IsolationLevel.valueOf(level.strip().toUpperCase(Locale.ROOT));
  }

  String getGroupId() {
    return properties.getOrDefault(
        "consumer.override.group.id", "connect-" + properties.get("name"));
  }

  boolean declaresNoGeneratedColumns() {
    return !getBoolean(SOURCE_GENERATED_COLUMNS);
  }

  boolean declaresUniqueTableKey() {
    return getBoolean(UNIQUE_TABLE_KEY);
  }

  boolean declaresDecimalMode() {
    return !getString(SOURCE_DECIMAL_MODE).equals("unknown");
  }

  boolean declaresUnsignedMode() {
    return !getString(SOURCE_UNSIGNED_MODE).equals("unknown");
  }

  boolean declaresFullIdentity() {
    return getString(REPLICA_IDENTITY).equals("full");
  }

  boolean declaresDefaultIdentity() {
    return getString(REPLICA_IDENTITY).equals("default");
  }

  /**
   * Returns whether the converter of {@code part}, "key" or "value", may have its default handling
   * of nulls, here or in the producer. Connect applies a connector's converter settings only
   * together with its class.
   */
  boolean mayReplaceNulls(String part) {
    return !properties.containsKey(part + ".converter")
        || !properties.containsKey(part + ".converter.replace.null.with.default")
        || getBoolean(SOURCE_REPLACES_NULLS) == null;
  }

  /** Returns the schema that JsonConverter applies to a {@code part} without an envelope. */
  Optional<Object> findConverterSchema(String part) {
    return converterSchemas.computeIfAbsent(
        part,
        unused ->
            Optional.ofNullable(properties.get(part + ".converter.schema.content"))
                .flatMap(text -> JsonPart.parseBytes(text.getBytes(StandardCharsets.UTF_8)))
                .map(JsonPart::payload));
  }

  Transforms getTransforms() {
    return transforms;
  }

  /** Returns whether the records are Debezium's events, and no transform reads their old image. */
  boolean discardsOldImages() {
    return readsEvents() && !transforms.namesOldImage();
  }

  boolean declaresPartitioningByTableKey() {
    return getBoolean(PARTITIONED_BY_TABLE_KEY);
  }

  private boolean readsEvents() {
    return getMode() == Mode.DEBEZIUM || transforms.flattensEvents();
  }

  boolean hasDeadLetterQueue() {
    return !properties.getOrDefault("errors.deadletterqueue.topic.name", "").isBlank();
  }

  boolean readsTopic(String topic) {
    String pattern = properties.getOrDefault("topics.regex", "").strip();
    return pattern.isEmpty()
        ? Splitter.on(',')
            .trimResults()
            .splitToList(properties.getOrDefault("topics", ""))
            .contains(topic)
        : topic.matches(pattern);
  }

  boolean hasTable(String topic) {
    return getString(TABLE) != null || properties.containsKey(TOPIC_TABLE_PREFIX + topic);
  }

  /** Returns the tables to which a topic of the connector may belong. */
  Set<String> listTableNames() {
    Set<String> names = new TreeSet<>();
    Optional.ofNullable(getString(TABLE)).ifPresent(names::add);
    originalsWithPrefix(TOPIC_TABLE_PREFIX)
        .forEach(
            (topic, table) -> {
              if (readsTopic(topic)) {
                names.add(table.toString());
              }
            });
    return names;
  }

  Mode getMode() {
    return Mode.valueOf(getString(MODE).toUpperCase(Locale.ROOT));
  }

  Duration getCommitInterval() {
    return Duration.ofMillis(getLong(COMMIT_INTERVAL));
  }

  boolean allowsIgnoredChanges() {
    return getBoolean(ALLOW_IGNORED_CHANGES);
  }

  boolean addsColumns() {
    return getBoolean(ADD_COLUMNS);
  }

  boolean toleratesErrors() {
    return "all".equalsIgnoreCase(properties.get("errors.tolerance"));
  }

  String getUnavailableValue() {
    return getString(UNAVAILABLE_VALUE);
  }

  String getTableName(String topic) {
    String table = properties.getOrDefault(TOPIC_TABLE_PREFIX + topic, getString(TABLE));
    if (table == null) {
      throw new ConfigException(
          "Topic %s has no table; set %s or %s%s"
              .formatted(topic, TABLE, TOPIC_TABLE_PREFIX, topic));
    }
    return table;
  }

  /** A topic's name has no colon, so different arguments give different ids. */
  String getWriterId(TopicPartition partition) {
    return getWriterPrefix() + partition.topic() + ":" + partition.partition();
  }

  String getWriterPrefix() {
    return "kafka:" + getWriterName() + ":";
  }

  /** Returns the partitions that have a batch in {@code table}, and are still written to it. */
  Stream<TopicPartition> streamPartitions(String tableName, Table table) {
    return table.listWriterIds(getWriterPrefix()).stream()
        .flatMap(writerId -> findPartition(writerId).stream())
        .filter(partition -> readsTopic(partition.topic()) && hasTable(partition.topic()))
        .filter(partition -> getTableName(partition.topic()).equals(tableName));
  }

  boolean mayReadSeveralTopics() {
    return !properties.getOrDefault("topics.regex", "").isBlank()
        || properties.getOrDefault("topics", "").contains(",");
  }

  /** The inverse of {@link #getWriterId}, for a {@code writerId} with {@link #getWriterPrefix}. */
  Optional<TopicPartition> findPartition(String writerId) {
    Matcher matcher = PARTITION.matcher(writerId.substring(getWriterPrefix().length()));
    return matcher.matches()
        ? Optional.of(new TopicPartition(matcher.group(1), Integer.parseInt(matcher.group(2))))
        : Optional.empty();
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

  String getWarehouse() {
    return getString(WAREHOUSE);
  }

  Catalog openCatalog() {
    Map<String, String> environment = getEnvironment();
    return Catalog.builder()
        .setWarehouse(getWarehouse())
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
    return Objects.requireNonNullElse(getString(WRITER_ID), properties.get("name"));
  }
}
