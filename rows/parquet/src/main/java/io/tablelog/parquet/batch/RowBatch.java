package io.tablelog.parquet.batch;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.Field;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows as one {@link ColumnVector} for each column. Not thread-safe. */
public final class RowBatch {
  /** The size at which a batch amortizes its calls, and its columns still fit the cache. */
  public static final int TARGET_ROW_COUNT = 4096;

  private final List<Field> fields;
  private final ColumnVector[] columns;
  private int rowCount;

  public RowBatch(List<Field> fields) {
    this.fields = List.copyOf(fields);
    this.columns = new ColumnVector[fields.size()];
    Arrays.setAll(columns, index -> ColumnVector.createVector(fields.get(index).type()));
  }

  public List<Field> getFields() {
    return fields;
  }

  public int getRowCount() {
    return rowCount;
  }

  public ColumnVector getColumn(int columnIndex) {
    return columns[columnIndex];
  }

  /** Returns the approximate size of the values in memory. */
  public long getByteCount() {
    long byteCount = 0;
    for (ColumnVector column : columns) {
      byteCount += column.getByteCount();
    }
    return byteCount;
  }

  /** Returns a new array of the objects that {@link ColumnVector} describes. */
  public @Nullable Object[] getRow(int rowIndex) {
    @Nullable Object[] row = new Object[columns.length];
    for (int index = 0; index < row.length; index++) {
      row[index] = columns[index].getObject(rowIndex);
    }
    return row;
  }

  public void appendRow(@Nullable Object[] row) {
    checkArgument(
        row.length == columns.length,
        "A row has %s values, expected %s",
        row.length,
        columns.length);
    for (int index = 0; index < row.length; index++) {
      columns[index].appendObject(row[index]);
    }
    rowCount++;
  }

  /** Appends rows of {@code source}, whose first columns have the types of this batch's. */
  public void appendRange(RowBatch source, int start, int end) {
    for (int index = 0; index < columns.length; index++) {
      columns[index].appendRange(source.columns[index], start, end);
    }
    rowCount += end - start;
  }

  /** Makes room for the byte strings of {@code sources}, so that appending them copies no array. */
  public void reserveRows(List<RowBatch> sources) {
    int count = sources.stream().mapToInt(RowBatch::getRowCount).sum();
    for (int index = 0; index < columns.length; index++) {
      if (columns[index] instanceof BinaryVector vector) {
        long byteCount = 0;
        for (RowBatch source : sources) {
          byteCount += source.columns[index].getByteCount();
        }
        vector.reserveValues(count, Math.toIntExact(byteCount));
      }
    }
  }

  /** Like {@link #appendRange}, for the rows at {@code rowIndexes[start, end)}. */
  public void appendSelection(RowBatch source, int[] rowIndexes, int start, int end) {
    for (int index = 0; index < columns.length; index++) {
      columns[index].appendSelection(source.columns[index], rowIndexes, start, end);
    }
    rowCount += end - start;
  }

  /** Records that the caller has appended {@code count} values to every column. */
  public void finishRows(int count) {
    rowCount += count;
  }

  /** Removes all rows, and keeps the memory. */
  public void clearRows() {
    for (ColumnVector column : columns) {
      column.clearValues();
    }
    rowCount = 0;
  }
}
