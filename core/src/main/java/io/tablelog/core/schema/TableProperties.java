package io.tablelog.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.tablelog.core.format.TableDefinitionProto;
import io.tablelog.core.unit.Units;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The table properties that Tablelog interprets. All others belong to the user. */
public final class TableProperties {
  /** The shortest time for which any cleanup pass keeps a superseded version, such as "30d". */
  public static final String RETENTION = "retention";

  /** The time after a delete by which the row's values have left all objects, such as "30d". */
  public static final String ERASURE_DEADLINE = "erasure-deadline";

  /** With the value "false", row changes rewrite files instead of adding deletion vectors. */
  public static final String DELETION_VECTORS = "deletion-vectors";

  /** The comma-separated columns by which compaction sorts rows, unless it is given others. */
  public static final String SORT_BY = "sort-by";

  /** The approximate size of the files that compaction writes, such as "256MiB". */
  public static final String TARGET_FILE_SIZE = "target-file-size";

  /** With the value "false", workers rewrite files only to meet the erasure deadline. */
  public static final String MAINTENANCE = "maintenance";

  /** With the value "true", each commit that changes rows must name its batch. */
  public static final String REQUIRE_BATCH_ID = "require-batch-id";

  /** With the value "true", Iceberg's Java clients must plan their scans on the server. */
  public static final String ICEBERG_SERVER_PLANNING = "iceberg.server-planning";

  /**
   * Whether servers combine small appends: "true", or "false". By default, they do if the table has
   * a primary key.
   */
  public static final String COMBINE_APPENDS = "combine-appends";

  /**
   * With the value "true", upserts may insert rows that are older than an expired delete marker.
   */
  public static final String ALLOW_LATE_INSERTS = "allow-late-inserts";

  /** With a field id appended, the key of that column's comment. */
  public static final String COMMENT_PREFIX = "comment.";

  /** The limit on {@link #TARGET_FILE_SIZE}. */
  public static final long MAX_TARGET_BYTE_COUNT = 1L << 40;

  /** The comma-separated columns that get statistics wherever they are in the schema. */
  public static final String STATISTICS_COLUMNS = "statistics.columns";

  /** The number of leading columns that get statistics. */
  public static final String STATISTICS_COLUMN_COUNT = "statistics.column-count";

  private static final long DEFAULT_TARGET_BYTE_COUNT = 128L << 20;
  private static final int DEFAULT_STATISTICS_COLUMN_COUNT = 32;
  private static final List<String> COLUMN_LIST_KEYS = List.of(SORT_BY, STATISTICS_COLUMNS);
  private static final List<String> INTERPRETED_KEYS =
      List.of(
          RETENTION,
          ERASURE_DEADLINE,
          DELETION_VECTORS,
          SORT_BY,
          TARGET_FILE_SIZE,
          MAINTENANCE,
          REQUIRE_BATCH_ID,
          ICEBERG_SERVER_PLANNING,
          COMBINE_APPENDS,
          ALLOW_LATE_INSERTS,
          STATISTICS_COLUMNS,
          STATISTICS_COLUMN_COUNT);
  private static final Splitter NAME_SPLITTER = Splitter.on(',').trimResults().omitEmptyStrings();

  private TableProperties() {}

  /** Returns whether the properties let a job add vectors, which also needs format version 2. */
  public static boolean allowsDeletionVectors(TableDefinition definition) {
    return !"false".equals(definition.getProperties().get(DELETION_VECTORS));
  }

  /** Returns whether small appends may share files and a version. */
  public static boolean combinesAppends(TableDefinition definition) {
    String value = definition.getProperties().get(COMBINE_APPENDS);
    return value == null ? definition.findPrimaryKey().isPresent() : value.equals("true");
  }

  /** Returns whether {@link #ALLOW_LATE_INSERTS} is true. */
  public static boolean allowsLateInserts(TableDefinition definition) {
    return "true".equals(definition.getProperties().get(ALLOW_LATE_INSERTS));
  }

  /** Returns whether workers compact the table's files. */
  public static boolean allowsMaintenance(TableDefinition definition) {
    return !"false".equals(definition.getProperties().get(MAINTENANCE));
  }

  /**
   * Checks a change of rows that has no batch id.
   *
   * @throws IllegalArgumentException if {@link #REQUIRE_BATCH_ID} forbids it
   */
  public static void checkBatchIdOptional(TableDefinitionProto definition) {
    checkArgument(
        !requiresBatchId(definition),
        "The table has %s=true, and this write has no batch id. Give it a writer id and, except in Flink, a batch number",
        REQUIRE_BATCH_ID);
  }

  /** Returns whether {@link #REQUIRE_BATCH_ID} is true. */
  public static boolean requiresBatchId(TableDefinitionProto definition) {
    for (var property : definition.getPropertiesList()) {
      if (property.getKey().equals(REQUIRE_BATCH_ID)) {
        return property.getValue().equals("true");
      }
    }
    return false;
  }

  /** Returns the table's {@link #TARGET_FILE_SIZE}, which is 128 MiB by default. */
  public static long getTargetByteCount(TableDefinition definition) {
    return Optional.ofNullable(definition.getProperties().get(TARGET_FILE_SIZE))
        .flatMap(TableProperties::parseTargetByteCount)
        .orElse(DEFAULT_TARGET_BYTE_COUNT);
  }

  /** Returns the columns that the property {@code key} names, in its order. */
  public static List<Field> listColumns(TableDefinition definition, String key) {
    return NAME_SPLITTER
        .splitToStream(definition.getProperties().getOrDefault(key, ""))
        .flatMap(name -> definition.getSchema().findField(name).stream())
        .filter(field -> !field.type().isNested())
        .toList();
  }

  /** Returns whether a list of columns can hold {@code name}, which a comma would split. */
  static boolean isListable(String name) {
    return NAME_SPLITTER.splitToList(name).equals(List.of(name));
  }

  static int getStatisticsColumnCount(TableDefinition definition) {
    return parseCount(definition.getProperties().getOrDefault(STATISTICS_COLUMN_COUNT, ""))
        .orElse(DEFAULT_STATISTICS_COLUMN_COUNT);
  }

  /** Returns the properties with the names that their columns have in {@code schema}, if any. */
  public static Map<String, String> updateColumnNames(TableDefinition definition, Schema schema) {
    Map<String, String> properties = new HashMap<>(definition.getProperties());
    for (String key : COLUMN_LIST_KEYS) {
      List<Field> columns = listColumns(definition, key);
      List<String> names =
          columns.stream()
              .flatMap(field -> schema.findField(field.id()).stream())
              .map(Field::name)
              .filter(TableProperties::isListable)
              .toList();
      if (!names.equals(Lists.transform(columns, Field::name))) {
        properties.put(key, String.join(",", names));
      }
    }
    return properties;
  }

  /**
   * Returns the table's retention, if it has the property.
   *
   * @throws IllegalArgumentException if the value is not a duration
   */
  public static Optional<Duration> findRetention(TableDefinitionProto definition) {
    return findDuration(definition, RETENTION);
  }

  /** Like {@link #findRetention}, for {@link #ERASURE_DEADLINE}. */
  public static Optional<Duration> findErasureDeadline(TableDefinitionProto definition) {
    return findDuration(definition, ERASURE_DEADLINE);
  }

  /** Rejects a value that is being set. Stored definitions are not checked, so they always load. */
  static void validateProperty(String key, String value, Schema schema) {
    for (String knownKey : INTERPRETED_KEYS) {
      checkArgument(
          key.equals(knownKey) || !Ascii.equalsIgnoreCase(key.strip().replace('_', '-'), knownKey),
          "The table property '%s' would have no effect; write %s",
          key,
          knownKey);
    }
    if (key.equals(RETENTION) || key.equals(ERASURE_DEADLINE)) {
      var unused = parseDuration(key, value);
    } else if (key.equals(TARGET_FILE_SIZE)) {
      checkArgument(
          parseTargetByteCount(value).isPresent(),
          "Invalid table property %s: '%s' is not a size between 1 and 2^40 bytes, such as 128MiB",
          key,
          value);
    } else if (key.equals(DELETION_VECTORS)
        || key.equals(ICEBERG_SERVER_PLANNING)
        || key.equals(REQUIRE_BATCH_ID)
        || key.equals(MAINTENANCE)
        || key.equals(ALLOW_LATE_INSERTS)
        || key.equals(COMBINE_APPENDS)) {
      checkArgument(
          value.equals("true") || value.equals("false"),
          "Invalid table property %s: '%s' is neither true nor false",
          key,
          value);
    } else if (key.equals(STATISTICS_COLUMN_COUNT)) {
      checkArgument(
          parseCount(value).isPresent(),
          "Invalid table property %s: '%s' is not a non-negative integer",
          key,
          value);
    } else if (COLUMN_LIST_KEYS.contains(key)) {
      for (String name : NAME_SPLITTER.split(value)) {
        checkArgument(
            schema.findField(name).filter(field -> !field.type().isNested()).isPresent(),
            "Invalid table property %s: the table has no scalar column '%s'",
            key,
            name);
      }
    }
  }

  private static Optional<Long> parseTargetByteCount(String value) {
    try {
      return Optional.of(Units.parseByteCount(value))
          .filter(byteCount -> byteCount > 0 && byteCount <= MAX_TARGET_BYTE_COUNT);
    } catch (IllegalArgumentException malformed) {
      return Optional.empty();
    }
  }

  private static Optional<Integer> parseCount(String value) {
    return Optional.ofNullable(Ints.tryParse(value)).filter(count -> count >= 0);
  }

  private static Optional<Duration> findDuration(TableDefinitionProto definition, String key) {
    return definition.getPropertiesList().stream()
        .filter(property -> property.getKey().equals(key))
        .findFirst()
        // Earlier releases stored the unit M, and read it as minutes.
        .map(property -> parseDuration(key, Ascii.toLowerCase(property.getValue())));
  }

  private static Duration parseDuration(String key, String value) {
    try {
      return Units.parseDuration(value);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "Invalid table property " + key + ": " + e.getMessage(), e);
    }
  }
}
