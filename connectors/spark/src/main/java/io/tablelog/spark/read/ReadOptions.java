package io.tablelog.spark.read;

import io.tablelog.spark.option.OptionSet;
import io.tablelog.spark.option.OptionSpec;
import java.util.Map;
import org.apache.spark.sql.internal.SQLConf;

/** The options of a batch read. */
public final class ReadOptions {
  /**
   * A table's schema covers all of its files, so both values of mergeSchema give the same columns.
   */
  private static final OptionSet OPTIONS =
      OptionSet.of("read option", OptionSpec.ofBoolean("mergeSchema"), FeedTable.DISABLED_OPTION)
          .withRemedy(
              "use versionAsOf or timestampAsOf", "snapshot-id", "as-of-timestamp", "branch", "tag")
          .withRemedy(
              "a batch query reads one version; set readChangeFeed=true to read a range of commits",
              "startingVersion",
              "endingVersion",
              "startingTimestamp",
              "endingTimestamp",
              "start-snapshot-id",
              "end-snapshot-id")
          .withRemedy("set spark.sql.files.maxPartitionBytes", "split-size");

  private ReadOptions() {}

  /** Returns the name of Spark's time travel option, by default versionAsOf. */
  public static String getVersionKey() {
    return SQLConf.get().getConf(SQLConf.TIME_TRAVEL_VERSION_KEY());
  }

  /** Returns the name of Spark's time travel option, by default timestampAsOf. */
  public static String getTimestampKey() {
    return SQLConf.get().getConf(SQLConf.TIME_TRAVEL_TIMESTAMP_KEY());
  }

  public static void validateOptions(Map<String, String> options) {
    var unused =
        OPTIONS.withSparkOptions("path", getVersionKey(), getTimestampKey()).parseOptions(options);
  }
}
