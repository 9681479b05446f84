package io.tablelog.planner.engine;

import io.tablelog.core.file.DataFile;

/**
 * Writes the rows of actions to one data file, in the order given. In format version 2 it writes
 * each row's id, which is null for an inserted row, and no version of the last update.
 */
public interface RowWriter extends AutoCloseable {
  void writeRow(byte[] row);

  /** Returns whether the file has reached its target size. */
  boolean isFull();

  /** Stores the file. */
  DataFile finishFile();

  /** Releases resources, and abandons the file unless it is finished. */
  @Override
  void close();
}
