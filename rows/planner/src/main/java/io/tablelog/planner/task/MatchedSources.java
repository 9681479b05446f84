package io.tablelog.planner.task;

import com.google.common.primitives.Longs;
import java.io.Serializable;
import java.util.Arrays;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * The source index of some of a file's rows that match exactly one source row. When another commit
 * deletes such a row, the statement takes its match back without reading the file. Immutable.
 */
public final class MatchedSources implements Serializable {
  /** Bounds the driver's memory for the results of one round, at 4 bytes for each row. */
  static final int MAX_ROUND_ROW_COUNT = 1 << 23;

  static final MatchedSources NONE = new MatchedSources(PackedBitmap.EMPTY, new int[0]);

  private static final long serialVersionUID = 1;

  private final PackedBitmap positions;

  /** By ascending position. */
  private final int[] sourceIndexes;

  interface MatchConsumer {
    void acceptMatch(int position, int sourceIndex);
  }

  private MatchedSources(PackedBitmap positions, int[] sourceIndexes) {
    this.positions = positions;
    this.sourceIndexes = sourceIndexes;
  }

  RoaringBitmap getPositions() {
    return positions.toBitmap();
  }

  /** Reports the rows among {@code selected} whose source index is known. */
  void findMatches(RoaringBitmap selected, MatchConsumer consumer) {
    if (selected.isEmpty()) {
      return;
    }
    IntIterator iterator = positions.getView().getIntIterator();
    for (int sourceIndex : sourceIndexes) {
      int position = iterator.next();
      if (selected.contains(position)) {
        consumer.acceptMatch(position, sourceIndex);
      }
    }
  }

  Cursor openCursor() {
    return new Cursor();
  }

  MatchedSources sharePositions(PackedBitmap bitmap) {
    return sourceIndexes.length == 0
        ? NONE
        : new MatchedSources(positions.shareWith(bitmap), sourceIndexes);
  }

  /** Looks up ascending positions. Not thread-safe. */
  final class Cursor {
    private final PeekableIntIterator iterator = positions.getView().getIntIterator();
    private int rank;

    /** Returns -1 if the source index of the row at {@code position} is not known. */
    int findSourceIndex(int position) {
      for (; iterator.hasNext() && iterator.peekNext() < position; rank++) {
        iterator.next();
      }
      return iterator.hasNext() && iterator.peekNext() == position ? sourceIndexes[rank] : -1;
    }
  }

  /** Collects the rows of a file, in any order. Not thread-safe. */
  static final class Builder implements MatchConsumer {
    /** Each has a position in its high half, and a source index in its low half. */
    private long[] matches = {};

    private int count;

    @Override
    public void acceptMatch(int position, int sourceIndex) {
      matches = Longs.ensureCapacity(matches, count + 1, count);
      matches[count++] = ((long) position << Integer.SIZE) | sourceIndex;
    }

    MatchedSources build() {
      if (count == 0) {
        return NONE;
      }
      Arrays.sort(matches, 0, count);
      RoaringBitmap positions = new RoaringBitmap();
      int[] sourceIndexes = new int[count];
      for (int index = 0; index < count; index++) {
        positions.add((int) (matches[index] >>> Integer.SIZE));
        sourceIndexes[index] = (int) matches[index];
      }
      return new MatchedSources(new PackedBitmap(positions), sourceIndexes);
    }
  }
}
