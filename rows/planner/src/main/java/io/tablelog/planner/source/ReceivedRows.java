package io.tablelog.planner.source;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The source rows that a shuffle has sent to one task, of which it loads a block at a time. */
final class ReceivedRows implements TaskSource {
  /** Slices have a fixed row count, so one with wide rows or repeated keys can have any size. */
  private static final int MAX_LOADED_BLOCK_COUNT = 4;

  private final Buckets buckets;
  private final RunStorage storage;
  private final List<SortedRun> runs;
  private final RowSlices slices;
  private final List<SortKeyRange> blocks;
  private @Nullable SortKeyRange loadedBlock;
  private SourceIndex loadedIndex = SourceIndex.EMPTY;

  /**
   * Creates a source whose {@code blocks} are ranges of slice numbers, by which runs are sorted.
   */
  ReceivedRows(
      Buckets buckets,
      RunStorage storage,
      List<SortedRun> runs,
      RowSlices slices,
      List<SortKeyRange> blocks) {
    this.buckets = buckets;
    this.storage = storage;
    this.runs = runs;
    this.slices = slices;
    this.blocks = blocks;
  }

  @Override
  public List<Portion> splitRows(int inputIndex, RoaringBitmap positions) {
    return blocks.stream()
        .map(
            block ->
                new Portion(
                    slices.selectPositions(inputIndex, positions, block), () -> openLookup(block)))
        .filter(portion -> !portion.positions().isEmpty())
        .toList();
  }

  private SourceLookup openLookup(SortKeyRange block) {
    // Each run may add two pages that mostly hold other blocks.
    long maxByteCount =
        MAX_LOADED_BLOCK_COUNT * storage.runByteCount()
            + 2L * SortedRun.PAGE_BYTE_COUNT * runs.size();
    SourceLookup lookup =
        SortedRun.countBytes(runs, block) <= maxByteCount
            ? loadBlock(block)
            : new BucketLookup(buckets, storage.getStore(), storage.runByteCount());
    return buckets.largeKeys().extendLookup(lookup, storage.getStore());
  }

  private synchronized SourceIndex loadBlock(SortKeyRange block) {
    if (!block.equals(loadedBlock)) {
      loadedIndex =
          new SourceIndex(removeDuplicates(SortedRun.readRange(storage.getStore(), runs, block)));
      loadedBlock = block;
    }
    return loadedIndex;
  }

  private static RowBlock removeDuplicates(RowBlock received) {
    RowBlock distinct = new RowBlock(received.getByteCount());
    BitSet seen = new BitSet();
    for (int ordinal = 0; ordinal < received.getRowCount(); ordinal++) {
      int sourceIndex = received.getSourceIndex(ordinal);
      if (!seen.get(sourceIndex)) {
        seen.set(sourceIndex);
        distinct.copyRow(received, ordinal, 0, sourceIndex);
      }
    }
    return distinct;
  }
}
