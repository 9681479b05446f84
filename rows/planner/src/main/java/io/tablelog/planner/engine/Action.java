package io.tablelog.planner.engine;

import io.tablelog.core.file.Partition;

/** What a statement does with one target row, or with one source row that matches none. */
public sealed interface Action {
  /** An action that writes no row. */
  enum Simple implements Action {
    /** No clause applies. */
    NONE,
    DELETE
  }

  /**
   * Inserts {@code row}, or replaces the target row with it. In format version 2 a replacement
   * carries the target row's id.
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Write(Partition partition, byte[] row) implements Action {}
}
