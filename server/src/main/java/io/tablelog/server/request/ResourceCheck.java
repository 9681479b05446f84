package io.tablelog.server.request;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.Optional;
import java.util.function.Supplier;

/** Detects that this process has run out of heap or of file descriptors. Thread-safe. */
public final class ResourceCheck {
  /**
   * The process's counters at one moment.
   *
   * @param collectionMs the total time of garbage collection
   * @param liveHeapFraction the share of the maximum heap that the last collections left in use
   */
  record ResourceSample(
      long uptimeMs, long collectionMs, double liveHeapFraction, long freeDescriptorCount) {}

  private static final double MAX_LIVE_HEAP_FRACTION = 0.85;
  private static final double MAX_COLLECTION_TIME_FRACTION = 0.5;

  /** Leaves enough to accept the health check that reports the shortage. */
  private static final int MIN_FREE_DESCRIPTOR_COUNT = 16;

  private final Supplier<ResourceSample> sampler;
  private ResourceSample previous;

  public ResourceCheck() {
    this(ResourceCheck::sampleProcess);
  }

  ResourceCheck(Supplier<ResourceSample> sampler) {
    this.sampler = sampler;
    this.previous = sampler.get();
  }

  /** Describes what has been exhausted since the previous call. */
  public synchronized Optional<String> findProblem() {
    ResourceSample sample = sampler.get();
    boolean isThrashing =
        sample.liveHeapFraction() > MAX_LIVE_HEAP_FRACTION
            && sample.collectionMs() - previous.collectionMs()
                > MAX_COLLECTION_TIME_FRACTION * (sample.uptimeMs() - previous.uptimeMs());
    previous = sample;
    if (isThrashing) {
      return Optional.of("the heap is full, and garbage collection takes most of the time");
    }
    return sample.freeDescriptorCount() < MIN_FREE_DESCRIPTOR_COUNT
        ? Optional.of("the process is out of file descriptors")
        : Optional.empty();
  }

  private static ResourceSample sampleProcess() {
    long liveByteCount = 0;
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      MemoryUsage collected = pool.getCollectionUsage();
      if (pool.getType() == MemoryType.HEAP && collected != null) {
        liveByteCount += Math.min(collected.getUsed(), pool.getUsage().getUsed());
      }
    }
    return new ResourceSample(
        ManagementFactory.getRuntimeMXBean().getUptime(),
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum(),
        (double) liveByteCount / Runtime.getRuntime().maxMemory(),
        countFreeDescriptors());
  }

  private static long countFreeDescriptors() {
    try {
      return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
          ? unix.getMaxFileDescriptorCount() - unix.getOpenFileDescriptorCount()
          : Long.MAX_VALUE;
    } catch (InternalError cannotListDescriptors) {
      // Counting them needs one too.
      return 0;
    }
  }
}
