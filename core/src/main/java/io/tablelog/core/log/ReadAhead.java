package io.tablelog.core.log;

import com.google.common.primitives.Longs;

/**
 * The number of log objects that a sequential reader requests ahead. Their sizes are unknown until
 * they arrive, so it starts low, and follows the largest recent object. Not thread-safe.
 */
final class ReadAhead {
  private static final int MIN_OBJECT_COUNT = 2;
  private static final int MAX_OBJECT_COUNT = 128;
  private static final int SIZE_DECAY_DIVISOR = 16;

  private final long maxByteCount;
  private long recentObjectByteCount = 1;
  private int objectCount = MIN_OBJECT_COUNT;

  ReadAhead(long maxByteCount) {
    this.maxByteCount = maxByteCount;
  }

  int getObjectCount() {
    return objectCount;
  }

  void recordObject(LogFile file) {
    recentObjectByteCount =
        Math.max(
            LogCache.estimateHeapBytes(file),
            recentObjectByteCount - recentObjectByteCount / SIZE_DECAY_DIVISOR);
    objectCount =
        (int)
            Longs.constrainToRange(
                maxByteCount / recentObjectByteCount,
                MIN_OBJECT_COUNT,
                Math.min(objectCount + 1, MAX_OBJECT_COUNT));
  }
}
