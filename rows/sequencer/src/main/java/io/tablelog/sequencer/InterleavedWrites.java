package io.tablelog.sequencer;

import io.tablelog.core.file.DataFile;
import java.util.List;

/**
 * Detects that other writers add files between a sequencer's groups. Such a file invalidates what
 * the next group has uploaded during the previous commit. Thread-safe.
 */
final class InterleavedWrites {
  /** One compaction or statement must not stop the early uploads, as a stream of appends does. */
  private static final int MIN_CONSECUTIVE_COUNT = 2;

  private long lastGroupVersion = Long.MAX_VALUE;
  private int consecutiveCount;

  /** Records the commit of a group whose keys may be in {@code readFiles}. */
  synchronized void recordGroup(long version, List<DataFile> readFiles) {
    boolean hasReadOtherWrite =
        readFiles.stream()
            .anyMatch(file -> file.getAttributes().addedVersion().orElse(0) > lastGroupVersion);
    consecutiveCount =
        hasReadOtherWrite ? Math.min(consecutiveCount + 1, MIN_CONSECUTIVE_COUNT) : 0;
    lastGroupVersion = version;
  }

  /** Returns whether another writer will probably add a file that the next group must read. */
  synchronized boolean isWriteExpected() {
    return consecutiveCount == MIN_CONSECUTIVE_COUNT;
  }
}
