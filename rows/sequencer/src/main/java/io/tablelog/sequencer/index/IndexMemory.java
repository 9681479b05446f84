package io.tablelog.sequencer.index;

/** A limit on the memory of the key indexes that share it. Thread-safe. */
public final class IndexMemory {
  /** A quarter of the heap, for all indexes of the process. */
  public static final IndexMemory SHARED = new IndexMemory(Runtime.getRuntime().maxMemory() / 4);

  private final long byteCount;
  private long freeByteCount;

  /** With a {@code byteCount} of 0, an index caches nothing, and reads files for each search. */
  public IndexMemory(long byteCount) {
    this.byteCount = byteCount;
    this.freeByteCount = byteCount;
  }

  /**
   * Returns whether so little is free that indexes should evict what they have not used recently.
   */
  synchronized boolean isNearlyFull() {
    return freeByteCount < byteCount / 8;
  }

  public synchronized long getFreeByteCount() {
    return freeByteCount;
  }

  synchronized boolean tryReserveBytes(long byteCount) {
    boolean fits = byteCount <= freeByteCount;
    freeByteCount -= fits ? byteCount : 0;
    return fits;
  }

  synchronized void releaseBytes(long byteCount) {
    freeByteCount += byteCount;
  }
}
