package io.tablelog.core.batch;

import io.tablelog.core.format.BatchRecord;
import org.jspecify.annotations.Nullable;

/**
 * What the runs hold for one batch key.
 *
 * @param record the batch's commit, or null if the runs have none
 * @param highest the writer's batch with the greatest number in the runs, or null
 */
public record BatchLookup(@Nullable BatchRecord record, @Nullable BatchRecord highest) {
  /** Returns the writer's greatest batch number in the runs, or -1. */
  public long getMaximumBatchNumber() {
    return highest == null ? -1 : highest.getKey().getBatchNumber();
  }
}
