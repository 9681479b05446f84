package io.tablelog.core.part;

import org.jspecify.annotations.Nullable;

/**
 * One value in a {@link PartCache}. Holding an entry avoids later hash lookups, and does not keep
 * the value in memory after its eviction. Thread-safe.
 */
public final class CacheEntry<T extends Cacheable> {
  private final long byteCount;
  private volatile @Nullable T value;

  /** Not volatile: a lost update only changes the order of eviction. */
  private boolean wasUsed;

  private boolean isUnreferenced;

  CacheEntry(T value, long byteCount) {
    this.value = value;
    this.byteCount = byteCount;
  }

  /** Returns the value and counts that as a use, or returns null after its eviction. */
  public @Nullable T findValue() {
    if (!wasUsed) {
      wasUsed = true;
    }
    return value;
  }

  /** Returns the memory that the value is charged. */
  public long getByteCount() {
    return byteCount;
  }

  /** Returns whether the value was used since the last call. */
  boolean resetUse() {
    boolean previous = wasUsed;
    wasUsed = false;
    return previous;
  }

  /** Returns whether this was called before, with no use of the value since. */
  boolean markUnreferenced() {
    boolean isIdle = !resetUse() && isUnreferenced;
    isUnreferenced = true;
    return isIdle;
  }

  void clearValue() {
    value = null;
  }
}
