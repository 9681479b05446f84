package io.tablelog.data.change;

import static java.util.Objects.requireNonNull;

import io.tablelog.core.schema.Field;
import io.tablelog.parquet.batch.ColumnVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.planner.engine.TargetFile;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Iterates over the rows of a reader's batches. With no columns it reads nothing. */
final class BatchCursor {
  private final @Nullable DataFileReader reader;
  private RowBatch batch = new RowBatch(List.of());
  private int rowIndex;

  BatchCursor(TargetFile file, List<Field> columns, RoaringBitmap positions) {
    reader = columns.isEmpty() ? null : file.openRows(columns, positions);
  }

  void advanceRow() {
    if (++rowIndex >= batch.getRowCount() && reader != null) {
      batch = requireNonNull(reader.readBatch());
      rowIndex = 0;
    }
  }

  ColumnVector getColumn(int columnIndex) {
    return batch.getColumn(columnIndex);
  }

  int getRowIndex() {
    return rowIndex;
  }

  /**
   * Appends the current row's first columns to those of {@code output} at {@code outputIndexes}.
   */
  void copyValues(RowBatch output, int[] outputIndexes) {
    for (int index = 0; index < outputIndexes.length; index++) {
      output.getColumn(outputIndexes[index]).appendValue(batch.getColumn(index), rowIndex);
    }
  }
}
