package io.tablelog.core.batch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tablelog.core.format.BatchSegment;
import io.tablelog.core.format.BatchSegmentIndex;
import io.tablelog.core.format.BatchSortKey;
import io.tablelog.core.format.ByteRange;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.part.Cacheable;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.part.PartStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads and verifies byte ranges of one segment. */
record SegmentReader(PartStore store, BatchSegment segment) {
  /** An estimate of the heap that a decoded index takes for each encoded byte. */
  private static final int INDEX_EXPANSION = 6;

  private static final long BYTES_PER_ROW = 64;

  /** The maxima are decoded once, because after a failover every writer needs a lookup. */
  private record WriterMaxima(List<BatchRow> rows) {
    WriterMaxima(byte[] block) {
      this(BlockDecoder.readWriterMaxima(block));
    }

    /**
     * Returns the result of {@link SegmentReader#findFloor}, or null if that needs the writer's
     * other rows.
     */
    @Nullable BatchRow findFloor(BatchRow key) {
      int position =
          Collections.binarySearch(rows, key.getWriterUpperBound(), BatchRow::compareKey);
      int index = position >= 0 ? position : -position - 2;
      BatchRow maximum = index < 0 ? BatchRow.MINIMUM : rows.get(index);
      return rows.isEmpty() || maximum.compareKey(key) > 0 ? null : maximum;
    }

    long getMemoryByteCount() {
      return rows.stream()
          .mapToLong(row -> BYTES_PER_ROW + row.writer().length + row.sourceId().length)
          .sum();
    }
  }

  private record CachedBlock(byte[] bytes, WriterMaxima maxima) implements Cacheable {
    CachedBlock(byte[] bytes) {
      this(bytes, new WriterMaxima(bytes));
    }

    BatchRow findFloor(BatchRow key) {
      BatchRow floor = maxima.findFloor(key);
      return floor != null ? floor : BlockDecoder.findFloor(bytes, key);
    }

    @Override
    public long getMemoryByteCount() {
      return bytes.length + maxima.getMemoryByteCount();
    }
  }

  private record CachedIndex(BatchSegmentIndex index, WriterMaxima maxima) implements Cacheable {
    CachedIndex(BatchSegmentIndex index) {
      this(index, new WriterMaxima(index.getWriterMaxima().toByteArray()));
    }

    @Override
    public long getMemoryByteCount() {
      return (long) index.getSerializedSize() * INDEX_EXPANSION + maxima.getMemoryByteCount();
    }
  }

  static long computeChecksum(byte[] bytes) {
    return PartStore.computeChecksum(bytes, 0, bytes.length);
  }

  /** Returns the index of the last element that starts at or below {@code key}, or -1. */
  static <T> int findFloorIndex(
      List<T> elements, Function<T, BatchSortKey> firstKey, BatchRow key) {
    int low = 0;
    int high = elements.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (BatchRow.fromSortKey(firstKey.apply(elements.get(middle))).compareKey(key) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }

  /**
   * Returns the last row of {@code key}'s writer that is not above {@code key}, or a row of another
   * writer if there is none. {@code key} must not be below the segment's first key.
   */
  CompletableFuture<BatchRow> findFloor(BatchRow key) {
    return loadCachedIndex()
        .thenCompose(
            cached -> {
              BatchSegmentIndex index = cached.index();
              BatchRow floor = cached.maxima().findFloor(key);
              if (floor != null) {
                return completedFuture(floor);
              }
              int blockIndex =
                  findFloorIndex(index.getBlocksList(), BatchSegmentIndex.Block::getFirstKey, key);
              return loadRange(
                      index.getBlocks(blockIndex).getRange(), CachedBlock.class, CachedBlock::new)
                  .thenApply(block -> block.findFloor(key));
            });
  }

  /** Starts to cache the segment's index, or its only block. */
  void prefetchRoot() {
    var unused =
        segment.hasIndex()
            ? loadIndex()
            : loadRange(segment.getBlock(), CachedBlock.class, CachedBlock::new);
  }

  CompletableFuture<BatchSegmentIndex> loadIndex() {
    return loadCachedIndex().thenApply(CachedIndex::index);
  }

  private CompletableFuture<CachedIndex> loadCachedIndex() {
    if (segment.hasIndex()) {
      return loadRange(segment.getIndex(), CachedIndex.class, this::parseIndex);
    }
    return completedFuture(
        new CachedIndex(
            BatchSegmentIndex.newBuilder()
                .addBlocks(
                    BatchSegmentIndex.Block.newBuilder()
                        .setFirstKey(segment.getFirstKey())
                        .setRange(segment.getBlock()))
                .build()));
  }

  /** Reads adjacent {@code ranges} with one request, and does not cache them. */
  CompletableFuture<List<byte[]>> readRanges(List<ByteRange> ranges) {
    long offset = ranges.get(0).getOffset();
    ByteRange last = ranges.get(ranges.size() - 1);
    return store
        .readRange(segment.getKey(), offset, (int) (last.getOffset() - offset) + last.getLength())
        .thenApply(
            bytes -> {
              List<byte[]> contents = new ArrayList<>();
              for (ByteRange range : ranges) {
                int start = (int) (range.getOffset() - offset);
                byte[] content = Arrays.copyOfRange(bytes, start, start + range.getLength());
                if (computeChecksum(content) != range.getChecksum()) {
                  throw new DamagedPartException(
                      segment.getKey(), "checksum mismatch at offset " + range.getOffset());
                }
                contents.add(content);
              }
              return contents;
            });
  }

  private <T extends Cacheable> CompletableFuture<T> loadRange(
      ByteRange range, Class<T> type, Function<byte[], T> decoder) {
    return store.deriveValue(
        PartReference.newBuilder()
            .setKey(segment.getKey())
            .setChecksum(range.getChecksum())
            .build(),
        new PartStore.Variant<>("batch-range-" + range.getOffset(), type),
        () -> readRanges(List.of(range)).thenApply(contents -> decoder.apply(contents.get(0))));
  }

  private CachedIndex parseIndex(byte[] bytes) {
    try {
      return new CachedIndex(BatchSegmentIndex.parseFrom(bytes));
    } catch (InvalidProtocolBufferException failure) {
      throw new DamagedPartException(segment.getKey(), "its index is malformed", failure);
    }
  }
}
