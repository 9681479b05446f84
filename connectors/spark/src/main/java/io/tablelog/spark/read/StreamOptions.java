package io.tablelog.spark.read;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.spark.option.OptionSet;
import io.tablelog.spark.option.OptionSpec;
import io.tablelog.spark.option.OptionValues;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** The options of the streaming source, under Tablelog's, Delta's and Iceberg's names. */
final class StreamOptions {
  private static final String LATEST = "latest";
  private static final long DEFAULT_MAX_FILE_COUNT = 1000;

  private static final OptionSpec<String> STARTING_VERSION =
      OptionSpec.of(
              "starting-version", "a version or latest", text -> text.toLowerCase(Locale.ROOT))
          .requireValue(text -> text.matches(LATEST + "|[0-9]{1,18}"));
  private static final OptionSpec<Instant> STARTING_TIMESTAMP =
      CommitBounds.declareTimestampOption("starting-timestamp");
  private static final OptionSpec<Long> STARTING_EPOCH_MILLIS =
      OptionSpec.ofLong("stream-from-timestamp", 0);
  private static final OptionSpec<Long> MAX_FILES =
      OptionSpec.ofLong("max-files-per-trigger", 1)
          .withAliases("streaming-max-files-per-micro-batch");
  private static final OptionSpec<Long> MAX_BYTES = OptionSpec.ofByteCount("max-bytes-per-trigger");
  private static final OptionSpec<Long> MAX_ROWS =
      OptionSpec.ofLong("max-rows-per-trigger", 1)
          .withAliases("streaming-max-rows-per-micro-batch");
  private static final OptionSpec<Boolean> SKIP_CHANGE_COMMITS =
      OptionSpec.ofBoolean("skip-change-commits");
  private static final OptionSpec<Boolean> SKIP_DELETES =
      OptionSpec.ofBoolean("ignore-deletes")
          .withAliases("streaming-skip-delete-snapshots", "ignoreFileDeletion");
  private static final OptionSpec<Boolean> SKIP_OVERWRITES =
      OptionSpec.ofBoolean("streaming-skip-overwrite-snapshots");
  private static final OptionSpec<Boolean> READ_REWRITES = OptionSpec.ofBoolean("ignore-changes");

  private static final OptionSet OPTIONS =
      OptionSet.of(
              "stream source option",
              STARTING_VERSION,
              STARTING_TIMESTAMP,
              STARTING_EPOCH_MILLIS,
              MAX_FILES,
              MAX_BYTES,
              MAX_ROWS,
              // False permits any order, so both values get the order of event time.
              OptionSpec.ofBoolean("withEventTimeOrder"),
              OptionSpec.ofChoice("failOnDataLoss", "true"))
          .withSparkOptions("path")
          .withRemedy(
              "use starting-version or starting-timestamp to select the first commit",
              "versionAsOf",
              "timestampAsOf",
              "snapshot-id",
              "as-of-timestamp",
              "start-snapshot-id");

  private static final OptionSet APPEND_OPTIONS =
      OPTIONS.withOptions(
          List.of(
              SKIP_CHANGE_COMMITS,
              SKIP_DELETES,
              SKIP_OVERWRITES,
              READ_REWRITES,
              FeedTable.DISABLED_OPTION));
  private static final OptionSet FEED_OPTIONS =
      OPTIONS
          .withOptions(List.of(FeedTable.OPTION, FeedTable.PREIMAGES))
          .withRemedy(
              "a stream of the change feed reads every commit",
              SKIP_CHANGE_COMMITS.name(),
              SKIP_DELETES.name(),
              SKIP_OVERWRITES.name(),
              READ_REWRITES.name());

  private final OptionValues values;

  private StreamOptions(OptionSet supported, CaseInsensitiveStringMap options) {
    values = supported.parseOptions(options.asCaseSensitiveMap());
    checkArgument(
        listStartValues().size() <= 1,
        "Set at most one of the stream source options starting-version, starting-timestamp and stream-from-timestamp");
  }

  static StreamOptions parseForAppends(CaseInsensitiveStringMap options) {
    return new StreamOptions(APPEND_OPTIONS, options);
  }

  static StreamOptions parseForFeed(CaseInsensitiveStringMap options) {
    return new StreamOptions(FEED_OPTIONS, options);
  }

  /**
   * Returns the version after which a new stream reads commits, or empty if it reads a snapshot.
   */
  Optional<Long> resolveStart(Table table, Snapshot head) {
    Optional<String> version = values.findValue(STARTING_VERSION);
    if (version.isEmpty()) {
      return findStartTime().map(time -> new CommitBounds(table, head).findVersionBefore(time));
    } else if (version.get().equals(LATEST)) {
      return Optional.of(head.getVersion());
    }
    return version.map(Long::parseLong).map(new CommitBounds(table, head)::resolveStart);
  }

  Optional<Instant> findStartTime() {
    return values
        .findValue(STARTING_TIMESTAMP)
        .or(() -> values.findValue(STARTING_EPOCH_MILLIS).map(Instant::ofEpochMilli));
  }

  /** Describes where a new stream starts, unless that depends on when it starts. */
  Optional<String> describeFixedStart() {
    return Optional.of(listStartValues())
        .filter(start -> !start.contains(LATEST))
        .map(Object::toString);
  }

  MicroBatchBudget createBudget() {
    return new MicroBatchBudget(
        getMaxFileCount(),
        values.findValue(MAX_BYTES).orElse(Long.MAX_VALUE),
        values.findValue(MAX_ROWS).orElse(Long.MAX_VALUE));
  }

  int getMaxFileCount() {
    return Ints.saturatedCast(values.findValue(MAX_FILES).orElse(DEFAULT_MAX_FILE_COUNT));
  }

  /** What the stream does with a commit. */
  enum CommitAction {
    READ,
    SKIP,
    FAIL
  }

  CommitAction chooseAction(HistoryEntry entry) {
    if (entry.kind() == HistoryEntry.Kind.COMPACTION) {
      return CommitAction.SKIP;
    }
    boolean changesRows =
        entry.kind() == HistoryEntry.Kind.RESTORE || entry.removed().fileCount() > 0;
    if (!changesRows || (mayMixAppends(entry) && isEnabled(READ_REWRITES))) {
      return CommitAction.READ;
    }
    if (isEnabled(SKIP_CHANGE_COMMITS)
        || isEnabled(entry.added().fileCount() == 0 ? SKIP_DELETES : SKIP_OVERWRITES)) {
      return CommitAction.SKIP;
    }
    return isEnabled(READ_REWRITES) ? CommitAction.READ : CommitAction.FAIL;
  }

  /**
   * A migration's catch-up combines the source's appends, compactions and row changes in one
   * commit.
   */
  static boolean mayMixAppends(HistoryEntry entry) {
    return entry.kind() == HistoryEntry.Kind.IMPORT && entry.added().fileCount() > 0;
  }

  private boolean isEnabled(OptionSpec<Boolean> option) {
    return values.findValue(option).orElse(false);
  }

  private List<Object> listStartValues() {
    return Stream.of(STARTING_VERSION, STARTING_TIMESTAMP, STARTING_EPOCH_MILLIS)
        .<Object>flatMap(option -> values.findValue(option).stream())
        .toList();
  }
}
