package io.tablelog.core.state;

import com.google.common.hash.Hashing;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * The digests of a header and of leases. A field's number selects the digest that covers it, so a
 * process computes {@code readerDigest} correctly even if it does not know the higher fields.
 *
 * @param readerDigest covers the fields 1 to 63, which are all that format version 1 has
 * @param writerDigest covers the fields 64 to 127, and is 0 if there are none
 */
public record StateDigest(long readerDigest, long writerDigest) {
  static final StateDigest ZERO = new StateDigest(0, 0);

  private static final int FIRST_WRITER_FIELD_NUMBER = 64;
  private static final int FIRST_UNDIGESTED_FIELD_NUMBER = 128;

  /** Returns the digests of one header or lease. */
  static StateDigest hashMessage(MessageLite message) {
    byte[] bytes = message.toByteArray();
    int readerEnd = findField(bytes, 0, FIRST_WRITER_FIELD_NUMBER);
    int writerEnd = findField(bytes, readerEnd, FIRST_UNDIGESTED_FIELD_NUMBER);
    return new StateDigest(
        hashPrefix(bytes, readerEnd), writerEnd == readerEnd ? 0 : hashPrefix(bytes, writerEnd));
  }

  StateDigest addDigest(StateDigest other) {
    return new StateDigest(readerDigest + other.readerDigest, writerDigest + other.writerDigest);
  }

  StateDigest subtractDigest(StateDigest other) {
    return new StateDigest(readerDigest - other.readerDigest, writerDigest - other.writerDigest);
  }

  /** Returns the offset of the first field from {@code minFieldNumber} on, or else the length. */
  private static int findField(byte[] bytes, int startOffset, int minFieldNumber) {
    CodedInputStream input =
        CodedInputStream.newInstance(bytes, startOffset, bytes.length - startOffset);
    int offset = startOffset;
    try {
      for (int tag = input.readTag();
          tag != 0 && WireFormat.getTagFieldNumber(tag) < minFieldNumber;
          tag = input.readTag()) {
        input.skipField(tag);
        offset = startOffset + input.getTotalBytesRead();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return offset;
  }

  private static long hashPrefix(byte[] bytes, int length) {
    return Hashing.murmur3_128().hashBytes(bytes, 0, length).asLong();
  }
}
