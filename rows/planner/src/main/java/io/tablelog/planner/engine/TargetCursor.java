package io.tablelog.planner.engine;

import java.util.List;

/** Iterates over chosen rows of a target file, and evaluates the statement on the current one. */
public interface TargetCursor extends AutoCloseable {
  /** Moves to the next position that the cursor was opened with. It starts before the first. */
  void advanceRow();

  /** Returns whether the whole ON condition is true. Equal key hashes do not imply equal keys. */
  boolean matchesRow(byte[] sourceRow);

  /**
   * Evaluates the MATCHED clauses, or throws the engine's error if the statement does not allow
   * that many {@code matchingSourceRows}. The list is empty only for a row that {@link
   * RowEngine#selectRows} reported: then it evaluates the NOT MATCHED BY SOURCE clauses, or the
   * assignments of an UPDATE.
   */
  Action evaluateClauses(List<byte[]> matchingSourceRows);

  @Override
  void close();
}
