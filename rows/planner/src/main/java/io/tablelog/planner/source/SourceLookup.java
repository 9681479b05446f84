package io.tablelog.planner.source;

import com.google.common.primitives.ImmutableLongArray;
import java.util.List;
import java.util.function.Supplier;

/** Finds source rows by key hash. Thread-safe. */
public interface SourceLookup {
  /** Returns false only if no source row has {@code keyHash}. It does no I/O. */
  boolean mayContain(long keyHash);

  /** Returns an index that has at least the source rows with one of {@code keyHashes}. */
  SourceIndex fetchRows(ImmutableLongArray keyHashes);

  /**
   * Returns how many of the first {@code keyHashes} one call of {@link #fetchRows} may take. That
   * is at least one, unless {@code isPrefetch}.
   */
  default int countFetchableKeys(ImmutableLongArray keyHashes, boolean isPrefetch) {
    return keyHashes.length();
  }

  /** Returns the blocks with the rows of {@code keyHash}, if they are too many to fetch at once. */
  default List<Supplier<RowBlock>> findLargeKeyBlocks(long keyHash) {
    return List.of();
  }
}
