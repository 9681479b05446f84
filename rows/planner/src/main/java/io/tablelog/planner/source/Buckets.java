package io.tablelog.planner.source;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import com.google.common.primitives.ImmutableLongArray;
import io.tablelog.planner.engine.Execution;
import io.tablelog.planner.engine.SerializableSupplier;
import io.tablelog.storage.ObjectStore;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * A stored source, split into equal ranges of key hashes. Each has a run and a Bloom filter,
 * without the rows of {@code largeKeys}.
 */
record Buckets(List<Bucket> buckets, LargeKeys largeKeys) implements Serializable {
  private static final int MAX_BUCKET_COUNT = 1 << 16;

  record Bucket(SortKeyRange range, SortedRun run, KeyFilter filter) implements Serializable {}

  static Buckets createBuckets(
      SplitRuns runs, long byteCount, RunStorage storage, Execution execution) {
    long bucketCount =
        Math.min(
            MAX_BUCKET_COUNT,
            LongMath.ceilingPowerOfTwo(byteCount / execution.getBlockByteCount() + 1));
    long width = (1L << 32) / bucketCount;
    SerializableSupplier<SplitRuns> shared = execution.broadcastValue(runs);
    LargeKeys largeKeys = LargeKeys.storeLargeKeys(runs.runs(), shared, storage, execution);
    List<SerializableSupplier<Bucket>> tasks = new ArrayList<>();
    for (long firstKey = Integer.MIN_VALUE; firstKey <= Integer.MAX_VALUE; firstKey += width) {
      SortKeyRange range = new SortKeyRange((int) firstKey, (int) (firstKey + width - 1));
      List<SortKeyRange> gaps = largeKeys.subtractFrom(range);
      tasks.add(
          () -> {
            RowBlock rows = new RowBlock();
            gaps.forEach(gap -> shared.get().readRange(storage.getStore(), gap, rows));
            return new Bucket(range, storage.writeRun(rows), new KeyFilter(rows));
          });
    }
    return new Buckets(List.copyOf(execution.runTasks("Indexing the source", tasks)), largeKeys);
  }

  /** Returns runs that together hold each source row once. */
  List<SortedRun> listRuns() {
    return Stream.concat(buckets.stream().map(Bucket::run), largeKeys.listRuns().stream()).toList();
  }

  SortedRun.PageRange findPages(int sortKey) {
    return findBucket(sortKey).run().findPages(new SortKeyRange(sortKey, sortKey));
  }

  boolean mayContain(long keyHash) {
    return findBucket(KeyFilter.computeSortKey(keyHash)).filter().mayContain(keyHash);
  }

  /** Reads only the pages that can hold {@code keyHashes}. */
  RowBlock readRows(ObjectStore store, ImmutableLongArray keyHashes) {
    int[] sortKeys = keyHashes.stream().mapToInt(KeyFilter::computeSortKey).sorted().toArray();
    List<SortedRun.PageRange> ranges = new ArrayList<>();
    for (int sortKey : sortKeys) {
      SortedRun.PageRange range = findPages(sortKey);
      SortedRun run = range.run();
      SortedRun.PageRange previous = ranges.isEmpty() ? null : Iterables.getLast(ranges);
      if (previous != null
          && previous.run().equals(run)
          && previous.endPage() >= range.startPage()) {
        ranges.set(
            ranges.size() - 1, new SortedRun.PageRange(run, previous.startPage(), range.endPage()));
      } else {
        ranges.add(range);
      }
    }
    return SortedRun.readPages(store, ranges, key -> Arrays.binarySearch(sortKeys, key) >= 0);
  }

  private Bucket findBucket(int sortKey) {
    return buckets.get((int) ((((long) sortKey - Integer.MIN_VALUE) * buckets.size()) >>> 32));
  }
}
