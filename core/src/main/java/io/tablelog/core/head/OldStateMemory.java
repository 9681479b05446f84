package io.tablelog.core.head;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.RemovalCause;
import com.google.common.cache.RemovalNotification;
import com.google.common.primitives.Ints;
import java.lang.ref.WeakReference;
import java.util.Map;

/**
 * Bounds the heap that all tables of a pool use for older states, by removing the least recently
 * used ones from the tables' caches. It keeps no table reachable. Thread-safe.
 */
public final class OldStateMemory {
  private record Usage(WeakReference<Map<?, ?>> cache, Object key, int byteCount) {}

  /** By the identity of the cached value. */
  private final Cache<Object, Usage> usages;

  public OldStateMemory(long maxByteCount) {
    usages =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .weakKeys()
            .maximumWeight(maxByteCount)
            .weigher((Object value, Usage usage) -> usage.byteCount())
            .removalListener(OldStateMemory::evictValue)
            .build();
  }

  /** Records a use of {@code value}, which {@code cache} holds, and its current heap size. */
  <K, V> void recordUse(Cache<K, V> cache, K key, V value, long byteCount) {
    usages.put(
        value, new Usage(new WeakReference<>(cache.asMap()), key, Ints.saturatedCast(byteCount)));
  }

  private static void evictValue(RemovalNotification<Object, Usage> removal) {
    Usage usage = requireNonNull(removal.getValue());
    Map<?, ?> cache = usage.cache().get();
    if (removal.getCause() == RemovalCause.SIZE && cache != null) {
      cache.remove(usage.key());
    }
  }
}
