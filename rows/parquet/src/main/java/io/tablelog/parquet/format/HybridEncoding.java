package io.tablelog.parquet.format;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Parquet's hybrid of run-length encoding and bit packing, for levels and dictionary indexes. It
 * converts whole arrays, where parquet-java makes several calls for each value.
 */
public final class HybridEncoding {
  private static final int GROUP_LENGTH = 8;

  /** Keeps the header of a bit-packed run in one byte. */
  private static final int MAX_GROUP_COUNT = 63;

  private HybridEncoding() {}

  public static int getBitWidth(int maxValue) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(maxValue);
  }

  /** Returns an upper bound of the size of {@code count} encoded values. */
  public static int getMaxByteCount(int count, int bitWidth) {
    return (count / GROUP_LENGTH + 2) * (bitWidth + 1);
  }

  /** Encodes the first {@code count} of {@code values}. */
  public static void encodeValues(int[] values, int count, int bitWidth, ByteBuffer output) {
    for (int start = 0, end; start < count; start = end) {
      end = findRunEnd(values, start, count);
      if (end - start >= GROUP_LENGTH || end == count) {
        encodeRun(values[start], end - start, bitWidth, output);
      } else {
        int limit = Math.min(count, start + MAX_GROUP_COUNT * GROUP_LENGTH);
        end = start + GROUP_LENGTH;
        while (end < limit
            && findRunEnd(values, end, Math.min(count, end + GROUP_LENGTH)) < end + GROUP_LENGTH) {
          end += GROUP_LENGTH;
        }
        packGroups(values, start, end, count, bitWidth, output);
      }
    }
  }

  /** Encodes {@code count} copies of {@code value}. */
  public static void encodeRun(int value, int count, int bitWidth, ByteBuffer output) {
    int header = count << 1;
    for (; (header & ~0x7F) != 0; header >>>= 7) {
      output.put((byte) (header | 0x80));
    }
    output.put((byte) header);
    for (int shift = 0; shift < bitWidth; shift += 8) {
      output.put((byte) (value >>> shift));
    }
  }

  private static int findRunEnd(int[] values, int start, int limit) {
    int end = start + 1;
    while (end < limit && values[end] == values[start]) {
      end++;
    }
    return end;
  }

  private static void packGroups(
      int[] values, int start, int end, int count, int bitWidth, ByteBuffer output) {
    output.put((byte) ((end - start) / GROUP_LENGTH * 2 + 1));
    long bits = 0;
    int bitCount = 0;
    for (int index = start; index < end; index++) {
      bits |= (long) (index < count ? values[index] : 0) << bitCount;
      bitCount += bitWidth;
      if (bitCount >= Integer.SIZE) {
        output.putInt((int) bits);
        bits >>>= Integer.SIZE;
        bitCount -= Integer.SIZE;
      }
    }
    for (; bitCount > 0; bitCount -= 8, bits >>>= 8) {
      output.put((byte) bits);
    }
  }

  /** Decodes {@code count} values from a little-endian buffer. */
  public static void decodeValues(ByteBuffer input, int bitWidth, int[] values, int count) {
    checkArgument(bitWidth >= 0 && bitWidth <= Integer.SIZE, "a page has bitWidth=%s", bitWidth);
    for (int start = 0, end; start < count; start = end) {
      long header = 0;
      for (int shift = 0, next = -1; next < 0; shift += 7) {
        next = input.get();
        header |= (long) (next & 0x7F) << shift;
      }
      boolean isPacked = (header & 1) != 0;
      end = (int) Math.min(count, start + (header >>> 1) * (isPacked ? GROUP_LENGTH : 1));
      if (isPacked) {
        unpackGroups(input, bitWidth, values, start, end);
      } else {
        int value = 0;
        for (int shift = 0; shift < bitWidth; shift += 8) {
          value |= (input.get() & 0xFF) << shift;
        }
        Arrays.fill(values, start, end, value);
      }
    }
  }

  private static void unpackGroups(
      ByteBuffer input, int bitWidth, int[] values, int start, int end) {
    long mask = (1L << bitWidth) - 1;
    int position = input.position();
    long bits = 0;
    int bitCount = 0;
    for (int index = start; index < end; index++) {
      if (bitCount < bitWidth && position + Integer.BYTES <= input.limit()) {
        bits |= Integer.toUnsignedLong(input.getInt(position)) << bitCount;
        position += Integer.BYTES;
        bitCount += Integer.SIZE;
      }
      for (; bitCount < bitWidth; bitCount += 8) {
        bits |= Byte.toUnsignedLong(input.get(position++)) << bitCount;
      }
      values[index] = (int) (bits & mask);
      bits >>>= bitWidth;
      bitCount -= bitWidth;
    }
    input.position(position - bitCount / 8);
  }
}
