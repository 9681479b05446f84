package io.tablelog.planner.source;

import com.google.common.collect.ImmutableList;

/** Stores any number of records as runs, in bounded memory. */
final class RunWriter {
  private final RunStorage storage;

  private final ImmutableList.Builder<SortedRun> runs = ImmutableList.builder();
  private RowBlock block = new RowBlock();

  private long maxByteCount;

  RunWriter(RunStorage storage) {
    this(storage, 0);
  }

  /** Creates a writer that stores nothing before it has {@code minFirstByteCount} bytes. */
  RunWriter(RunStorage storage, long minFirstByteCount) {
    this.storage = storage;
    this.maxByteCount = Math.max(minFirstByteCount, storage.runByteCount());
  }

  /** Returns the block for the next record, after storing the previous block if it is full. */
  RowBlock prepareBlock() {
    if (block.getByteCount() > maxByteCount) {
      runs.addAll(storage.writeRuns(block));
      block = new RowBlock();
      maxByteCount = storage.runByteCount();
    }
    return block;
  }

  ImmutableList<SortedRun> finishRuns() {
    return runs.addAll(storage.writeRuns(block)).build();
  }
}
