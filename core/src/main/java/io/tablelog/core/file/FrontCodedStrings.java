package io.tablelog.core.file;

import com.google.common.primitives.ImmutableIntArray;
import java.util.Arrays;
import java.util.Objects;

/**
 * A sequence of byte strings in memory. Each is stored as the length of the prefix that it shares
 * with its predecessor, and then as its other bytes. Immutable.
 */
final class FrontCodedStrings {
  /** Every such string is stored whole and has an offset, so a seek decodes fewer than these. */
  private static final int RESTART_INTERVAL = 16;

  private static final int OBJECT_OVERHEAD_BYTE_COUNT = 80;

  private final byte[] bytes;
  private final int[] restartOffsets;
  private final int size;

  private FrontCodedStrings(byte[] bytes, int[] restartOffsets, int size) {
    this.bytes = bytes;
    this.restartOffsets = restartOffsets;
    this.size = size;
  }

  int size() {
    return size;
  }

  long getMemoryByteCount() {
    return OBJECT_OVERHEAD_BYTE_COUNT + (long) Integer.BYTES * restartOffsets.length + bytes.length;
  }

  Cursor createCursor() {
    return new Cursor();
  }

  /** Reads strings by index, in constant time if the indexes are consecutive. Not thread-safe. */
  final class Cursor {
    private final ByteReader reader = new ByteReader(bytes, 0, bytes.length);
    private final ByteWriter value = new ByteWriter(64);
    private int nextIndex;

    /**
     * Returns a buffer with the string at {@code index}, which the next call overwrites. The caller
     * may append to it.
     */
    ByteWriter readString(int index) {
      int restartIndex = Objects.checkIndex(index, size) - index % RESTART_INTERVAL;
      if (nextIndex < restartIndex || nextIndex > index) {
        nextIndex = restartIndex;
        reader.position = restartOffsets[index / RESTART_INTERVAL];
      }
      for (; nextIndex <= index; nextIndex++) {
        value.length = reader.readInt();
        int suffixOffset = reader.skipString();
        value.writeBytes(bytes, suffixOffset, reader.position);
      }
      return value;
    }
  }

  /** Not thread-safe. */
  static final class Builder {
    private final ByteWriter writer;
    private final ImmutableIntArray.Builder restartOffsets = ImmutableIntArray.builder();
    private byte[] previous = {};
    private int previousOffset;
    private int previousEnd;
    private int size;

    Builder(int expectedByteCount) {
      writer = new ByteWriter(expectedByteCount);
    }

    /** Appends a range of {@code source}, which must not change before the next call. */
    void addString(byte[] source, int offset, int end) {
      int sharedLength = 0;
      if (size++ % RESTART_INTERVAL == 0) {
        restartOffsets.add(writer.length);
      } else {
        int mismatch = Arrays.mismatch(previous, previousOffset, previousEnd, source, offset, end);
        sharedLength = mismatch < 0 ? end - offset : mismatch;
      }
      writer.writeVarint(sharedLength);
      writer.writeVarint(end - offset - sharedLength);
      writer.writeBytes(source, offset + sharedLength, end);
      previous = source;
      previousOffset = offset;
      previousEnd = end;
    }

    FrontCodedStrings build() {
      return new FrontCodedStrings(writer.toBytes(), restartOffsets.build().toArray(), size);
    }
  }
}
