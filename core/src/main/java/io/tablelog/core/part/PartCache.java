package io.tablelog.core.part;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import io.tablelog.core.runtime.Futures;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decoded parts of all tables in a process, with least-recently-used eviction under one memory
 * limit. It also shares concurrent loads of one part and limits the bytes being downloaded.
 * Thread-safe.
 */
public final class PartCache {
  public static final int DEFAULT_PART_BYTE_COUNT = 2 << 20;

  private static final int MIN_PART_BYTE_COUNT = 128;
  private static final int MAX_PART_BYTE_COUNT = 2 << 20;
  private static final int ENTRY_OVERHEAD_BYTE_COUNT = 256;
  private static final long MIN_LOADING_BYTE_COUNT = 8 << 20;
  private static final long MAX_LOADING_BYTE_COUNT = 128 << 20;

  /** {@code variant} distinguishes the values that are derived from one part. */
  record Key(String tableLocation, String partKey, long checksum, String variant) {}

  private final long maxByteCount;
  private final int partByteCount;
  private final Cache<Key, Cacheable> values;
  private final Map<Key, CompletableFuture<Cacheable>> pendingLoads = new ConcurrentHashMap<>();
  private final LoadLimiter limiter;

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
    // One segment, because Guava divides the limit among segments. Reads take no lock.
    values =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(maxByteCount)
            .<Key, Cacheable>weigher((key, value) -> computeWeight(value))
            .build();
    limiter =
        new LoadLimiter(
            Math.max(MIN_LOADING_BYTE_COUNT, Math.min(maxByteCount / 8, MAX_LOADING_BYTE_COUNT)));
  }

  /** Returns the memory limit. */
  public long getMaxByteCount() {
    return maxByteCount;
  }

  /** Returns the target size of new file parts, which are the unit of loading and eviction. */
  public int getPartByteCount() {
    return partByteCount;
  }

  /** Returns the memory in use, in time proportional to the number of entries. */
  public long getByteCount() {
    return values.asMap().values().stream().mapToLong(PartCache::computeWeight).sum();
  }

  @Nullable Cacheable findValue(Key key) {
    return values.getIfPresent(key);
  }

  void putValue(Key key, Cacheable value) {
    values.put(key, value);
  }

  void evictIf(Predicate<Key> condition) {
    values.asMap().keySet().removeIf(condition);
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

  <T> CompletableFuture<T> limitDownload(
      long byteCount, Executor executor, Supplier<CompletableFuture<T>> download) {
    return limiter.runLoad(byteCount, executor, download);
  }

  private static int computeWeight(Cacheable value) {
    return Ints.saturatedCast(value.getMemoryByteCount() + ENTRY_OVERHEAD_BYTE_COUNT);
  }
}
