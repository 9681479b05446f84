package io.tablelog.core.batch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.tablelog.core.format.BatchSegment;
import io.tablelog.core.format.BatchSegmentIndex;
import io.tablelog.core.format.ByteRange;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Iterates over a run from a start key, with at most two reads of blocks in memory. */
final class RunCursor {
  private static final int BLOCKS_PER_READ = 64;

  private final PartStore store;
  private final BatchRow startKey;
  private final Deque<BatchSegment> unreadSegments;
  private final Deque<List<ByteRange>> unreadRanges = new ArrayDeque<>();
  private final Deque<byte[]> blocks = new ArrayDeque<>();
  private CompletableFuture<List<byte[]>> prefetchedBlocks;
  private BlockDecoder decoder = new BlockDecoder(new byte[0]);
  private BatchRow row = BatchRow.MINIMUM;

  RunCursor(PartStore store, List<BatchSegment> segments, BatchRow startKey) {
    this.store = store;
    this.startKey = startKey;
    this.unreadSegments = new ArrayDeque<>(segments);
    this.prefetchedBlocks = readBlocks();
  }

  /** Returns the row that the last successful advance reached. */
  BatchRow getRow() {
    return row;
  }

  /** Moves to the next row without I/O. Returns false if that row is not in memory. */
  boolean tryAdvance() {
    @Nullable BatchRow next;
    while ((next = decoder.readRow()) == null) {
      if (blocks.isEmpty()) {
        return false;
      }
      decoder = new BlockDecoder(blocks.remove());
    }
    row = next;
    return true;
  }

  /** Moves to the next row that is not below the start key. Yields false at the end of the run. */
  CompletableFuture<Boolean> advanceRow() {
    while (tryAdvance()) {
      if (row.compareKey(startKey) >= 0) {
        return completedFuture(true);
      }
    }
    return prefetchedBlocks.thenCompose(
        loaded -> {
          if (loaded.isEmpty()) {
            return completedFuture(false);
          }
          blocks.addAll(loaded);
          prefetchedBlocks = Futures.callOperation(this::readBlocks);
          return advanceRow();
        });
  }

  private CompletableFuture<List<byte[]>> readBlocks() {
    if (unreadSegments.isEmpty()) {
      return completedFuture(List.of());
    }
    SegmentReader reader = new SegmentReader(store, unreadSegments.element());
    CompletableFuture<Void> planned =
        unreadRanges.isEmpty()
            ? reader.loadIndex().thenAccept(this::planReads)
            : completedFuture(null);
    return planned.thenCompose(
        unused -> {
          List<ByteRange> ranges = unreadRanges.remove();
          if (unreadRanges.isEmpty()) {
            unreadSegments.remove();
          }
          return reader.readRanges(ranges);
        });
  }

  private void planReads(BatchSegmentIndex index) {
    int firstBlockIndex =
        SegmentReader.findFloorIndex(
            index.getBlocksList(), BatchSegmentIndex.Block::getFirstKey, startKey);
    List<ByteRange> ranges =
        index.getBlocksList().stream()
            .skip(Math.max(0, firstBlockIndex))
            .map(BatchSegmentIndex.Block::getRange)
            .toList();
    unreadRanges.addAll(Lists.partition(ranges, BLOCKS_PER_READ));
  }
}
