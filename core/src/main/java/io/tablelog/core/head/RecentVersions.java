package io.tablelog.core.head;

import io.tablelog.core.state.TableState;
import io.tablelog.core.state.TableVersion;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The versions after the last consecutive log objects, for pages and time travel. Thread-safe. */
public final class RecentVersions {
  /** Each version retains its sorted log tail. Older ones are replayed from a checkpoint. */
  private static final int MAXIMUM_COUNT = 512;

  private static final long MAXIMUM_LOG_BYTE_COUNT = 32 << 20;

  /** A tail holds its file lists as they were logged, and sorted once they have been scanned. */
  private static final int HEAP_BYTES_PER_LOG_BYTE = 2;

  private static final int HEAP_BYTES_PER_VERSION = 1 << 10;

  /**
   * A version, and the last log object after which it was current.
   *
   * @param logOffset the size of all objects applied before it
   * @param tailByteCount the size of its log tail
   */
  public record Item(TableVersion version, long sequence, long logOffset, long tailByteCount) {}

  private final TreeMap<Long, Item> items = new TreeMap<>();
  private long logOffset;
  private volatile long heapByteCount;

  /** Returns the approximate heap that the versions take, the newest one included. */
  public long estimateHeapBytes() {
    return heapByteCount;
  }

  /** Returns the newest item at or before {@code version}. The next log object holds the rest. */
  public synchronized @Nullable Item findFloor(long version) {
    Map.Entry<Long, Item> floor = items.floorEntry(version);
    return floor == null ? null : floor.getValue();
  }

  /** Forgets the versions up to {@code version}, whose checkpoints may be unreadable. */
  public synchronized void removeThrough(long version) {
    items.headMap(version, true).clear();
    updateHeapBytes();
  }

  /** Records {@code state}, which follows the previous one by an object of {@code byteCount}. */
  synchronized void addState(TableState state, int byteCount) {
    logOffset += byteCount;
    items.put(
        state.getVersion(),
        new Item(state.toVersion(), state.getSequence(), logOffset, state.tail().getByteCount()));
    while (items.size() > MAXIMUM_COUNT
        || logOffset - items.firstEntry().getValue().logOffset() > MAXIMUM_LOG_BYTE_COUNT) {
      items.pollFirstEntry();
    }
    updateHeapBytes();
  }

  synchronized void resetToState(TableState state) {
    items.clear();
    addState(state, 0);
  }

  private void updateHeapBytes() {
    if (!items.isEmpty()) {
      Item oldest = items.firstEntry().getValue();
      heapByteCount =
          HEAP_BYTES_PER_LOG_BYTE * (oldest.tailByteCount() + logOffset - oldest.logOffset())
              + (long) HEAP_BYTES_PER_VERSION * items.size();
    }
  }
}
