package io.tablelog.planner.source;

import com.google.common.collect.ImmutableList;

/** Stores any number of records as runs, in bounded memory. */
final class RunWriter {
  private final RunStorage storage;
  private final long maxByteCount;
  private final ImmutableList.Builder<SortedRun> runs = ImmutableList.builder();
  private RowBlock block = new RowBlock();

  RunWriter(RunStorage storage) {
    this(storage, SortedRun.TARGET_BYTE_COUNT);
  }

  RunWriter(RunStorage storage, long maxByteCount) {
    this.storage = storage;
    this.maxByteCount = maxByteCount;
  }

  /** Returns the block for the next record, after storing the previous block if it is full. */
  RowBlock prepareBlock() {
    if (block.getByteCount() > maxByteCount) {
      runs.add(storage.writeRun(block));
      block = new RowBlock();
    }
    return block;
  }

  ImmutableList<SortedRun> finishRuns() {
    if (block.getRowCount() > 0) {
      runs.add(storage.writeRun(block));
    }
    return runs.build();
  }
}
