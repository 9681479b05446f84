package io.tablelog.sequencer;

import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.sequencer.index.StoredRow;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The effect of a group's changes on one key. */
final class KeyState {
  /** Rows without ids are in the order in which an upgrade would number them. */
  private static final Comparator<StoredRow> PRECEDENCE =
      Comparator.comparingLong(StoredRow::sequence)
          .thenComparingLong(StoredRow::rowId)
          .thenComparing(StoredRow::file)
          .thenComparingInt(StoredRow::position);

  /** An upsert, with the earlier ones that may supply the columns which it omits. */
  static final class Upsert {
    final RowBatch rows;
    final int rowIndex;
    private final NamedFields named;
    private final @Nullable Upsert previous;

    private Upsert(RowBatch rows, int rowIndex, NamedFields named, @Nullable Upsert previous) {
      this.rows = rows;
      this.rowIndex = rowIndex;
      this.named = named;
      this.previous = previous;
    }

    boolean omitsMembers(int column) {
      return named.partialColumns().get(column);
    }
  }

  private @Nullable StoredRow storedRow;
  private long storedSequence = StoredRow.NO_SEQUENCE;
  private @Nullable StoredRow oldRow;
  private @Nullable Upsert lastUpsert;
  private long sequence = StoredRow.NO_SEQUENCE;
  private OptionalLong deleteSequence = OptionalLong.empty();
  private boolean hasCompleteUpsert;

  /** Adds a row or a marker of the read version. All of them precede the first change. */
  void addStoredRow(StoredRow row, boolean isMarker) {
    sequence = Math.max(sequence, row.sequence());
    if (!isMarker && (oldRow == null || PRECEDENCE.compare(row, oldRow) > 0)) {
      oldRow = row;
    }
    storedRow = oldRow;
    storedSequence = sequence;
  }

  /** Returns whether the same changes gave {@code other} the same new row and marker. */
  boolean hasOutputOf(KeyState other) {
    if (storedSequence != other.storedSequence) {
      return false;
    }
    if (storedRow == null || other.storedRow == null) {
      return storedRow == null && other.storedRow == null;
    }
    return storedRow.rowId() == other.storedRow.rowId()
        && (!(hasNewRow() && keepsOldValues())
            || (storedRow.position() == other.storedRow.position()
                && storedRow
                    .file()
                    .getPhysicalPath()
                    .equals(other.storedRow.file().getPhysicalPath())));
  }

  /** Returns whether a change with {@code changeSequence} is too old to have an effect. */
  boolean supersedesChange(long changeSequence) {
    return changeSequence < sequence;
  }

  void applyUpsert(RowBatch rows, int rowIndex, NamedFields named, long changeSequence) {
    boolean isComplete = named.isComplete(rows.getFields().size());
    lastUpsert = new Upsert(rows, rowIndex, named, isComplete ? null : lastUpsert);
    hasCompleteUpsert |= isComplete;
    sequence = changeSequence;
  }

  void applyDelete(long changeSequence) {
    oldRow = null;
    lastUpsert = null;
    sequence = changeSequence;
    deleteSequence = OptionalLong.of(changeSequence);
  }

  boolean hasRow() {
    return oldRow != null || hasNewRow();
  }

  boolean hasNewRow() {
    return lastUpsert != null;
  }

  boolean deletesStoredRows() {
    return hasNewRow() || deleteSequence.isPresent();
  }

  /** Returns the stored row whose id the new row keeps, or null if it gets a new id. */
  @Nullable StoredRow findOldRow() {
    return oldRow;
  }

  /** Returns whether the new row keeps values of {@link #findOldRow}. */
  boolean keepsOldValues() {
    return oldRow != null && !hasCompleteUpsert;
  }

  /** Returns the last upsert if it names every column, and otherwise null. */
  @Nullable Upsert findCompleteUpsert() {
    return lastUpsert != null && lastUpsert.named.isComplete(lastUpsert.rows.getFields().size())
        ? lastUpsert
        : null;
  }

  /** Returns the last upsert that names a column of {@link ChangeBatch#listColumns}, or null. */
  @Nullable Upsert findUpsert(int column) {
    return findUpsert(lastUpsert, column);
  }

  /** Returns the new value of a struct column, in which each omitted member is as it was before. */
  @Nullable Object mergeMembers(int column, @Nullable Object oldValue) {
    Deque<Upsert> partialUpserts = new ArrayDeque<>();
    Upsert base = findUpsert(column);
    for (; base != null && base.omitsMembers(column); base = findUpsert(base.previous, column)) {
      partialUpserts.push(base);
    }
    Object value = base == null ? oldValue : base.rows.getColumn(column).getObject(base.rowIndex);
    for (Upsert upsert : partialUpserts) {
      value =
          upsert.named.mergeValues(
              upsert.rows.getFields().get(column),
              upsert.rows.getColumn(column).getObject(upsert.rowIndex),
              value);
    }
    return value;
  }

  private static @Nullable Upsert findUpsert(@Nullable Upsert last, int column) {
    Upsert upsert = last;
    while (upsert != null && !upsert.named.columns().get(column)) {
      upsert = upsert.previous;
    }
    return upsert;
  }

  /** Returns the sequence value of the last delete that had an effect. */
  OptionalLong findDeleteSequence() {
    return deleteSequence;
  }
}
