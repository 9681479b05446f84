package io.tablelog.core.part;

import java.util.LinkedHashMap;
import java.util.Map;

/** Orders cache entries by the second-chance algorithm, in which a hit takes no lock. */
final class EvictionQueue {
  private final Map<PartCache.Key, CacheEntry<?>> entries = new LinkedHashMap<>();
  private long byteCount;

  long getByteCount() {
    return byteCount;
  }

  void addEntry(PartCache.Key key, CacheEntry<?> entry) {
    entries.put(key, entry);
    byteCount += entry.getByteCount();
  }

  void removeEntry(PartCache.Key key) {
    CacheEntry<?> entry = entries.remove(key);
    byteCount -= entry == null ? 0 : entry.getByteCount();
  }

  /** Returns the key to evict next. The queue must not be empty. */
  PartCache.Key chooseVictim() {
    // Concurrent hits could otherwise keep every entry marked as used.
    for (int remainingCount = entries.size(); ; remainingCount--) {
      Map.Entry<PartCache.Key, CacheEntry<?>> oldest = entries.entrySet().iterator().next();
      PartCache.Key key = oldest.getKey();
      CacheEntry<?> entry = oldest.getValue();
      if (remainingCount == 0 || !entry.resetUse()) {
        return key;
      }
      entries.remove(key);
      entries.put(key, entry);
    }
  }
}
