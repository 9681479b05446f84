package io.tablelog.storage;

import java.time.Instant;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * An object's content, and its modification time by the store's clock.
 *
 * @param etag an opaque value for {@link ObjectStore#replaceIfMatch} that changes with the content.
 *     Two writes of the same content may have the same ETag.
 */
public record StoredObject(byte[] bytes, Instant lastModified, String etag) {
  /** Creates an object whose ETag is a checksum of {@code bytes}. */
  StoredObject(byte[] bytes, Instant lastModified) {
    this(bytes, lastModified, computeEtag(bytes));
  }

  /** Two CRCs give 64 bits, and cost a read far less processor time than a cryptographic hash. */
  static String computeEtag(byte[] bytes) {
    CRC32 high = new CRC32();
    CRC32C low = new CRC32C();
    high.update(bytes);
    low.update(bytes);
    return Long.toHexString((high.getValue() << Integer.SIZE) | low.getValue());
  }
}
