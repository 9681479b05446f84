package io.tablelog.planner.engine;

import io.tablelog.core.schema.Value;
import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/** Receives the rows of one split of a source. It keeps each {@code row}. Not thread-safe. */
public interface SourceSink<T extends Serializable> {
  /**
   * Adds a row that may match target rows.
   *
   * @param keyHash equals the hash that {@link RowEngine#scanKeys} gives each matching target row
   * @param keyValues the row's values for {@link Source#getKeyFields}; a null matches null. The
   *     caller may reuse the array.
   */
  void addRow(long keyHash, @Nullable Value[] keyValues, byte[] row);

  /** Adds a row that matches no target row, such as one with a null operand of {@code =}. */
  void addUnmatchableRow(byte[] row);

  T finishSplit();

  /** Creates a sink in each task. */
  interface Factory<T extends Serializable> extends Serializable {
    SourceSink<T> createSink();
  }
}
