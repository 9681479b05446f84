package io.tablelog.planner.task;

import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;

/**
 * An immutable set of row positions in Roaring's serialized form. The driver keeps these for every
 * changed file, and a sparse {@link RoaringBitmap} would spend most of its memory on objects.
 */
public final class PackedBitmap implements Serializable {
  static final PackedBitmap EMPTY = new PackedBitmap(new RoaringBitmap());

  private static final long serialVersionUID = 1;

  private final byte[] bytes;
  private final boolean empty;

  PackedBitmap(RoaringBitmap bitmap) {
    bitmap.runOptimize();
    bytes = new byte[bitmap.serializedSizeInBytes()];
    empty = bitmap.isEmpty();
    bitmap.serialize(ByteBuffer.wrap(bytes));
  }

  boolean isEmpty() {
    return empty;
  }

  /** Returns a view that decodes only what it is asked for. */
  ImmutableRoaringBitmap getView() {
    return new ImmutableRoaringBitmap(ByteBuffer.wrap(bytes));
  }

  RoaringBitmap toBitmap() {
    return getView().toRoaringBitmap();
  }

  /** Returns {@code other} if it has the same encoding, so that the two share their memory. */
  PackedBitmap shareWith(PackedBitmap other) {
    return Arrays.equals(bytes, other.bytes) ? other : this;
  }
}
