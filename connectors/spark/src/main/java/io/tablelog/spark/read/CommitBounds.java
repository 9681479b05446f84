package io.tablelog.spark.read;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.internal.catalog.TablePredecessors;
import io.tablelog.spark.option.OptionSpec;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.unsafe.types.UTF8String;

/** Converts a starting version or time to the version after which a read begins. */
final class CommitBounds {
  private final Table table;
  private final HistoryEntry creation;

  private final Snapshot end;

  /** The history of a resumed {@code table} begins before its undrops. */
  CommitBounds(Table table, Snapshot end) {
    this.table = table;
    creation = table.readHistory(0, end.getVersion()).iterator().next();
    this.end = end;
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
    OptionalLong version =
        creation.timestamp().isBefore(time)
            ? OptionalLong.of(findLastVersionBefore(time))
            : OptionalLong.empty();
    checkArgument(
        !time.isAfter(Instant.EPOCH)
            || !TablePredecessors.hasNamePredecessor(table)
            || (version.isPresent() && !isRenamedAfter(version.getAsLong())),
        "The starting time %s may belong to another table, which had the name %s. Discard the former table's rows, and set starting-version=0; or set a time at which this table had the name",
        time,
        table.getName());
    if (version.isPresent()) {
      return version.getAsLong();
    }
    checkArgument(
        !TablePredecessors.hadPredecessorAt(table, creation, time.minusNanos(1)),
        "The starting time %s belongs to a dropped table; table %s begins at version %s. Discard the former table's rows, and set starting-version=0",
        time,
        table.getName(),
        creation.version());
    return creation.version();
  }

  /** Only the history reaches the versions before an undrop. */
  private long findLastVersionBefore(Instant time) {
    long version = creation.version();
    if (version >= end.getIncarnation()) {
      return table.getSnapshotAt(time.minusNanos(1)).getVersion();
    }
    for (HistoryEntry entry : table.readHistory(version, end.getVersion())) {
      if (!entry.timestamp().isBefore(time)) {
        break;
      } else if (entry.version() > end.getIncarnation()) {
        return table.getSnapshotAt(time.minusNanos(1)).getVersion();
      }
      version = entry.version();
    }
    return version;
  }

  private boolean isRenamedAfter(long version) {
    return Iterables.any(
        table.readHistory(version, table.getSnapshot().getVersion()),
        entry -> entry.purpose() == HistoryEntry.Purpose.RENAME);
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
