package io.tablelog.spark.read;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Table;
import io.tablelog.client.TablePredecessors;
import io.tablelog.spark.option.OptionSpec;
import java.time.Instant;
import java.util.Optional;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.unsafe.types.UTF8String;

/** Converts a starting version or time to the version after which a read begins. */
final class CommitBounds {
  private final Table table;
  private final HistoryEntry creation;

  /** The history of a resumed {@code table} begins before its undrops. */
  CommitBounds(Table table, long committedVersion) {
    this.table = table;
    creation = table.readHistory(0, committedVersion).iterator().next();
  }

  /** Declares an option whose value is a time in the session's zone. */
  static OptionSpec<Instant> declareTimestampOption(String name) {
    return OptionSpec.of(name, "a date or a timestamp", CommitBounds::parseTimestamp);
  }

  /**
   * A reader that starts in a dropped predecessor would get neither its last commits nor its drop.
   */
  long resolveStart(long startingVersion) {
    checkArgument(
        startingVersion <= 1 || startingVersion >= creation.version(),
        "starting-version=%s belongs to a dropped table; table %s begins at version %s",
        startingVersion,
        table.getName(),
        creation.version());
    Optional<String> refusal = TablePredecessors.findStartRefusal(table, startingVersion - 1);
    checkArgument(
        refusal.isEmpty(),
        "Cannot read from starting-version=%s. %s. Discard the former table's rows, and set starting-version=0. If the version belongs to the current table, set starting-timestamp instead",
        startingVersion,
        refusal.orElse(""));
    return Math.max(startingVersion - 1, creation.version());
  }

  long findVersionBefore(Instant time) {
    if (creation.timestamp().isBefore(time)) {
      return table.getSnapshotAt(time.minusNanos(1)).getVersion();
    }
    checkArgument(
        !TablePredecessors.hadPredecessorAt(table, creation, time.minusNanos(1)),
        "The starting time %s belongs to a dropped table; table %s begins at version %s. Discard the former table's rows, and set starting-version=0",
        time,
        table.getName(),
        creation.version());
    return creation.version();
  }

  private static Instant parseTimestamp(String text) {
    var micros =
        DateTimeUtils.stringToTimestamp(
            UTF8String.fromString(text),
            DateTimeUtils.getZoneId(SQLConf.get().sessionLocalTimeZone()));
    checkArgument(micros.isDefined());
    return DateTimeUtils.microsToInstant((Long) micros.get());
  }
}
