package io.tablelog.planner.task;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.write.TableWriter;
import java.util.ArrayList;
import java.util.List;

/** Writes the updated or the inserted rows of one task, and records where each one goes. */
final class RowOutput implements AutoCloseable {
  /** Stands for the id of a row that has none yet. */
  static final long NO_ROW_ID = -1;

  private static final int MAX_BATCH_BYTE_COUNT = 4 << 20;
  private static final int SIZE_CHECK_ROW_COUNT = 16;

  private final TableWriter writer;
  private final OutputWriter output;
  private final RowBatch batch;
  private final int columnCount;
  private final int[] batchOrigins = new int[RowBatch.TARGET_ROW_COUNT];
  private List<OutputSegment> segments = new ArrayList<>();

  RowOutput(StatementPlan plan, boolean keepsRowIds) {
    writer = plan.createWriter(keepsRowIds);
    List<Field> sortColumns =
        TableProperties.listColumns(plan.definition(), TableProperties.SORT_BY);
    output =
        sortColumns.isEmpty()
            ? new SequentialWriter(writer, plan.definition())
            : new SortingWriter(
                writer,
                plan.definition(),
                sortColumns,
                plan.engine().getWriterOptions().memoryByteCount());
    batch = new RowBatch(writer.getColumns());
    columnCount = plan.definition().getSchema().getFields().size();
  }

  /** Starts a sequence of ascending origins. {@link #finishFiles} adds it to {@code target}. */
  void startOrigins(List<OutputSegment> target) {
    flushBatch();
    segments = target;
  }

  /** Returns the batch to which the engine appends the next row's values. */
  RowBatch getBatch() {
    return batch;
  }

  void finishRow(int origin, long rowId) {
    if (batch.getFields().size() > columnCount) {
      LongVector rowIds = (LongVector) batch.getColumn(columnCount);
      if (rowId == NO_ROW_ID) {
        rowIds.appendNull();
      } else {
        rowIds.appendLong(rowId);
      }
      // The row inherits the version of the commit.
      batch.getColumn(columnCount + 1).appendNull();
    }
    batchOrigins[batch.getRowCount()] = origin;
    batch.finishRows(1);
    int rowCount = batch.getRowCount();
    if (rowCount == batchOrigins.length
        || (rowCount % SIZE_CHECK_ROW_COUNT == 0 && batch.getByteCount() > MAX_BATCH_BYTE_COUNT)) {
      flushBatch();
    }
  }

  /** Returns the files once the store has them. */
  List<DataFile> finishFiles() {
    flushBatch();
    return output.finishFiles();
  }

  @Override
  public void close() {
    writer.close();
  }

  private void flushBatch() {
    if (batch.getRowCount() > 0) {
      output.writeBatch(batch, batchOrigins, segments);
      batch.clearRows();
    }
  }
}
