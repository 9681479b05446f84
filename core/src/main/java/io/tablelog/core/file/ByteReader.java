package io.tablelog.core.file;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.ByteBuffer;

/** A position in an encoding. Reading past {@code end} throws {@link IllegalArgumentException}. */
final class ByteReader {
  final byte[] bytes;
  final int end;
  int position;

  ByteReader(byte[] bytes, int position, int end) {
    this.bytes = bytes;
    this.position = position;
    this.end = end;
  }

  boolean hasRemaining() {
    return position < end;
  }

  int readByte() {
    checkArgument(position < end, "File encoding is truncated");
    return bytes[position++] & 0xFF;
  }

  /** Reads a non-negative LEB128 integer, and refuses any but its shortest encoding. */
  long readVarint() {
    int first = readByte();
    return first < 0x80 ? first : readLongVarint(first);
  }

  /**
   * Apart from {@link #readVarint}, so that the compiler inlines that for the usual single byte.
   */
  private long readLongVarint(int first) {
    long value = first & 0x7F;
    for (int shift = 7; shift < Long.SIZE - 1; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        checkArgument(next != 0, "File encoding has a padded varint");
        return value;
      }
    }
    throw new IllegalArgumentException("File encoding has a varint above 63 bits");
  }

  void skipVarints(int count) {
    for (int index = 0; index < count; index++) {
      readVarint();
    }
  }

  /** Reads 8 big-endian bytes. */
  long readFixedLong() {
    checkArgument(Long.BYTES <= end - position, "File encoding is truncated");
    position += Long.BYTES;
    return ByteBuffer.wrap(bytes).getLong(position - Long.BYTES);
  }

  int readInt() {
    long value = readVarint();
    checkArgument(value <= Integer.MAX_VALUE, "File encoding has value=%s above 31 bits", value);
    return (int) value;
  }

  /** Skips a length-prefixed string and returns its offset. It ends at the new position. */
  int skipString() {
    long length = readVarint();
    checkArgument(length <= end - position, "File encoding is truncated");
    int offset = position;
    position += (int) length;
    return offset;
  }
}
