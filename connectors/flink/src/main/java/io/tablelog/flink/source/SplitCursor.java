package io.tablelog.flink.source;

import io.tablelog.parquet.batch.RowBatch;
import org.apache.flink.types.RowKind;

/** Reads one {@link TableSplit}. Its calls block. */
interface SplitCursor {
  /** Receives rows of batches that the cursor reuses. */
  interface RowConsumer {
    void acceptRow(RowKind kind, RowBatch batch, int rowIndex);
  }

  /**
   * Emits the next rows, between which no checkpoint may fall.
   *
   * @return false if the split had ended
   */
  boolean emitRows(RowConsumer output);

  /** Returns the split of the rows that have not been emitted. */
  TableSplit getRemainder();

  /** After a failed read, returns the oldest version whose files it needed. */
  long getRequiredVersion();

  /** Returns the commit time of the next rows, or 0 if it is unknown. Thread-safe. */
  long getTimestampMs();
}
