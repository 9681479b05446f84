package io.tablelog.core.file;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.Serializable;

/**
 * The location of the bitmap of one file's deleted rows: a blob in a Puffin object.
 *
 * @param path the object's key relative to the table root
 * @param offset where the blob starts in the object
 * @param byteCount the size of the blob
 * @param cardinality the number of deleted rows
 * @param oldestDeletionTimeMs when the first of those rows was deleted, in epoch milliseconds
 */
public record DeletionVector(
    String path, long offset, long byteCount, long cardinality, long oldestDeletionTimeMs)
    implements Serializable {
  /** Ends the path of every Puffin object. */
  public static final String PATH_SUFFIX = ".puffin";

  public DeletionVector {
    checkArgument(
        offset >= 0 && oldestDeletionTimeMs >= 0,
        "offset=%s and oldestDeletionTimeMs=%s must not be negative",
        offset,
        oldestDeletionTimeMs);
    checkArgument(
        byteCount > 0 && cardinality > 0,
        "byteCount=%s and cardinality=%s must be positive",
        byteCount,
        cardinality);
  }

  static DeletionVector readVector(ByteReader reader) {
    return new DeletionVector(
        PathCodec.PUFFIN.readPath(reader),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint());
  }

  static void skipVector(ByteReader reader) {
    PathCodec.skipPath(reader);
    reader.skipVarints(4);
  }

  void writeTo(ByteWriter writer) {
    PathCodec.PUFFIN.writePath(path, writer);
    writer.writeVarint(offset);
    writer.writeVarint(byteCount);
    writer.writeVarint(cardinality);
    writer.writeVarint(oldestDeletionTimeMs);
  }
}
