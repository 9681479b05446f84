package io.tablelog.parquet.deletion;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32;
import org.roaringbitmap.RoaringBitmap;

/**
 * The blob {@code deletion-vector-v1}: a length, a magic number, a 64-bit Roaring bitmap in the
 * portable format, and a checksum. Positions are below 2^31, so there is one 32-bit bitmap.
 */
public final class DeletionVectorCodec {
  private static final int MAGIC = 0xD1D33964;

  /** The length, the magic number, the number of 32-bit bitmaps, and the key of the first. */
  private static final int HEADER_BYTE_COUNT = 20;

  private DeletionVectorCodec() {}

  /** Encodes {@code positions}, without modifying them. */
  public static byte[] encodeBlob(RoaringBitmap positions) {
    RoaringBitmap compact = positions.clone();
    compact.runOptimize();
    ByteBuffer blob =
        ByteBuffer.allocate(HEADER_BYTE_COUNT + compact.serializedSizeInBytes() + Integer.BYTES);
    int checkedLength = blob.limit() - 2 * Integer.BYTES;
    blob.putInt(checkedLength).putInt(MAGIC);
    compact.serialize(blob.slice().order(ByteOrder.LITTLE_ENDIAN).putLong(1).putInt(0));
    return blob.putInt(Integer.BYTES + checkedLength, computeChecksum(blob)).array();
  }

  /**
   * Decodes the remaining bytes of {@code bytes}.
   *
   * @throws IllegalArgumentException if they are not an intact blob
   */
  public static RoaringBitmap decodeBlob(ByteBuffer bytes) {
    ByteBuffer blob = bytes.slice();
    checkArgument(
        blob.limit() > HEADER_BYTE_COUNT
            && blob.getInt() == blob.limit() - 2 * Integer.BYTES
            && blob.getInt() == MAGIC,
        "the blob has a wrong length or magic number");
    checkArgument(
        blob.getInt(blob.limit() - Integer.BYTES) == computeChecksum(blob),
        "the blob differs from its checksum");
    blob.order(ByteOrder.LITTLE_ENDIAN);
    checkArgument(blob.getLong() == 1 && blob.getInt() == 0, "the blob has a position above 2^32");
    RoaringBitmap positions = new RoaringBitmap();
    try {
      positions.deserialize(blob);
    } catch (IOException e) {
      throw new IllegalArgumentException("the blob has an invalid bitmap: " + e.getMessage(), e);
    }
    return positions;
  }

  private static int computeChecksum(ByteBuffer blob) {
    CRC32 checksum = new CRC32();
    checksum.update(blob.slice(Integer.BYTES, blob.limit() - 2 * Integer.BYTES));
    return (int) checksum.getValue();
  }
}
