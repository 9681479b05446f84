package io.tablelog.core.index;

import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.List;

/** The file encodings in {@code [start, end)}, in unsigned lexicographic order. */
record KeyRange(byte[] start, byte[] end) {
  // Above whatever follows a partition value or a path: no varint there has this many 0xFF bytes.
  private static final byte[] MAX_SUFFIX = {-1, -1, -1, -1, -1, -1};

  static final KeyRange ALL = new KeyRange(new byte[0], MAX_SUFFIX);

  /** Returns the range from {@code first} through all keys that start with {@code last}. */
  static KeyRange coverPrefixes(byte[] first, byte[] last) {
    return new KeyRange(first, Bytes.concat(last, MAX_SUFFIX));
  }

  static boolean isBefore(byte[] left, byte[] right) {
    return Arrays.compareUnsigned(left, right) < 0;
  }

  boolean isEmpty() {
    return !isBefore(start, end);
  }

  boolean overlapsRange(KeyRange other) {
    return isBefore(start, other.end) && isBefore(other.start, end);
  }

  boolean containsRange(KeyRange other) {
    return !isBefore(other.start, start) && !isBefore(end, other.end);
  }

  /** Returns the keys below this range and those above it. */
  List<KeyRange> getComplement() {
    return List.of(new KeyRange(ALL.start, start), new KeyRange(end, ALL.end));
  }

  KeyRange intersectRange(KeyRange other) {
    return new KeyRange(
        isBefore(start, other.start) ? other.start : start,
        isBefore(end, other.end) ? end : other.end);
  }
}
