package io.tablelog.core.engine;

import io.tablelog.core.log.LogCache;
import io.tablelog.core.part.PartCache;
import io.tablelog.core.runtime.Scheduler;

/**
 * The caches and memory limits of one or more {@link EnginePool}s that have one scheduler. The
 * pools share no cached value, because their stores and rights may differ. Thread-safe.
 */
public final class EngineMemory {
  /** Enough for the entries that land during a 40-minute merge at 300 commits/s. */
  private static final long MAXIMUM_LOG_CACHE_BYTE_COUNT = 1L << 30;

  final PartCache partCache;
  final LogCache logCache;
  final StateMemory states;

  /** Limits the caches to {@code cacheByteCount}, and the tables' states to a fifth of the heap. */
  public EngineMemory(Scheduler scheduler, long cacheByteCount) {
    this(
        scheduler,
        cacheByteCount,
        PartCache.DEFAULT_PART_BYTE_COUNT,
        StateMemory.DEFAULT_MAX_BYTE_COUNT);
  }

  EngineMemory(
      Scheduler scheduler, long cacheByteCount, int partByteCount, long maxStateByteCount) {
    long logByteCount = Math.min(cacheByteCount / 8, MAXIMUM_LOG_CACHE_BYTE_COUNT);
    partCache = new PartCache(cacheByteCount - logByteCount, partByteCount);
    logCache = new LogCache(logByteCount);
    states = new StateMemory(maxStateByteCount, scheduler);
  }

  void evictScope(String cacheScope) {
    partCache.evictScope(cacheScope);
    logCache.evictScope(cacheScope);
  }
}
