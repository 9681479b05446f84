package io.tablelog.core.engine;

import com.google.common.base.Suppliers;
import io.tablelog.core.log.LogCache;
import io.tablelog.core.log.StoreProbe;
import io.tablelog.core.part.PartCache;
import io.tablelog.core.runtime.Scheduler;
import java.util.function.Supplier;

/** What the engines of one pool share. */
record EngineResources(
    EngineSettings settings,
    Scheduler scheduler,
    PartCache partCache,
    LogCache logCache,
    StoreProbe storeProbe,
    PlanQueue planQueue,
    PlanQueue scanQueue,
    StateMemory stateMemory,
    Supplier<Long> instanceId) {
  /** Enough for the entries that land during a 40-minute merge at 300 commits/s. */
  private static final long MAXIMUM_LOG_CACHE_BYTE_COUNT = 1L << 30;

  static EngineResources createResources(
      EngineSettings settings, Scheduler scheduler, int partByteCount, StateMemory stateMemory) {
    long logByteCount = Math.min(settings.cacheByteCount() / 8, MAXIMUM_LOG_CACHE_BYTE_COUNT);
    return new EngineResources(
        settings,
        scheduler,
        new PartCache(settings.cacheByteCount() - logByteCount, partByteCount),
        new LogCache(logByteCount),
        new StoreProbe(),
        PlanQueue.createForReads(scheduler),
        PlanQueue.createForScans(scheduler),
        stateMemory,
        Suppliers.memoize(scheduler::nextRandomLong));
  }
}
