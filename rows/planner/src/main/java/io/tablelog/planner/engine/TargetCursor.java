package io.tablelog.planner.engine;

import io.tablelog.parquet.batch.RowBatch;
import java.util.List;

/** Iterates over chosen rows of a target file, and evaluates the statement on the current one. */
public interface TargetCursor {
  /** Moves to the next position that the cursor was opened with. It starts before the first. */
  void advanceRow();

  /** Returns whether the whole ON condition is true. Equal key hashes do not imply equal keys. */
  boolean matchesRow(byte[] sourceRow);

  /**
   * Evaluates the MATCHED clauses, or throws the engine's error if the statement does not allow
   * that many {@code matchingSourceRows}. The list is empty only for a row that {@link
   * RowEngine#selectRows} reported: then it evaluates the NOT MATCHED BY SOURCE clauses, or the
   * assignments of an UPDATE.
   *
   * @param output starts with the table's columns. An update appends a value to each of them, and
   *     the planner finishes the row.
   */
  Action evaluateClauses(List<byte[]> matchingSourceRows, RowBatch output);
}
