package io.tablelog.spark.read;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.tablelog.spark.parquet.RowInterval;
import java.util.Iterator;
import java.util.List;
import org.apache.spark.sql.execution.vectorized.OnHeapColumnVector;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.vectorized.ColumnVector;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/** Finds the rows of a split's consecutive batches that no deletion vector covers. */
final class LiveRowSelector {
  private final Iterator<RowInterval> intervals;
  private final PeekableIntIterator deletedPositions;
  private final int[] rowIndexes;
  private final @Nullable OnHeapColumnVector positions;
  private long nextPosition;
  private long intervalEnd;
  private int liveRowCount;

  /** Creates a selector for batches that hold the file's rows in {@code intervals}. */
  LiveRowSelector(
      List<RowInterval> intervals,
      RoaringBitmap deleted,
      int maxBatchRowCount,
      boolean recordsPositions) {
    this.intervals = intervals.iterator();
    this.deletedPositions = deleted.getIntIterator();
    this.rowIndexes = new int[maxBatchRowCount];
    this.positions =
        recordsPositions ? new OnHeapColumnVector(maxBatchRowCount, DataTypes.LongType) : null;
  }

  /** Returns a view of {@code column} that always has the live rows of the current batch. */
  ColumnVector selectValues(ColumnVector column) {
    return deletedPositions.hasNext() ? new SelectedColumnVector(column, rowIndexes) : column;
  }

  /** Returns a vector that always has the positions of the current batch's live rows. */
  ColumnVector getPositions() {
    return requireNonNull(positions);
  }

  /** Moves to the next batch, which has {@code rowCount} rows, and returns how many are live. */
  int advanceBatch(int rowCount) {
    liveRowCount = 0;
    for (int rowIndex = 0; rowIndex < rowCount; ) {
      if (nextPosition == intervalEnd) {
        RowInterval interval = intervals.next();
        nextPosition = interval.start();
        intervalEnd = interval.end();
        deletedPositions.advanceIfNeeded(Ints.saturatedCast(nextPosition));
      }
      long nextDeleted = deletedPositions.hasNext() ? deletedPositions.peekNext() : Long.MAX_VALUE;
      int runLength = 1;
      if (nextPosition == nextDeleted) {
        deletedPositions.next();
      } else {
        runLength =
            (int) Math.min(rowCount - rowIndex, Math.min(nextDeleted, intervalEnd) - nextPosition);
        addLiveRows(rowIndex, runLength);
      }
      rowIndex += runLength;
      nextPosition += runLength;
    }
    return liveRowCount;
  }

  private void addLiveRows(int firstRowIndex, int count) {
    for (int offset = 0; offset < count; offset++) {
      rowIndexes[liveRowCount + offset] = firstRowIndex + offset;
    }
    for (int offset = 0; positions != null && offset < count; offset++) {
      positions.putLong(liveRowCount + offset, nextPosition + offset);
    }
    liveRowCount += count;
  }
}
