package io.tablelog.core.file;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.math.LongMath;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;

/**
 * The location of the bitmap of one file's deleted rows: a blob in a Puffin object. In a table with
 * the feature {@code vector-parts}, the bitmap is the union of the blobs of {@link #listParts}.
 *
 * @param path the key of the newest part's object, relative to the table root
 * @param offset where that part's blob starts in the object
 * @param byteCount the size of that blob
 * @param cardinality the number of deleted rows in all parts
 * @param oldestDeletionTimeMs when the first of those rows was deleted, in epoch milliseconds
 * @param earlierParts the parts that were kept from the file's previous vector, oldest first
 */
public record DeletionVector(
    String path,
    long offset,
    long byteCount,
    long cardinality,
    long oldestDeletionTimeMs,
    List<Part> earlierParts)
    implements Serializable {
  /** Ends the path of every Puffin object. */
  public static final String PATH_SUFFIX = ".puffin";

  /** The limit on the size of {@link #listParts}. */
  public static final int MAX_PART_COUNT = 4;

  /** Precedes the earlier parts in the encoding, where a single part has its positive size. */
  static final int HAS_EARLIER_PARTS = 0;

  /** A blob with {@code cardinality} positions, none of which is in another part of its vector. */
  public record Part(String path, long offset, long byteCount, long cardinality)
      implements Serializable {
    public Part {
      checkArgument(
          offset >= 0 && byteCount > 0 && cardinality > 0,
          "A part's offset=%s must not be negative, and its byteCount=%s and cardinality=%s must be positive",
          offset,
          byteCount,
          cardinality);
    }
  }

  /** Creates a vector of one part. */
  public DeletionVector(
      String path, long offset, long byteCount, long cardinality, long oldestDeletionTimeMs) {
    this(path, offset, byteCount, cardinality, oldestDeletionTimeMs, List.of());
  }

  public DeletionVector {
    earlierParts = List.copyOf(earlierParts);
    checkArgument(
        earlierParts.size() < MAX_PART_COUNT
            && (earlierParts.isEmpty() || sumCardinalities(earlierParts) < cardinality),
        "earlierParts=%s must be fewer than %s, and have fewer positions than cardinality=%s",
        earlierParts,
        MAX_PART_COUNT,
        cardinality);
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

  /** Returns all parts, oldest first. */
  public List<Part> listParts() {
    return ImmutableList.<Part>builderWithExpectedSize(earlierParts.size() + 1)
        .addAll(earlierParts)
        .add(new Part(path, offset, byteCount, cardinality - sumCardinalities(earlierParts)))
        .build();
  }

  private static long sumCardinalities(List<Part> parts) {
    long sum = 0;
    for (Part part : parts) {
      sum = LongMath.saturatedAdd(sum, part.cardinality());
    }
    return sum;
  }

  static DeletionVector readVector(ByteReader reader) {
    String path = PathCodec.PUFFIN.readPath(reader);
    long offset = reader.readVarint();
    long byteCount = reader.readVarint();
    List<Part> earlierParts = List.of();
    if (byteCount == HAS_EARLIER_PARTS) {
      earlierParts = readParts(reader);
      byteCount = reader.readVarint();
    }
    return new DeletionVector(
        path, offset, byteCount, reader.readVarint(), reader.readVarint(), earlierParts);
  }

  private static List<Part> readParts(ByteReader reader) {
    int partCount = reader.readInt();
    checkArgument(
        partCount > 0 && partCount < MAX_PART_COUNT,
        "A deletion vector cannot have %s earlier parts",
        partCount);
    List<Part> parts = new ArrayList<>();
    while (parts.size() < partCount) {
      parts.add(
          new Part(
              PathCodec.PUFFIN.readPath(reader),
              reader.readVarint(),
              reader.readVarint(),
              reader.readVarint()));
    }
    return parts;
  }

  static void skipVector(ByteReader reader) {
    readCardinality(reader);
    reader.skipVarints(1);
  }

  /** Reads a vector through its cardinality, without decoding its parts. */
  @CanIgnoreReturnValue
  static long readCardinality(ByteReader reader) {
    PathCodec.skipPath(reader);
    reader.skipVarints(1);
    if (reader.readVarint() == HAS_EARLIER_PARTS) {
      for (int partCount = reader.readInt(); partCount > 0; partCount--) {
        PathCodec.skipPath(reader);
        reader.skipVarints(3);
      }
      reader.skipVarints(1);
    }
    return reader.readVarint();
  }

  void writeTo(ByteWriter writer) {
    PathCodec.PUFFIN.writePath(path, writer);
    writer.writeVarint(offset);
    if (!earlierParts.isEmpty()) {
      writer.writeVarint(HAS_EARLIER_PARTS);
      writer.writeVarint(earlierParts.size());
      for (Part part : earlierParts) {
        PathCodec.PUFFIN.writePath(part.path(), writer);
        writer.writeVarint(part.offset());
        writer.writeVarint(part.byteCount());
        writer.writeVarint(part.cardinality());
      }
    }
    writer.writeVarint(byteCount);
    writer.writeVarint(cardinality);
    writer.writeVarint(oldestDeletionTimeMs);
  }
}
