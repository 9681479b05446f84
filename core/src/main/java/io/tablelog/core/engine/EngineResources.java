package io.tablelog.core.engine;

import io.tablelog.core.log.LogCache;
import io.tablelog.core.log.StoreProbe;
import io.tablelog.core.part.PartCache;
import io.tablelog.core.runtime.LazyValues;
import io.tablelog.core.runtime.Scheduler;
import java.util.function.Supplier;

/** What the engines of one pool share. */
record EngineResources(
    EngineSettings settings,
    Scheduler scheduler,
    String cacheScope,
    PartCache partCache,
    LogCache logCache,
    StoreProbe storeProbe,
    PlanQueue planQueue,
    PlanQueue scanQueue,
    StateMemory stateMemory,
    Supplier<Long> instanceId) {
  static EngineResources createResources(
      EngineSettings settings, Scheduler scheduler, EngineMemory memory) {
    return new EngineResources(
        settings,
        scheduler,
        memory.partCache.createScope(),
        memory.partCache,
        memory.logCache,
        new StoreProbe(),
        PlanQueue.createForReads(scheduler),
        PlanQueue.createForScans(scheduler),
        memory.states,
        LazyValues.memoizeResult(scheduler::nextRandomLong));
  }
}
