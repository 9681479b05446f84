package io.tablelog.sequencer;

import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.sequencer.index.StoredRow;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The sources of one key's new row: its old row, and the upserts that have taken effect. */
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

  private @Nullable StoredRow oldRow;
  private @Nullable Upsert lastUpsert;
  private boolean hasCompleteUpsert;

  /** The last delete that had an effect. */
  private @Nullable RowBatch deleteRows;

  private int deleteRowIndex;

  /** Adds a live row of the read version. All of them precede the first change. */
  void addStoredRow(StoredRow row) {
    if (oldRow == null || PRECEDENCE.compare(row, oldRow) > 0) {
      oldRow = row;
    }
  }

  /** Returns whether the same changes gave {@code other} the same new row and marker. */
  @SuppressWarnings("ReferenceEquality")
  boolean hasOutputOf(KeyState other) {
    if (deleteRows != other.deleteRows || deleteRowIndex != other.deleteRowIndex) {
      return false;
    }
    Upsert upsert = lastUpsert;
    Upsert otherUpsert = other.lastUpsert;
    while (upsert != null
        && otherUpsert != null
        && upsert.rows == otherUpsert.rows
        && upsert.rowIndex == otherUpsert.rowIndex
        && upsert.named.equals(otherUpsert.named)) {
      upsert = upsert.previous;
      otherUpsert = otherUpsert.previous;
    }
    if (upsert != null || otherUpsert != null) {
      return false;
    }
    if (!hasNewRow() || (oldRow == null && other.oldRow == null)) {
      return true;
    }
    return oldRow != null
        && other.oldRow != null
        && oldRow.rowId() == other.oldRow.rowId()
        && (!keepsOldValues()
            || (oldRow.position() == other.oldRow.position()
                && oldRow.file().getPhysicalPath().equals(other.oldRow.file().getPhysicalPath())));
  }

  void applyUpsert(RowBatch rows, int rowIndex, NamedFields named) {
    boolean isComplete = named.isComplete(rows.getFields().size());
    lastUpsert = new Upsert(rows, rowIndex, named, isComplete ? null : lastUpsert);
    hasCompleteUpsert |= isComplete;
  }

  void applyDelete(RowBatch rows, int rowIndex) {
    oldRow = null;
    lastUpsert = null;
    deleteRows = rows;
    deleteRowIndex = rowIndex;
  }

  boolean hasNewRow() {
    return lastUpsert != null;
  }

  /** Returns the id that the new row keeps, or {@link StoredRow#NO_ROW_ID}. */
  long getRowId() {
    return oldRow == null ? StoredRow.NO_ROW_ID : oldRow.rowId();
  }

  boolean deletesStoredRows() {
    return hasNewRow() || deleteRows != null;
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
}
