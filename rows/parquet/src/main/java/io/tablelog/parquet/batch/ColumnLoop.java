package io.tablelog.parquet.batch;

import java.io.IOException;

/** Runs independent work on each column of a batch. Returns when all of it has finished. */
@FunctionalInterface
public interface ColumnLoop {
  ColumnLoop SEQUENTIAL =
      (columnCount, task) -> {
        for (int index = 0; index < columnCount; index++) {
          task.processColumn(index);
        }
      };

  /** The work on one column. */
  @FunctionalInterface
  interface ColumnTask {
    void processColumn(int columnIndex) throws IOException;
  }

  void forEachColumn(int columnCount, ColumnTask task) throws IOException;
}
