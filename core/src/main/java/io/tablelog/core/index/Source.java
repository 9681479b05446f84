package io.tablelog.core.index;

import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.part.LoadPriority;
import io.tablelog.core.part.PartStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One term of the index's sum: a stored part, or a segment of the log tail. */
sealed interface Source permits StoredPart, TailSegment {
  static long sumByteCounts(List<? extends Source> sources) {
    long byteCount = 0;
    for (Source source : sources) {
      byteCount += source.getByteCount();
    }
    return byteCount;
  }

  /**
   * Returns the files. In {@link PartLayout#ROWS}, they keep the statistics that are not selected.
   */
  CompletableFuture<FilePart> loadFiles(
      StatisticsSelection statistics, PartStore store, LoadPriority priority);

  PartLayout getLayout();

  /** Returns the uncompressed size, or an upper bound of it. */
  long getByteCount();

  /** Returns the share of {@link #getByteCount} that removes files. */
  long getRemovedByteCount();
}
