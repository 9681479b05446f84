package io.tablelog.planner.source;

import com.google.common.collect.Lists;
import io.tablelog.client.FileAllocator;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectStore;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A temporary object in the table's store that holds records by ascending sort key, and the index
 * of its pages. Tasks exchange rows through runs. No commit refers to one, so cleanup deletes it.
 */
final class SortedRun implements Serializable {

  private static final long serialVersionUID = 1;
  static final int PAGE_BYTE_COUNT = 8 << 10;
  private static final int MAX_CONCURRENT_READ_COUNT = 64;

  private final String path;
  private final int[] firstKeys;
  private final int[] lastKeys;

  /** Where each page starts, followed by where the last one ends. */
  private final int[] offsets;

  /** The pages from {@code startPage} up to, and without, {@code endPage}. */
  record PageRange(SortedRun run, int startPage, int endPage) {
    int getByteCount() {
      return startPage < endPage ? run.offsets[endPage] - run.offsets[startPage] : 0;
    }

    /** Returns the pages that start between the offsets, which count from this range's start. */
    PageRange selectPages(long startOffset, long endOffset) {
      return new PageRange(run, findPage(startOffset), findPage(endOffset));
    }

    private int findPage(long offset) {
      int page = countLesser(run.offsets, run.offsets[startPage] + offset);
      return Math.max(startPage, Math.min(endPage, page));
    }

    private CompletableFuture<byte[]> fetchBytes(ObjectStore store) {
      int start = run.offsets[startPage];
      return startPage < endPage
          ? store.getRange(run.path, start, run.offsets[endPage] - start)
          : CompletableFuture.completedFuture(new byte[0]);
    }
  }

  private SortedRun(String path, RowBlock sorted) {
    List<Integer> starts = new ArrayList<>(List.of(0));
    int pageOffset = 0;
    for (int ordinal = 1; ordinal <= sorted.getRowCount(); ordinal++) {
      if (ordinal == sorted.getRowCount()
          || sorted.getOffset(ordinal) - pageOffset >= PAGE_BYTE_COUNT) {
        starts.add(ordinal);
        pageOffset = sorted.getOffset(ordinal);
      }
    }
    this.path = path;
    firstKeys = starts.stream().limit(starts.size() - 1L).mapToInt(sorted::getSortKey).toArray();
    lastKeys = starts.stream().skip(1).mapToInt(end -> sorted.getSortKey(end - 1)).toArray();
    offsets = starts.stream().mapToInt(sorted::getOffset).toArray();
  }

  static SortedRun writeRun(ObjectStore store, FileAllocator allocator, RowBlock rows) {
    RowBlock sorted = rows.sortRows(rows::getSortKey);
    String path = allocator.allocatePath().replace(".parquet", ".run");
    Transfers.awaitResult(store.putObject(path, sorted.trimBytes()));
    return new SortedRun(path, sorted);
  }

  /** Returns the records of {@code runs} whose sort keys are in {@code range}. */
  static RowBlock readRange(ObjectStore store, List<SortedRun> runs, SortKeyRange range) {
    return readPages(
        store, runs.stream().map(run -> run.findPages(range)).toList(), range::containsKey);
  }

  static RowBlock readPages(ObjectStore store, List<PageRange> ranges, IntPredicate filter) {
    RowBlock rows = new RowBlock();
    fetchPages(store, ranges, (bytes, index) -> rows.addEncodedRows(bytes, filter));
    return rows;
  }

  /** Passes the bytes and the index of each of {@code ranges} to {@code consumer}, in order. */
  static void fetchPages(
      ObjectStore store, List<PageRange> ranges, ObjIntConsumer<byte[]> consumer) {
    int index = 0;
    for (List<PageRange> batch : Lists.partition(ranges, MAX_CONCURRENT_READ_COUNT)) {
      for (var read : batch.stream().map(range -> range.fetchBytes(store)).toList()) {
        consumer.accept(Transfers.awaitResult(read), index++);
      }
    }
  }

  /** Splits all sort keys into ranges, each with about {@code byteCount} of {@code runs}. */
  static List<SortKeyRange> splitKeys(List<SortedRun> runs, long byteCount) {
    long[] pages =
        runs.stream().flatMapToLong(run -> run.describePages(page -> true)).sorted().toArray();
    List<SortKeyRange> ranges = new ArrayList<>();
    long firstKey = Integer.MIN_VALUE;
    long rangeByteCount = 0;
    for (int index = 0; index < pages.length; index++) {
      int lastKey = (int) (pages[index] >> 32);
      rangeByteCount += (int) pages[index];
      if (lastKey >= firstKey && (rangeByteCount >= byteCount || index == pages.length - 1)) {
        rangeByteCount = 0;
        ranges.add(new SortKeyRange((int) firstKey, lastKey));
        firstKey = lastKey + 1L;
      }
    }
    return ranges;
  }

  /** Returns the size of the pages of {@code runs} that may hold {@code range}. */
  static long countBytes(List<SortedRun> runs, SortKeyRange range) {
    return runs.stream().mapToLong(run -> run.findPages(range).getByteCount()).sum();
  }

  /** Returns the sort keys that each fill more than {@code maxByteCount} of whole pages. */
  static Set<Integer> findLargeKeys(List<SortedRun> runs, long maxByteCount) {
    long[] pages =
        runs.stream()
            .flatMapToLong(
                run -> run.describePages(page -> run.firstKeys[page] == run.lastKeys[page]))
            .sorted()
            .toArray();
    Set<Integer> largeKeys = new TreeSet<>();
    long keyByteCount = 0;
    for (int index = 0; index < pages.length; index++) {
      int key = (int) (pages[index] >> 32);
      boolean continuesKey = index > 0 && key == (int) (pages[index - 1] >> 32);
      keyByteCount = (continuesKey ? keyByteCount : 0) + (int) pages[index];
      if (keyByteCount > maxByteCount) {
        largeKeys.add(key);
      }
    }
    return largeKeys;
  }

  RowBlock readRows(ObjectStore store) {
    return readRange(store, List.of(this), SortKeyRange.ALL);
  }

  String getPath() {
    return path;
  }

  int getByteCount() {
    return offsets[offsets.length - 1];
  }

  PageRange findPages(SortKeyRange range) {
    return new PageRange(
        this,
        countLesser(lastKeys, range.firstKey()),
        countLesser(firstKeys, range.lastKey() + 1L));
  }

  /** Returns each page's last key, in the high half, with its size. */
  private LongStream describePages(IntPredicate filter) {
    return IntStream.range(0, lastKeys.length)
        .filter(filter)
        .mapToLong(page -> ((long) lastKeys[page] << 32) | (offsets[page + 1] - offsets[page]));
  }

  private static int countLesser(int[] sortedKeys, long key) {
    int low = 0;
    int high = sortedKeys.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (sortedKeys[middle] < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
