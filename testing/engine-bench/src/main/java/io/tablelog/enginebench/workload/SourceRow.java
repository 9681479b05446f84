package io.tablelog.enginebench.workload;

import java.util.List;

/**
 * A generated row, without its payload.
 *
 * @param keyIndex the index of the row's key among the keys of its day
 */
public record SourceRow(int day, int keyIndex, long userId, long revision, long seed) {
  /** Returns the values of all columns. */
  public List<Object> createValues() {
    return Columns.createValues(this);
  }
}
