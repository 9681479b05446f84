package io.tablelog.core.index;

import io.tablelog.core.part.PartStore;
import java.util.concurrent.CompletableFuture;

/** One term of the index's sum: a stored part, or a segment of the log tail. */
sealed interface Source permits StoredPart, TailSegment {
  CompletableFuture<FilePart> loadFiles(PartStore store);

  /** Returns the uncompressed size, or an upper bound of it. */
  long getByteCount();

  /** Returns the share of {@link #getByteCount} that removes files. */
  long getRemovedByteCount();
}
