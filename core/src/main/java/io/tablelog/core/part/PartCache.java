package io.tablelog.core.part;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.core.runtime.Futures;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decoded parts of all tables in a process, under one memory limit. It evicts values that were not
 * used recently, shares concurrent loads of one part, and limits the bytes being downloaded.
 * Thread-safe.
 */
public final class PartCache {
  public static final int DEFAULT_PART_BYTE_COUNT = 2 << 20;

  private static final int MIN_PART_BYTE_COUNT = 128;
  private static final int MAX_PART_BYTE_COUNT = 2 << 20;
  private static final int ENTRY_OVERHEAD_BYTE_COUNT = 256;
  private static final long MIN_LOADING_BYTE_COUNT = 12 << 20;
  private static final long MAX_LOADING_BYTE_COUNT = 176 << 20;

  /** {@code variant} distinguishes the values that are derived from one part. */
  record Key(String scopedLocation, String partKey, long checksum, PartStore.Variant<?> variant) {}

  private final long maxByteCount;
  private final int partByteCount;
  private final Map<Key, CacheEntry<?>> entries = new ConcurrentHashMap<>();
  private final EvictionQueue summaryQueue = new EvictionQueue();
  private final EvictionQueue partQueue = new EvictionQueue();
  private final Map<Key, CompletableFuture<Cacheable>> pendingLoads = new ConcurrentHashMap<>();
  private final LoadLimiter limiter;
  private long scopeCount;

  /** Creates a cache that retains at most {@code maxByteCount} bytes. */
  public PartCache(long maxByteCount) {
    this(maxByteCount, DEFAULT_PART_BYTE_COUNT);
  }

  /**
   * Creates a cache whose users write file parts of about {@code partByteCount} uncompressed bytes.
   * Small parts give a small table the layout of a large one, which is useful in tests.
   */
  public PartCache(long maxByteCount, int partByteCount) {
    checkArgument(
        partByteCount >= MIN_PART_BYTE_COUNT && partByteCount <= MAX_PART_BYTE_COUNT,
        "partByteCount=%s is outside [%s, %s]",
        partByteCount,
        MIN_PART_BYTE_COUNT,
        MAX_PART_BYTE_COUNT);
    this.partByteCount = partByteCount;
    checkArgument(maxByteCount >= 0, "maxByteCount=%s is negative", maxByteCount);
    this.maxByteCount = maxByteCount;
    limiter =
        new LoadLimiter(
            Math.max(MIN_LOADING_BYTE_COUNT, Math.min(maxByteCount / 6, MAX_LOADING_BYTE_COUNT)),
            LoadLimiter.READ_STALL_TIMEOUT);
  }

  /** Returns the memory limit. */
  public long getMaxByteCount() {
    return maxByteCount;
  }

  /** Returns the target size of new file parts, which are the unit of loading and eviction. */
  public int getPartByteCount() {
    return partByteCount;
  }

  /** Returns the memory that summaries keep however many parts pass through the cache. */
  public long getMaxSummaryByteCount() {
    return maxByteCount / 3;
  }

  /** Returns the memory in use. */
  public synchronized long getByteCount() {
    return summaryQueue.getByteCount() + partQueue.getByteCount();
  }

  @Nullable CacheEntry<?> findEntry(Key key) {
    return entries.get(key);
  }

  @Nullable Cacheable findValue(Key key) {
    CacheEntry<?> entry = entries.get(key);
    return entry == null ? null : entry.findValue();
  }

  /** Returns the new entry, which is already evicted if {@code value} exceeds the limit. */
  @CanIgnoreReturnValue
  synchronized <T extends Cacheable> CacheEntry<T> putValue(Key key, T value) {
    evictEntry(key);
    long byteCount = value.getMemoryByteCount() + ENTRY_OVERHEAD_BYTE_COUNT;
    CacheEntry<T> entry = new CacheEntry<>(value, byteCount);
    if (byteCount > maxByteCount) {
      entry.clearValue();
      return entry;
    }
    while (getByteCount() + byteCount > maxByteCount) {
      boolean evictsSummary =
          partQueue.getByteCount() == 0 || summaryQueue.getByteCount() > getMaxSummaryByteCount();
      evictEntry((evictsSummary ? summaryQueue : partQueue).chooseVictim());
    }
    entries.put(key, entry);
    getQueue(key).addEntry(key, entry);
    return entry;
  }

  /** Returns a new prefix that separates one user's keys from those of the others. */
  public synchronized String createScope() {
    return ++scopeCount + ":";
  }

  /** Frees the values of each {@link PartStore} with {@code cacheScope}. */
  public void evictScope(String cacheScope) {
    evictIf((key, entry) -> key.scopedLocation().startsWith(cacheScope));
  }

  void evictIf(BiPredicate<Key, CacheEntry<?>> condition) {
    entries.forEach(
        (key, entry) -> {
          if (condition.test(key, entry)) {
            evictEntry(key);
          }
        });
  }

  /** Returns the cached value, or the result of a load in progress, or that of {@code loader}. */
  CompletableFuture<Cacheable> loadValue(Key key, Supplier<CompletableFuture<Cacheable>> loader) {
    CompletableFuture<Cacheable> result = new CompletableFuture<>();
    CompletableFuture<Cacheable> pending = pendingLoads.putIfAbsent(key, result);
    if (pending != null) {
      return pending;
    }
    Cacheable cached = findValue(key);
    var unused =
        (cached == null ? Futures.callOperation(loader) : CompletableFuture.completedFuture(cached))
            .thenApply(
                value -> {
                  putValue(key, value);
                  return value;
                })
            .whenComplete(
                (value, failure) -> {
                  pendingLoads.remove(key);
                  if (failure == null) {
                    result.complete(value);
                  } else {
                    result.completeExceptionally(failure);
                  }
                });
    return result;
  }

  LoadLimiter getLimiter() {
    return limiter;
  }

  synchronized void evictEntry(Key key) {
    CacheEntry<?> entry = entries.remove(key);
    if (entry != null) {
      getQueue(key).removeEntry(key);
      entry.clearValue();
    }
  }

  private EvictionQueue getQueue(Key key) {
    return key.variant().isSummary() ? summaryQueue : partQueue;
  }
}
