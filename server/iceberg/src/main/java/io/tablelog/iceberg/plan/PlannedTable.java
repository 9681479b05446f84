package io.tablelog.iceberg.plan;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.iceberg.metadata.LoadResponse;

/**
 * The table that a plan request names. The request's client may have loaded an earlier table of
 * that name, whose snapshot ids also start at 1. So no plan accepts a version that such a table may
 * have had, and no load makes a client send one.
 *
 * @param predecessorVersion the highest version of such a table, or 0 if none had the name
 */
public record PlannedTable(TableEngine engine, String name, long predecessorVersion) {
  /** The lower bits of a qualified snapshot id are its version. The others identify its table. */
  private static final long VERSION_MASK = (1L << 40) - 1;

  /**
   * If a snapshot id of {@code response} is ambiguous, makes its client plan from manifests. If it
   * must plan on the server, it gets a qualified id for the current snapshot instead.
   */
  public LoadResponse adaptResponse(LoadResponse response) {
    return hasPredecessor()
        ? response.avoidPlansUpTo(predecessorVersion, this::qualifyVersion)
        : response;
  }

  boolean hasPredecessor() {
    return predecessorVersion > 0;
  }

  /** Returns the text by which a plan task identifies this table among those of its name. */
  String getTaskLabel() {
    return hasPredecessor() ? engine.getName() : "";
  }

  void checkTaskLabel(String label) {
    checkArgument(
        label.equals(getTaskLabel()),
        "Another table has taken the name %s since the plan began; load it again",
        name);
  }

  /** Returns the version of {@code snapshotId}, and fails if that may be a predecessor's. */
  long resolveSnapshotId(long snapshotId) {
    if (snapshotId == qualifyVersion(snapshotId & VERSION_MASK)) {
      return snapshotId & VERSION_MASK;
    }
    if (hasPredecessor() && (snapshotId <= predecessorVersion || snapshotId > VERSION_MASK)) {
      throw new UnsupportedPlanException(
          "snapshot-id=%d may belong to an earlier table with the name %s. Load the table again, with the suffix :vN for an earlier version, or plan from manifests"
              .formatted(snapshotId, name));
    }
    return snapshotId;
  }

  /** All servers of a warehouse must agree on this derivation. */
  private long qualifyVersion(long version) {
    long hash = Hashing.murmur3_128().hashString(engine.getName(), UTF_8).asLong();
    return (1L << 62) | ((hash >>> 2) & ~VERSION_MASK) | version;
  }
}
