package io.tablelog.planner.source;

import io.tablelog.storage.ObjectStore;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The source rows that a shuffle has sent to one task, of which it loads a block at a time. */
final class ReceivedRows implements TaskSource {
  private final ObjectStore store;
  private final List<SortedRun> runs;
  private final RowSlices slices;
  private final List<SortKeyRange> blocks;
  private @Nullable SortKeyRange loadedBlock;
  private SourceIndex loadedIndex = SourceIndex.EMPTY;

  /**
   * Creates a source whose {@code blocks} are ranges of slice numbers, by which runs are sorted.
   */
  ReceivedRows(
      ObjectStore store, List<SortedRun> runs, RowSlices slices, List<SortKeyRange> blocks) {
    this.store = store;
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
                    slices.selectPositions(inputIndex, positions, block), () -> loadBlock(block)))
        .filter(portion -> !portion.positions().isEmpty())
        .toList();
  }

  private synchronized SourceIndex loadBlock(SortKeyRange block) {
    if (!block.equals(loadedBlock)) {
      loadedIndex = new SourceIndex(removeDuplicates(SortedRun.readRange(store, runs, block)));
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
