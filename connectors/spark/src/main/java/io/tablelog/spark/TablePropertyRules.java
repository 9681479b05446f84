package io.tablelog.spark;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.spark.option.OptionSet;
import io.tablelog.spark.option.OptionSpec;
import io.tablelog.spark.option.OptionValues;
import io.tablelog.spark.write.UpsertOptions;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.spark.sql.catalyst.util.IntervalUtils;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.unsafe.types.UTF8String;

/**
 * Checks the table properties that a statement sets. Those of Delta Lake and Iceberg promise a
 * behaviour, so each is translated, accepted because Tablelog behaves that way, or refused. All
 * other properties belong to the user.
 */
final class TablePropertyRules {
  private static final Pattern FOREIGN_KEY =
      Pattern.compile(
          "(delta|iceberg|write|read|commit|history|gc|compatibility|encryption)\\..*|format-version|identifier-fields|sort-order",
          Pattern.CASE_INSENSITIVE);
  private static final List<OptionSpec<Duration>> RETENTIONS =
      List.of(
          OptionSpec.of(
              "delta.deletedFileRetentionDuration",
              "an interval such as 'interval 30 days'",
              TablePropertyRules::parseInterval),
          OptionSpec.ofDuration("history.expire.max-snapshot-age-ms"));
  private static final OptionSpec<Boolean> DELETION_VECTORS =
      OptionSpec.ofBoolean("delta.enableDeletionVectors");
  private static final OptionSet FOREIGN_PROPERTIES =
      OptionSet.of(
              "table property",
              OptionSpec.ofChoice("delta.appendOnly", "false"),
              // Every table has a change feed, which costs a write nothing.
              OptionSpec.ofBoolean("delta.enableChangeDataFeed"),
              DELETION_VECTORS,
              OptionSpec.ofChoice("write.delete.mode", "merge-on-read"),
              OptionSpec.ofChoice("write.update.mode", "merge-on-read"),
              OptionSpec.ofChoice("write.merge.mode", "merge-on-read"),
              OptionSpec.ofChoice("delta.enableTypeWidening", "true"),
              OptionSpec.ofChoice("delta.columnMapping.mode", "id", "name"),
              OptionSpec.ofChoice("delta.isolationLevel", "serializable")
                  .withAliases(
                      "write.delete.isolation-level",
                      "write.update.isolation-level",
                      "write.merge.isolation-level"),
              OptionSpec.ofChoice("write.format.default", "parquet"),
              OptionSpec.ofChoice("write.parquet.compression-codec", "zstd"))
          .withOptions(RETENTIONS);

  private TablePropertyRules() {}

  /** Returns the properties to store for {@code requested}. */
  static Map<String, String> convertProperties(Map<String, String> requested) {
    for (String key : requested.keySet()) {
      checkArgument(
          !key.startsWith(TableCatalog.OPTION_PREFIX),
          "OPTIONS (%s) is not supported; use TBLPROPERTIES, or an option of the read or write",
          key);
      checkArgument(
          !key.equals(TableCatalog.PROP_LOCATION) && !key.equals(TableCatalog.PROP_EXTERNAL),
          "LOCATION and EXTERNAL are not supported; use the import procedure for existing files");
      checkArgument(
          !key.startsWith("hive."), "STORED AS and ROW FORMAT (%s) are not supported", key);
      checkArgument(
          !UpsertOptions.isUpsertOption(key),
          "The table property %s has no effect on writes; set it as an option of each write",
          key);
    }
    String collation = requested.getOrDefault(TableCatalog.PROP_COLLATION, "UTF8_BINARY");
    checkArgument(
        collation.equalsIgnoreCase("UTF8_BINARY"),
        "DEFAULT COLLATION %s is not supported",
        collation);

    OptionValues foreign =
        FOREIGN_PROPERTIES.parseOptions(
            Maps.filterKeys(requested, key -> FOREIGN_KEY.matcher(key).matches()));
    Map<String, String> stored =
        new HashMap<>(Maps.filterKeys(requested, key -> convertKey(key).equals(key)));
    for (OptionSpec<Duration> option : RETENTIONS) {
      foreign
          .findValue(option)
          .ifPresent(
              retention ->
                  putTranslation(stored, option, retention.plusMillis(999).toSeconds() + "s"));
    }
    foreign
        .findValue(DELETION_VECTORS)
        .ifPresent(isEnabled -> putTranslation(stored, DELETION_VECTORS, isEnabled.toString()));
    return stored;
  }

  private static void putTranslation(
      Map<String, String> stored, OptionSpec<?> option, String value) {
    String key = convertKey(option.name());
    checkArgument(
        stored.put(key, value) == null,
        "The table property %s sets the %s a second time",
        option.name(),
        key);
  }

  /** Returns the key under which the property {@code key} is stored. */
  static String convertKey(String key) {
    if (DELETION_VECTORS.name().equalsIgnoreCase(key)) {
      return TableProperties.DELETION_VECTORS;
    }
    return RETENTIONS.stream().anyMatch(option -> option.name().equalsIgnoreCase(key))
        ? TableProperties.RETENTION
        : key;
  }

  private static Duration parseInterval(String text) {
    var interval = IntervalUtils.stringToInterval(UTF8String.fromString(text));
    checkArgument(interval.months == 0, "A month has no fixed length");
    return Duration.ofDays(interval.days).plus(interval.extractAsDuration());
  }
}
