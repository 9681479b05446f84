package io.tablelog.core.file;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What a table knows about a file beyond the file's own content. Format version 1 has none.
 *
 * @param partitionSpecId the specification of the partition values; 0 is the table's first
 * @param firstRowId the id of the row at position 0, from which the others count
 * @param addedVersion the version that assigned {@code firstRowId}
 */
public record FileAttributes(
    int partitionSpecId,
    OptionalLong firstRowId,
    OptionalLong addedVersion,
    Optional<DeletionVector> deletionVector) {
  /** The attributes of every file of format version 1. */
  public static final FileAttributes NONE =
      new FileAttributes(0, OptionalLong.empty(), OptionalLong.empty(), Optional.empty());

  private static final int HAS_SPEC_ID = 2;
  private static final int HAS_FIRST_ROW_ID = 4;
  private static final int HAS_ADDED_VERSION = 8;
  static final int HAS_VECTOR = 16;
  private static final int VARINT_FLAGS = HAS_SPEC_ID | HAS_FIRST_ROW_ID | HAS_ADDED_VERSION;

  /** The bits of a file's flags that announce attributes. */
  static final int ALL_FLAGS = VARINT_FLAGS | HAS_VECTOR;

  public FileAttributes {
    checkArgument(
        partitionSpecId >= 0 && firstRowId.orElse(0) >= 0 && addedVersion.orElse(0) >= 0,
        "partitionSpecId=%s, firstRowId=%s and addedVersion=%s must not be negative",
        partitionSpecId,
        firstRowId,
        addedVersion);
  }

  public FileAttributes withPartitionSpecId(int value) {
    return new FileAttributes(value, firstRowId, addedVersion, deletionVector);
  }

  public FileAttributes withFirstRowId(long value) {
    return new FileAttributes(
        partitionSpecId, OptionalLong.of(value), addedVersion, deletionVector);
  }

  public FileAttributes withAddedVersion(long value) {
    return new FileAttributes(partitionSpecId, firstRowId, OptionalLong.of(value), deletionVector);
  }

  public FileAttributes withDeletionVector(DeletionVector value) {
    return new FileAttributes(partitionSpecId, firstRowId, addedVersion, Optional.of(value));
  }

  public FileAttributes withLineageOf(FileAttributes other) {
    return new FileAttributes(
        partitionSpecId, other.firstRowId, other.addedVersion, deletionVector);
  }

  FileAttributes withoutLineage() {
    return withLineageOf(NONE);
  }

  static boolean hasLineage(int flags) {
    return (flags & (HAS_FIRST_ROW_ID | HAS_ADDED_VERSION)) != 0;
  }

  static boolean hasOnlyLineage(int flags) {
    return (flags & (HAS_SPEC_ID | HAS_VECTOR)) == 0;
  }

  static boolean hasVector(int flags) {
    return (flags & HAS_VECTOR) != 0;
  }

  static FileAttributes readAttributes(int flags, ByteReader reader) {
    if ((flags & ALL_FLAGS) == 0) {
      return NONE;
    }
    return new FileAttributes(
        (flags & HAS_SPEC_ID) == 0 ? 0 : reader.readInt(),
        (flags & HAS_FIRST_ROW_ID) == 0
            ? OptionalLong.empty()
            : OptionalLong.of(reader.readVarint()),
        (flags & HAS_ADDED_VERSION) == 0
            ? OptionalLong.empty()
            : OptionalLong.of(reader.readVarint()),
        (flags & HAS_VECTOR) == 0
            ? Optional.empty()
            : Optional.of(DeletionVector.readVector(reader)));
  }

  /**
   * Returns how many varints precede the vector among the attributes that {@code flags} announces.
   */
  static int countVarints(int flags) {
    return Integer.bitCount(flags & VARINT_FLAGS);
  }

  int getFlags() {
    return (partitionSpecId == 0 ? 0 : HAS_SPEC_ID)
        | (firstRowId.isEmpty() ? 0 : HAS_FIRST_ROW_ID)
        | (addedVersion.isEmpty() ? 0 : HAS_ADDED_VERSION)
        | (deletionVector.isEmpty() ? 0 : HAS_VECTOR);
  }

  void writeTo(ByteWriter writer) {
    if (partitionSpecId != 0) {
      writer.writeVarint(partitionSpecId);
    }
    firstRowId.ifPresent(writer::writeVarint);
    addedVersion.ifPresent(writer::writeVarint);
    deletionVector.ifPresent(vector -> vector.writeTo(writer));
  }

  /**
   * Returns what these attributes, apart from the vector, add to the hash of a file. It is linear
   * in each number, so a commit that assigns row ids and a version updates the digest without
   * visiting its files.
   */
  long computeHash(long contentHash) {
    long hash = computeLineageHash(contentHash);
    if (partitionSpecId != 0) {
      hash += computeFactor(contentHash, HAS_SPEC_ID) * partitionSpecId;
    }
    return hash;
  }

  long computeLineageHash(long contentHash) {
    return computeRowIdFactor(contentHash) * (firstRowId.orElse(-1) + 1)
        + computeVersionFactor(contentHash) * (addedVersion.orElse(-1) + 1);
  }

  static long computeRowIdFactor(long contentHash) {
    return computeFactor(contentHash, HAS_FIRST_ROW_ID);
  }

  static long computeVersionFactor(long contentHash) {
    return computeFactor(contentHash, HAS_ADDED_VERSION);
  }

  /** Returns an odd number, by which distinct values have distinct products. */
  private static long computeFactor(long contentHash, int flag) {
    return Hashing.farmHashFingerprint64().hashLong(contentHash + flag).asLong() | 1;
  }

  static long computeVectorFactor(long contentHash) {
    return computeFactor(contentHash, HAS_VECTOR);
  }
}
