package io.tablelog.sequencer.pipeline;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Row ids that no row has, and that no commit will assign. A commit numbers every position of a new
 * file, but a row that stores an id of its own never uses that number. Only the file's writer takes
 * it, and at most once. An insert with such an id can be updated before it commits. Thread-safe.
 */
public final class ReservedRowIds {
  private static final int MAX_RANGE_COUNT = 1 << 16;

  /** The first id of each range, and its exclusive end. */
  private final Deque<long[]> ranges = new ArrayDeque<>();

  private long idCount;

  /** Adds the ids that a committed file with {@code firstRowId} has at {@code positions}. */
  synchronized void addIds(long firstRowId, RoaringBitmap positions) {
    long start = positions.nextValue(0);
    while (start >= 0 && ranges.size() < MAX_RANGE_COUNT) {
      long end = positions.nextAbsentValue((int) start);
      ranges.add(new long[] {firstRowId + start, firstRowId + end});
      idCount += end - start;
      start = positions.nextValue((int) end);
    }
  }

  /** Removes {@code count} ids for good. Returns null, and removes none, if there are fewer. */
  public synchronized long @Nullable [] takeIds(int count) {
    if (count > idCount) {
      return null;
    }
    long[] ids = new long[count];
    for (int index = 0; index < count; index++) {
      long[] range = ranges.element();
      ids[index] = range[0]++;
      if (range[0] == range[1]) {
        ranges.remove();
      }
    }
    idCount -= count;
    return ids;
  }
}
