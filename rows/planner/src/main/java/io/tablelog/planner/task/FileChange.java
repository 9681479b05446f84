package io.tablelog.planner.task;

import static java.util.Objects.requireNonNull;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The net change of one path since the statement examined it.
 *
 * @param before the file to which {@code actions} apply, or null if the statement has none for it
 * @param after the file in the read version, or null if it has been removed
 * @param moveVersion a version that moved rows between this file and others, or 0. A task that has
 *     all of these files follows the rows instead of evaluating them again.
 * @param lostRows the rows with an action that {@code after} deletes, if it is known to delete all
 *     rows that {@code before} does; otherwise null
 */
public record FileChange(
    @Nullable DataFile before,
    @Nullable DataFile after,
    FileActions actions,
    long moveVersion,
    @Nullable PackedBitmap lostRows)
    implements Serializable {
  /** The bytes that a task could process in the time that it spends on opening one file. */
  private static final int OPEN_WEIGHT = 64 << 10;

  private static final int ROW_WEIGHT = 8;

  /**
   * The driver opens at least 64 files at once, and each of an engine's tasks waits for several
   * requests in turn. So tasks are faster only for this many times more small files.
   */
  private static final int DRIVER_OPEN_WEIGHT_DIVISOR = 16;

  /** The cost of a file that only needs a new description, besides its bitmaps. */
  private static final int DESCRIPTION_WEIGHT = 256;

  public FileChange(
      @Nullable DataFile before, @Nullable DataFile after, FileActions actions, long moveVersion) {
    this(before, after, actions, moveVersion, null);
  }

  /**
   * Returns the parts of the new vector that the old one lacks, or none if the task needs all
   * deleted positions. No restore may have changed the file.
   */
  public List<DeletionVector.Part> listUnreadParts() {
    if (before == null
        || after == null
        || lostRows != null
        || isRenumbered()
        || !actions.keyedRows().reevaluated().isEmpty()) {
      return List.of();
    }
    List<DeletionVector.Part> parts = new ArrayList<>(after.listVectorParts());
    parts.removeAll(before.listVectorParts());
    return parts;
  }

  /** Returns this change, given the content of {@link #listUnreadParts}. */
  public FileChange withAddedPositions(List<RoaringBitmap> parts) {
    RoaringBitmap lost = actions.changed().toBitmap();
    lost.or(actions.matched().toBitmap());
    lost.and(RoaringBitmap.or(parts.iterator()));
    // Rows move only out of files that are removed.
    return new FileChange(before, after, actions, /* moveVersion= */ 0, new PackedBitmap(lost));
  }

  /** Returns the cost of reading {@code file}, in bytes. */
  static long weighFile(DataFile file) {
    return OPEN_WEIGHT + file.getByteCount() + ROW_WEIGHT * file.getPhysicalRowCount();
  }

  /** Returns the estimated cost of processing this change, in bytes. */
  public long getWeight() {
    long weight = weighFile(getFile());
    if (before == null || after == null) {
      return weight;
    }
    if (lostRows != null) {
      return Math.min(weight, OPEN_WEIGHT * countRejoinedRows(lostRows))
          + DESCRIPTION_WEIGHT
          + actions.changed().getView().serializedSizeInBytes()
          + ROW_WEIGHT * lostRows.getView().getLongCardinality();
    }
    // Each restored row may cost one page, and so may each deleted row that has a match.
    long restoredCount = after.getLiveRowCount() - before.getLiveRowCount();
    long rowCount =
        restoredCount > 0
            ? restoredCount
            : Math.min(-restoredCount, actions.matched().getView().getLongCardinality());
    rowCount += actions.keyedRows().reevaluated().getView().getLongCardinality();
    return Math.min(weight, OPEN_WEIGHT * (1 + rowCount));
  }

  /** Returns the share of the driver's limit that this change takes, in bytes. */
  public long getDriverWeight() {
    return lostRows != null && countRejoinedRows(lostRows) == 0
        ? getWeight()
        : getWeight() - OPEN_WEIGHT + OPEN_WEIGHT / DRIVER_OPEN_WEIGHT_DIVISOR;
  }

  public DataFile getFile() {
    return after != null ? after : requireNonNull(before);
  }

  /**
   * An upgrade or a restore can give the rows of a path other ids, on which the actions and the
   * outputs depend. Returns a removal and an addition for such a change, and otherwise this change.
   */
  public Stream<FileChange> splitIfRenumbered() {
    return isRenumbered()
        ? Stream.of(
            new FileChange(before, null, actions, 0),
            new FileChange(null, after, FileActions.NONE, 0))
        : Stream.of(this);
  }

  /** Returns the number of lost rows whose keys must be read. */
  private long countRejoinedRows(PackedBitmap lost) {
    if (lost.isEmpty()) {
      return 0;
    }
    RoaringBitmap rows = lost.toBitmap();
    rows.and(actions.matched().toBitmap());
    return RoaringBitmap.andNotCardinality(rows, actions.sources().getPositions());
  }

  private boolean isRenumbered() {
    return before != null
        && after != null
        && !before.getAttributes().firstRowId().equals(after.getAttributes().firstRowId());
  }
}
