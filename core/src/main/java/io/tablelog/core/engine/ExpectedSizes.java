package io.tablelog.core.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Optional;

/**
 * The sizes that a set of objects must have, by the 64-bit hashes of their paths. It takes 21 to 43
 * bytes for each object. Not thread-safe.
 */
final class ExpectedSizes {
  private static final int INITIAL_CAPACITY = 1024;

  // An entry is 0 in an empty slot, and otherwise a byte count followed by these flags.
  private static final long OCCUPIED = 1;
  private static final long EXACT = 2;
  private static final long SEEN = 4;
  private static final int FLAG_COUNT = 3;

  /**
   * The size of a data file is exact. That of a Puffin object is at least the end of each vector.
   */
  record Size(long byteCount, boolean isExact) {
    boolean acceptsSize(long actualByteCount) {
      return isExact ? actualByteCount == byteCount : actualByteCount >= byteCount;
    }
  }

  private long[] hashes = new long[INITIAL_CAPACITY];
  private long[] entries = new long[INITIAL_CAPACITY];
  private int objectCount;
  private int seenCount;

  /** Adds an object or raises its size, and returns whether it is new. */
  @CanIgnoreReturnValue
  boolean addObject(String path, Size size) {
    if (objectCount >= entries.length / 4 * 3) {
      doubleCapacity();
    }
    long hash = hashPath(path);
    int index = findSlot(hash);
    boolean isNew = entries[index] == 0;
    long byteCount = Math.max(size.byteCount(), entries[index] >>> FLAG_COUNT);
    hashes[index] = hash;
    entries[index] =
        (byteCount << FLAG_COUNT)
            | (entries[index] & SEEN)
            | (size.isExact() ? EXACT : 0)
            | OCCUPIED;
    objectCount += isNew ? 1 : 0;
    return isNew;
  }

  /** Marks an object as seen. Returns its size, unless it was never added or was seen before. */
  Optional<Size> markSeen(String path) {
    int index = findSlot(hashPath(path));
    long entry = entries[index];
    if (entry == 0 || (entry & SEEN) != 0) {
      return Optional.empty();
    }
    entries[index] |= SEEN;
    seenCount++;
    return Optional.of(new Size(entry >>> FLAG_COUNT, (entry & EXACT) != 0));
  }

  int getObjectCount() {
    return objectCount;
  }

  boolean hasUnseenObjects() {
    return seenCount < objectCount;
  }

  private int findSlot(long hash) {
    int mask = entries.length - 1;
    int index = (int) hash & mask;
    while (entries[index] != 0 && hashes[index] != hash) {
      index = (index + 1) & mask;
    }
    return index;
  }

  private void doubleCapacity() {
    long[] oldHashes = hashes;
    long[] oldEntries = entries;
    hashes = new long[2 * oldHashes.length];
    entries = new long[2 * oldEntries.length];
    for (int oldIndex = 0; oldIndex < oldEntries.length; oldIndex++) {
      if (oldEntries[oldIndex] != 0) {
        int index = findSlot(oldHashes[oldIndex]);
        hashes[index] = oldHashes[oldIndex];
        entries[index] = oldEntries[oldIndex];
      }
    }
  }

  private static long hashPath(String path) {
    return Hashing.farmHashFingerprint64().hashString(path, UTF_8).asLong();
  }
}
