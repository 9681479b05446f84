package io.tablelog.planner.task;

import static java.util.Objects.requireNonNull;

import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.format.RowLineage;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.planner.engine.TargetFile;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Reads the ids of some of a file's rows, by ascending position. */
final class RowIdCursor {
  private final DataFileReader reader;
  private @Nullable RowBatch batch;
  private int rowIndex;

  RowIdCursor(TargetFile file, RoaringBitmap positions) {
    reader = file.openRows(List.of(RowLineage.ROW_ID), positions);
  }

  long readRowId(int position) {
    while (true) {
      if (batch == null || rowIndex == batch.getRowCount()) {
        batch = requireNonNull(reader.readBatch());
        rowIndex = 0;
      }
      if (reader.getPosition(rowIndex) == position) {
        LongVector ids = (LongVector) batch.getColumn(0);
        return ids.isNull(rowIndex) ? RowOutput.NO_ROW_ID : ids.getLong(rowIndex);
      }
      rowIndex++;
    }
  }
}
