package io.tablelog.sequencer.index;

import io.tablelog.client.Snapshot;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds rows by primary key. An index is only a cache: each result depends on the given snapshot
 * alone. Only {@link #prefetchFiles} may be called concurrently with other methods.
 */
public interface KeyIndex {
  /**
   * Returns every live row and every delete marker of {@code keys}.
   *
   * @param predicate matches every row of {@code keys}; the index scans {@code snapshot} with it,
   *     which a transaction records as a read
   */
  List<StoredRow> findRows(Snapshot snapshot, KeySet keys, Predicate predicate);

  /** Starts to read files that a later snapshot will probably have. Does not block. */
  void prefetchFiles(List<DataFile> files);

  /** Supplies the positions of a vector that was just committed, and takes over the bitmap. */
  void cacheVector(DataFile file, RoaringBitmap deletedPositions);

  /** Discards all cached data. */
  void clearCache();
}
