package io.tablelog.sequencer.rules;

import io.tablelog.core.file.RowCounts;

/**
 * Counts the net effect of one batch: a row that it changes twice counts once. Not thread-safe, so
 * each thread has its own tally of a batch, and their counts are added.
 */
public final class BatchTally {
  final int batchIndex;
  long insertedRowCount;
  long updatedRowCount;
  long deletedRowCount;
  long ignoredRowCount;

  /** {@code batchIndex} distinguishes the batches that are applied to the same states. */
  public BatchTally(int batchIndex) {
    this.batchIndex = batchIndex;
  }

  public RowCounts getCounts() {
    return new RowCounts(insertedRowCount, updatedRowCount, deletedRowCount, ignoredRowCount);
  }
}
