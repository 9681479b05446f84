package io.tablelog.core.file;

import java.util.Arrays;

/** A growing byte array. */
final class ByteWriter {
  byte[] bytes;
  int length;

  ByteWriter(int capacity) {
    bytes = new byte[capacity];
  }

  void writeByte(int value) {
    reserveBytes(1);
    bytes[length++] = (byte) value;
  }

  void writeVarint(long value) {
    long remaining = value;
    for (; remaining >= 0x80; remaining >>>= 7) {
      writeByte((int) remaining | 0x80);
    }
    writeByte((int) remaining);
  }

  void writeBytes(byte[] source, int offset, int end) {
    reserveBytes(end - offset);
    System.arraycopy(source, offset, bytes, length, end - offset);
    length += end - offset;
  }

  /** Writes the length of {@code value}, then its bytes. */
  void writeString(byte[] value) {
    writeVarint(value.length);
    writeBytes(value, 0, value.length);
  }

  /** Returns the written bytes. Later writes do not change the returned array. */
  byte[] toBytes() {
    return length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
  }

  private void reserveBytes(int count) {
    if (count > bytes.length - length) {
      growArray(count);
    }
  }

  private void growArray(int count) {
    bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(length, count), 2 * bytes.length));
  }
}
