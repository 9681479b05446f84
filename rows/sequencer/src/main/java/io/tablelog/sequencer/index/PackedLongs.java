package io.tablelog.sequencer.index;

import java.util.function.IntToLongFunction;

/**
 * An immutable array that stores each value's distance from the minimum in as few bits as all need.
 */
final class PackedLongs {
  private final long minimum;
  private final int bitCount;
  private final long[] words;

  PackedLongs(int size, IntToLongFunction getValue) {
    long lowest = size == 0 ? 0 : getValue.applyAsLong(0);
    long highest = lowest;
    for (int index = 1; index < size; index++) {
      long value = getValue.applyAsLong(index);
      lowest = Math.min(lowest, value);
      highest = Math.max(highest, value);
    }
    minimum = lowest;
    bitCount = Long.SIZE - Long.numberOfLeadingZeros(highest - lowest);
    words = new long[Math.toIntExact(((long) size * bitCount + Long.SIZE - 1) / Long.SIZE)];
    for (int index = 0; index < size && bitCount > 0; index++) {
      long distance = getValue.applyAsLong(index) - minimum;
      long firstBit = (long) index * bitCount;
      int word = (int) (firstBit / Long.SIZE);
      int shift = (int) (firstBit % Long.SIZE);
      words[word] |= distance << shift;
      if (shift + bitCount > Long.SIZE) {
        words[word + 1] = distance >>> (Long.SIZE - shift);
      }
    }
  }

  long getLong(int index) {
    if (bitCount == 0) {
      return minimum;
    }
    long firstBit = (long) index * bitCount;
    int word = (int) (firstBit / Long.SIZE);
    int shift = (int) (firstBit % Long.SIZE);
    long bits = words[word] >>> shift;
    if (shift + bitCount > Long.SIZE) {
      bits |= words[word + 1] << (Long.SIZE - shift);
    }
    return minimum + (bits & (-1L >>> (Long.SIZE - bitCount)));
  }

  long getByteCount() {
    return (long) words.length * Long.BYTES;
  }
}
