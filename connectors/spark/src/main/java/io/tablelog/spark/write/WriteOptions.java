package io.tablelog.spark.write;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.rewrite.RedoPolicy;
import io.tablelog.spark.convert.RowCondition;
import io.tablelog.spark.option.OptionSet;
import io.tablelog.spark.option.OptionSpec;
import io.tablelog.spark.option.OptionValues;
import io.tablelog.spark.read.ReadVersions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.connector.catalog.SupportsV1OverwriteWithSaveAsTable;
import org.apache.spark.sql.internal.SQLConf;

/**
 * The options of a batch write, with the session settings that other formats use as their defaults.
 */
public final class WriteOptions {
  /**
   * Lets a statement whose reads of its target cannot catch up commit beside streams. It is off by
   * default, because the streams stall for one run of the statement; set it where they may. See
   * journal/decisions/statements-that-read-their-target.md.
   */
  public static final String RERUN_RESERVATION_SETTING = "spark.tablelog.rerunReservation";

  private static final OptionSpec<Boolean> SHUFFLE =
      OptionSpec.ofBoolean("shuffle").withAliases("optimizeWrite");
  private static final OptionSpec<String> DISTRIBUTION_MODE =
      OptionSpec.ofChoice("distribution-mode", "hash", "none");
  private static final OptionSpec<Long> TARGET_FILE_SIZE =
      OptionSpec.ofByteCount("target-file-size-bytes");
  private static final OptionSpec<Long> MAX_RECORDS = OptionSpec.ofLong("maxRecordsPerFile", 0);
  private static final OptionSpec<String> REPLACE_WHERE = OptionSpec.ofText("replaceWhere");
  private static final OptionSpec<String> OVERWRITE_MODE =
      OptionSpec.ofChoice("partitionOverwriteMode", "static", "dynamic")
          .withAliases("overwrite-mode");
  static final OptionSpec<Boolean> MERGE_SCHEMA = OptionSpec.ofBoolean("mergeSchema");
  private static final OptionSpec<Boolean> OVERWRITE_SCHEMA =
      OptionSpec.ofBoolean("overwriteSchema");

  /** The options that shape the data files. The streaming sink has them too. */
  static final List<OptionSpec<?>> FILE_OPTIONS =
      List.of(
          SHUFFLE,
          DISTRIBUTION_MODE,
          TARGET_FILE_SIZE,
          MAX_RECORDS,
          OptionSpec.ofChoice("compression", "zstd").withAliases("compression-codec"),
          OptionSpec.ofChoice("write-format", "parquet"));

  private static final OptionSet OPTIONS =
      UpsertOptions.addRefusals(
              OptionSet.of(
                  "write option",
                  REPLACE_WHERE,
                  OVERWRITE_MODE,
                  MERGE_SCHEMA,
                  OVERWRITE_SCHEMA,
                  ReadVersions.OPTION,
                  BatchIds.NO_BATCH_ID,
                  OptionSpec.ofChoice("isolation-level", "serializable")))
          .withOptions(FILE_OPTIONS)
          .withOptions(BatchIds.OPTIONS)
          .withSparkOptions("path", "comment", SupportsV1OverwriteWithSaveAsTable.OPTION_NAME)
          .withRemedy("tables have no branches, so the rows would be published", "branch")
          .withRemedy("use the compact procedure to rewrite files", "dataChange");

  private final OptionValues values;

  WriteOptions(OptionValues values) {
    this.values = values;
    checkSessionSettings();
  }

  public static WriteOptions parseOptions(Map<String, String> input) {
    WriteOptions options = new WriteOptions(OPTIONS.parseOptions(input));
    checkArgument(
        options.values.findValue(REPLACE_WHERE).isEmpty() || !options.hasOverwriteMode("dynamic"),
        "The write option replaceWhere cannot be combined with a dynamic overwrite");
    checkArgument(
        !options.overwritesSchema() || !options.overwritesPart(),
        "The write option overwriteSchema requires an overwrite of the whole table");
    return options;
  }

  /** Returns the session's {@link #RERUN_RESERVATION_SETTING}, or zero. */
  public static Duration getRerunReservation() {
    OptionSpec<Duration> setting = OptionSpec.ofDuration(RERUN_RESERVATION_SETTING);
    Duration duration =
        OptionSet.of("session setting", setting)
            .parseOptions(Map.of(setting.name(), SQLConf.get().getConfString(setting.name(), "0s")))
            .findValue(setting)
            .orElseThrow();
    return RedoPolicy.DEFAULT.withReservation(duration).reservation();
  }

  /** Refuses Iceberg's write-audit-publish, which promises that readers do not see the commit. */
  public static void checkSessionSettings() {
    for (String key : List.of("spark.wap.id", "spark.wap.branch")) {
      checkArgument(
          SQLConf.get().getConfString(key, "").isEmpty(),
          "The session setting %s is not supported by Tablelog, which publishes every commit; unset it",
          key);
    }
  }

  /**
   * Returns whether a write adds columns. It does not validate {@code input}, which may be for
   * another format.
   */
  public static boolean mergesSchema(Map<String, String> input) {
    return findFlag(input, MERGE_SCHEMA).orElseGet(WriteOptions::mergesSchemaByDefault);
  }

  /** Like {@link #mergesSchema}, for the option {@code overwriteSchema}. */
  public static boolean hasOverwriteSchema(Map<String, String> input) {
    return findFlag(input, OVERWRITE_SCHEMA).orElse(false);
  }

  static Optional<Boolean> findFlag(Map<String, String> input, OptionSpec<Boolean> option) {
    return input.entrySet().stream()
        .filter(entry -> option.matchesKey(entry.getKey()))
        .findFirst()
        .map(entry -> Boolean.parseBoolean(entry.getValue()));
  }

  public static boolean mergesSchemaByDefault() {
    return Stream.of(
            "spark.databricks.delta.schema.autoMerge.enabled", "spark.sql.iceberg.merge-schema")
        .anyMatch(key -> Boolean.parseBoolean(SQLConf.get().getConfString(key, "false")));
  }

  /** Returns whether the options limit an overwrite to some of the table's rows. */
  public boolean overwritesPart() {
    return values.findValue(REPLACE_WHERE).isPresent() || hasOverwriteMode("dynamic");
  }

  /**
   * Returns whether the session's mode is dynamic, matters for {@code table}, and no option
   * overrides it.
   */
  public boolean isDynamicByDefault(TableDefinition table) {
    return table.getPartitionSpec().isPartitioned()
        && !overwritesPart()
        && !hasOverwriteMode("static")
        && SQLConf.get()
            .getConfString(SQLConf.PARTITION_OVERWRITE_MODE().key())
            .equalsIgnoreCase("dynamic");
  }

  static boolean hasReplaceWhere(Map<String, String> input) {
    return input.keySet().stream().anyMatch(REPLACE_WHERE::matchesKey);
  }

  public boolean overwritesSchema() {
    return values.findValue(OVERWRITE_SCHEMA).orElse(false);
  }

  Optional<RowCondition> findReplaceWhere(Schema schema) {
    return values.findValue(REPLACE_WHERE).map(text -> RowCondition.parseText(schema, text));
  }

  public boolean hasOverwriteMode(String mode) {
    return values.findValue(OVERWRITE_MODE).equals(Optional.of(mode));
  }

  Optional<Boolean> findShuffle() {
    return values
        .findValue(SHUFFLE)
        .or(() -> values.findValue(DISTRIBUTION_MODE).map("hash"::equals));
  }

  FileLimits getFileLimits() {
    return new FileLimits(
        values.findValue(TARGET_FILE_SIZE).orElse(FileLimits.DEFAULT.targetByteCount()),
        values.findValue(MAX_RECORDS).orElse(SQLConf.get().maxRecordsPerFile()));
  }
}
