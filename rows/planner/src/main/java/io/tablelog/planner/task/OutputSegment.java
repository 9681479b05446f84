package io.tablelog.planner.task;

import java.io.Serializable;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;

/**
 * Records which rows of an uncommitted file came from which origins. An origin is the position of
 * an updated row in one target file, or the source index of an inserted row.
 */
public final class OutputSegment implements Serializable {
  private static final long serialVersionUID = 1;

  private final String path;
  private final PackedBitmap origins;
  private final int firstPosition;

  /** The rows by ascending origin, or null if they are consecutive from {@link #firstPosition}. */
  private final int @Nullable [] positions;

  private OutputSegment(
      String path, PackedBitmap origins, int firstPosition, int @Nullable [] positions) {
    this.path = path;
    this.origins = origins;
    this.firstPosition = firstPosition;
    this.positions = positions;
  }

  static OutputSegment ofConsecutiveRows(String path, RoaringBitmap origins, int firstPosition) {
    return new OutputSegment(path, new PackedBitmap(origins), firstPosition, null);
  }

  static OutputSegment ofScatteredRows(String path, RoaringBitmap origins, int[] positions) {
    return new OutputSegment(path, new PackedBitmap(origins), 0, positions);
  }

  /** Receives the row that one origin produced. */
  @FunctionalInterface
  public interface OutputConsumer {
    void acceptOutput(int origin, String path, int position);
  }

  /**
   * Reports the rows of {@code segments} that came from {@code origins}. An origin that was
   * evaluated again has several, of which all but the last are retracted already.
   */
  public static void findOutputs(
      List<OutputSegment> segments, RoaringBitmap origins, OutputConsumer consumer) {
    if (origins.isEmpty()) {
      return;
    }
    ImmutableRoaringBitmap selected = origins.toMutableRoaringBitmap();
    for (OutputSegment segment : segments) {
      ImmutableRoaringBitmap all = segment.origins.getView();
      if (ImmutableRoaringBitmap.intersects(all, selected)) {
        IntIterator iterator = all.getIntIterator();
        for (int rank = 0; iterator.hasNext(); rank++) {
          int origin = iterator.next();
          if (origins.contains(origin)) {
            consumer.acceptOutput(origin, segment.path, segment.getPosition(rank));
          }
        }
      }
    }
  }

  OutputSegment shareOrigins(PackedBitmap bitmap) {
    return new OutputSegment(path, origins.shareWith(bitmap), firstPosition, positions);
  }

  private int getPosition(int rank) {
    return positions == null ? firstPosition + rank : positions[rank];
  }
}
