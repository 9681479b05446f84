package io.tablelog.planner.source;

import com.google.common.primitives.ImmutableLongArray;
import io.tablelog.storage.ObjectStore;
import java.util.HashSet;
import java.util.Set;

/** Reads single pages of the buckets, and at most two blocks of them for one fetch. */
record BucketLookup(Buckets buckets, ObjectStore store, long blockByteCount)
    implements SourceLookup {
  /** A task prefetches for many files at once. */
  private static final int BLOCK_TO_PREFETCH_RATIO = 16;

  @Override
  public boolean mayContain(long keyHash) {
    return buckets.mayContain(keyHash);
  }

  @Override
  public int countFetchableKeys(ImmutableLongArray keyHashes, boolean isPrefetch) {
    long freeByteCount = isPrefetch ? blockByteCount / BLOCK_TO_PREFETCH_RATIO : 2 * blockByteCount;
    Set<SortedRun.PageRange> counted = new HashSet<>();
    for (int index = 0; index < keyHashes.length(); index++) {
      SortedRun.PageRange pages = buckets.findPages(KeyFilter.computeSortKey(keyHashes.get(index)));
      if (counted.add(pages)) {
        freeByteCount -= pages.getByteCount();
        if (freeByteCount < 0 && (isPrefetch || index > 0)) {
          return index;
        }
      }
    }
    return keyHashes.length();
  }

  @Override
  public SourceIndex fetchRows(ImmutableLongArray keyHashes) {
    return new SourceIndex(buckets.readRows(store, keyHashes));
  }
}
