package io.tablelog.core.catalog;

import com.google.common.hash.Hashing;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tablelog.core.format.CatalogObject;
import io.tablelog.core.service.ServiceException;
import java.nio.ByteBuffer;

/** An object of the catalog's log, or its checkpoint, with the checksum of its stored form. */
record CatalogFile(CatalogObject body, long checksum) {
  private static final int MAGIC = 0x54434154; // "TCAT"
  private static final int FORMAT_VERSION = 1;
  private static final int BODY_OFFSET = 16;

  static byte[] encodeBody(CatalogObject body) {
    byte[] content = body.toByteArray();
    return ByteBuffer.allocate(BODY_OFFSET + content.length)
        .putInt(MAGIC)
        .putInt(FORMAT_VERSION)
        .putLong(computeChecksum(content, 0))
        .put(content)
        .array();
  }

  /** Throws a {@link ServiceException} if the object at {@code location} is damaged or too new. */
  static CatalogFile decodeBytes(String location, byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (bytes.length < BODY_OFFSET || buffer.getInt() != MAGIC) {
      throw createDamageException(location, "lacks the catalog's header");
    }
    int formatVersion = buffer.getInt();
    if (formatVersion != FORMAT_VERSION) {
      throw createDamageException(
          location, "has formatVersion=%d; upgrade Tablelog".formatted(formatVersion));
    }
    long checksum = buffer.getLong();
    if (checksum != computeChecksum(bytes, BODY_OFFSET)) {
      throw createDamageException(location, "does not match its checksum");
    }
    try {
      return new CatalogFile(CatalogObject.parseFrom(buffer), checksum);
    } catch (InvalidProtocolBufferException malformed) {
      throw createDamageException(location, "cannot be decoded: " + malformed.getMessage());
    }
  }

  static ServiceException createDamageException(String location, String problem) {
    return new ServiceException(
        ServiceException.Code.INTERNAL, "The catalog's object %s %s".formatted(location, problem));
  }

  private static long computeChecksum(byte[] bytes, int offset) {
    return Hashing.murmur3_128().hashBytes(bytes, offset, bytes.length - offset).asLong();
  }
}
