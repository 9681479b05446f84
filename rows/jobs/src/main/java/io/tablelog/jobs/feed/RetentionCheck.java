package io.tablelog.jobs.feed;

import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.VersionUnavailableException;

/** Refuses splits whose files cleanup may have deleted. Not thread-safe. */
final class RetentionCheck {
  private final Table table;
  private final Snapshot head;

  /** All versions from this one on are known to be retained. */
  private long retainedVersion;

  RetentionCheck(Table table, Snapshot head) {
    this.table = table;
    this.head = head;
    retainedVersion = head.getOldestRetainedVersion();
  }

  void checkSplit(ChangeSplit split) {
    boolean readsPreviousVersion =
        split.isBefore()
            || !split.counterparts().isEmpty()
            || split.files().stream().anyMatch(rows -> rows.excluded() != null);
    long requiredVersion = split.version() - (readsPreviousVersion ? 1 : 0);
    if (requiredVersion >= retainedVersion) {
      return;
    }
    if (requiredVersion >= head.getIncarnation() || !isRetainedBeforeUndrop(requiredVersion)) {
      throw createError(split.version());
    }
    retainedVersion = requiredVersion;
  }

  VersionUnavailableException createError(long version) {
    return new VersionUnavailableException(
        ("The row changes of version %d of table %s have expired. Read a retained version in full"
                + " and continue from there, and raise the table's retention if readers lag this far")
            .formatted(version, table.getName()));
  }

  /** The head's oldest retained version never precedes its own incarnation. */
  private boolean isRetainedBeforeUndrop(long version) {
    try {
      var unused = table.getSnapshotAt(version);
      return true;
    } catch (VersionUnavailableException e) {
      return false;
    }
  }
}
