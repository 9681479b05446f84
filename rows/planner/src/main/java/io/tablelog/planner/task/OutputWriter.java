package io.tablelog.planner.task;

import io.tablelog.core.file.DataFile;
import io.tablelog.parquet.batch.RowBatch;
import java.util.List;

/** Writes the batches of a {@link RowOutput} to files, and finds the position of each row. */
interface OutputWriter {
  /**
   * Writes {@code batch}, whose rows came from the ascending {@code origins}. The caller may reuse
   * both. {@link #finishFiles} adds the rows' positions to {@code segments}.
   */
  void writeBatch(RowBatch batch, int[] origins, List<OutputSegment> segments);

  /** Returns the files once the store has them. */
  List<DataFile> finishFiles();
}
