package io.tablelog.spark.read;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.spark.option.OptionSet;
import io.tablelog.spark.option.OptionSpec;
import io.tablelog.spark.option.OptionValues;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;

/**
 * The commits that a batch query reads from the change feed.
 *
 * @param table also reaches the versions before an undrop
 * @param end the last version, which supplies the columns
 * @param endsAtHead whether the options name no end
 */
record FeedRange(Table table, long afterVersion, Snapshot end, boolean endsAtHead) {
  private static final OptionSpec<Long> STARTING_VERSION = OptionSpec.ofLong("starting-version", 0);
  private static final OptionSpec<Long> ENDING_VERSION = OptionSpec.ofLong("ending-version", 1);
  private static final OptionSpec<Instant> STARTING_TIMESTAMP =
      CommitBounds.declareTimestampOption("starting-timestamp");
  private static final OptionSpec<Instant> ENDING_TIMESTAMP =
      CommitBounds.declareTimestampOption("ending-timestamp");
  private static final OptionSet OPTIONS =
      OptionSet.of(
              "change feed option",
              FeedTable.OPTION,
              FeedTable.PREIMAGES,
              STARTING_VERSION,
              ENDING_VERSION,
              STARTING_TIMESTAMP,
              ENDING_TIMESTAMP)
          .withSparkOptions("path");

  static FeedRange resolveOptions(Table handle, Map<String, String> options) {
    OptionValues values = OPTIONS.parseOptions(options);
    Optional<Long> startingVersion = values.findValue(STARTING_VERSION);
    Optional<Long> endingVersion = values.findValue(ENDING_VERSION);
    Optional<Instant> startingTime = values.findValue(STARTING_TIMESTAMP);
    Optional<Instant> endingTime = values.findValue(ENDING_TIMESTAMP);
    checkArgument(
        startingVersion.isPresent() != startingTime.isPresent(),
        "A batch read with readChangeFeed=true needs exactly one of the options starting-version and starting-timestamp");
    checkArgument(
        endingVersion.isEmpty() || endingTime.isEmpty(),
        "Set at most one of the options ending-version and ending-timestamp");
    Table table = handle.resumeReader(handle.getId(), 0);
    Snapshot end =
        endingVersion
            .map(version -> table.getSnapshotAt(version))
            .or(() -> endingTime.map(time -> table.getSnapshotAt(time)))
            .orElseGet(table::getSnapshot);
    CommitBounds bounds = new CommitBounds(table, end);
    long afterVersion =
        startingVersion
            .map(bounds::resolveStart)
            .orElseGet(() -> bounds.findVersionBefore(startingTime.orElseThrow()));
    checkArgument(
        afterVersion <= end.getVersion(),
        "The change feed of table %s would start at version %s, after its end at version %s",
        table.getName(),
        afterVersion + 1,
        end.getVersion());
    return new FeedRange(table, afterVersion, end, endingVersion.isEmpty() && endingTime.isEmpty());
  }
}
