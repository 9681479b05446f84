package io.tablelog.core.file;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.CodedOutputStream;
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.Value;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The immutable description of one Parquet file: a view of its canonical encoding. The encoding
 * starts with the file's <em>identity</em>, which is everything but its statistics. Files are
 * ordered by identity, and so by partition first. Unlike that order, {@link #equals} ignores the
 * <em>lineage</em> (first row id and added version) that a commit assigns, so a scanned file equals
 * the one that its writer described.
 *
 * <p>A file taken from a {@link FileList} keeps that list's memory reachable.
 */
public final class DataFile implements Comparable<DataFile>, Serializable {
  /** The maximum size of one file's encoding, statistics included. */
  public static final int MAX_ENCODED_BYTE_COUNT = 1 << 20;

  private static final long serialVersionUID = 1L;
  static final int HAS_FIELD_IDS = 1;

  /** Follows the identity if statistics are omitted. No column's statistics start like this. */
  static final byte[] OMISSION_MARKER = {0, 0x40};

  static final int OMISSION_BYTE_COUNT = OMISSION_MARKER.length + Long.BYTES;

  final byte[] bytes;
  final int offset;
  final int end;

  // These offsets are 0 before their first use. Any thread computes the same values.
  private transient int flagsOffset;
  private transient int identityEnd;

  DataFile(byte[] bytes, int offset, int end) {
    this.bytes = bytes;
    this.offset = offset;
    this.end = end;
  }

  /** Returns a builder for a file with field ids, no partition values and no statistics. */
  public static Builder builder() {
    return new Builder();
  }

  /**
   * Decodes the result of {@link #toBytes}.
   *
   * @throws IllegalArgumentException if {@code bytes} is not a canonical encoding
   */
  public static DataFile fromBytes(byte[] bytes) {
    DataFile file = new DataFile(bytes.clone(), 0, bytes.length);
    FileValidator.checkEncoding(file);
    return file;
  }

  /** Returns a copy of the encoding. */
  public byte[] toBytes() {
    return Arrays.copyOfRange(bytes, offset, end);
  }

  /** Returns the size of the encoding in a {@link FileList}, with its length prefix. */
  public int getListedByteCount() {
    return CodedOutputStream.computeUInt32SizeNoTag(end - offset) + end - offset;
  }

  /** Returns a builder with this file's values. */
  public Builder toBuilder() {
    Builder builder =
        builder()
            .setPath(getPhysicalPath())
            .setPartition(getPartition())
            .setByteCount(getByteCount())
            .setRowCount(getPhysicalRowCount())
            .setHasFieldIds(hasFieldIds())
            .setAttributes(getAttributes());
    getStatistics().forEach(builder::addStatistics);
    return builder;
  }

  /** Returns the partition values. */
  public Partition getPartition() {
    return Partition.readPartition(new ByteReader(bytes, offset, end));
  }

  /** Returns whether {@link #getPartition} equals {@code partition}, without decoding it. */
  public boolean isInPartition(Partition partition) {
    return partition.isPrefixOf(bytes, offset, end);
  }

  /** Returns whether {@link #getPartition} has the fields of {@code spec}, without decoding it. */
  public boolean hasPartitionSpec(PartitionSpec spec) {
    return Partition.hasSpec(new ByteReader(bytes, offset, end), spec);
  }

  /**
   * Returns the key relative to the table root, or the absolute location of an imported file.
   *
   * @throws IllegalStateException if the file has a deletion vector, because a caller that is
   *     unaware of vectors would read deleted rows; see {@link #getPhysicalPath}
   */
  public String getPath() {
    String path = getPhysicalPath();
    checkState(
        findDeletionVector().isEmpty(),
        "File %s has a deletion vector, so reading all of it would return deleted rows. Call getPhysicalPath() and skip the positions in findDeletionVector(), or read the table with DataEngine",
        path);
    return path;
  }

  /** Like {@link #getPath}, for a caller that applies the deletion vector or reads no rows. */
  public String getPhysicalPath() {
    return PathCodec.PARQUET.readPath(seekPath());
  }

  /** Returns the paths of all objects that a reader of this file needs. */
  public List<String> listObjectPaths() {
    List<String> paths = new ArrayList<>(2);
    paths.add(getPhysicalPath());
    listVectorParts().forEach(part -> paths.add(part.path()));
    return paths;
  }

  /** Returns the parts of the deletion vector, oldest first, or none if the file has no vector. */
  public List<DeletionVector.Part> listVectorParts() {
    return findDeletionVector().map(DeletionVector::listParts).orElse(List.of());
  }

  /** Returns the upload that holds this file, or null unless its path is a data key. */
  public @Nullable Upload findUpload() {
    Upload upload = PathCodec.findUpload(seekPath());
    return upload != null ? upload : Upload.parseDataKey(getPhysicalPath()).orElse(null);
  }

  /** Returns whether the Parquet schema has field ids. Otherwise columns match by name. */
  public boolean hasFieldIds() {
    return (getFlags() & HAS_FIELD_IDS) != 0;
  }

  /** Returns the size of the Parquet file. */
  public long getByteCount() {
    return new ByteReader(bytes, getFlagsOffset() + 1, end).readVarint();
  }

  /** Returns the number of rows in the Parquet file, deleted ones included. */
  public long getPhysicalRowCount() {
    return new ByteReader(bytes, skipCounts(1), end).readVarint();
  }

  /** Returns the number of rows that the deletion vector does not delete. */
  public long getLiveRowCount() {
    return getPhysicalRowCount() - getDeletedRowCount();
  }

  /** Returns {@link #getLiveRowCount}. */
  public long getRowCount() {
    return getLiveRowCount();
  }

  public long getDeletedRowCount() {
    return hasDeletionVector()
        ? DeletionVector.readCardinality(new ByteReader(bytes, getVectorOffset(), end))
        : 0;
  }

  public Optional<DeletionVector> findDeletionVector() {
    return FileAttributes.hasVector(getFlags())
        ? getAttributes().deletionVector()
        : Optional.empty();
  }

  boolean hasDeletionVector() {
    return FileAttributes.hasVector(getFlags());
  }

  /** Returns this file with {@code vector} in place of any that it has. */
  public DataFile withDeletionVector(DeletionVector vector) {
    DataFile file = withAttributes(readAttributesBeforeVector().withDeletionVector(vector));
    FileValidator.checkCardinality(file);
    return file;
  }

  /** Returns whether a commit has given this file its first row id and its added version. */
  public boolean hasLineage() {
    return FileAttributes.hasLineage(getFlags());
  }

  /** Returns an equal file with no first row id and no added version. */
  public DataFile withoutLineage() {
    return hasLineage() ? withAttributes(getAttributes().withoutLineage()) : this;
  }

  public FileAttributes getAttributes() {
    return FileAttributes.readAttributes(getFlags(), new ByteReader(bytes, skipCounts(2), end));
  }

  /** Returns this file with other {@code attributes}, and so with another identity. */
  public DataFile withAttributes(FileAttributes attributes) {
    ByteWriter writer = new ByteWriter(end - offset);
    writeWithAttributes(attributes, writer);
    return new DataFile(writer.toBytes(), 0, writer.length);
  }

  /**
   * Returns an equal file, with the same hash, that has only the statistics of the fields that
   * {@code keepsField} accepts. A table of format version 2 lets it be removed, and no table lets
   * it be added.
   */
  public DataFile retainStatistics(IntPredicate keepsField) {
    ByteWriter writer = beginOmission();
    boolean omitsAny = false;
    for (StatisticsCursor cursor = seekStatistics(); cursor.readNext(); ) {
      if (keepsField.test(cursor.fieldId)) {
        writer.writeVarint(cursor.fieldId);
        cursor.copyValues(writer);
      } else {
        omitsAny = true;
      }
    }
    return omitsAny ? new DataFile(writer.toBytes(), 0, writer.length) : this;
  }

  /**
   * Returns this file with the statistics of {@code other}, for which {@link #hasContentOf} holds.
   */
  public DataFile withStatisticsOf(DataFile other) {
    ByteWriter writer =
        new ByteWriter(getIdentityEnd() - offset + other.end - other.getIdentityEnd());
    writer.writeBytes(bytes, offset, getIdentityEnd());
    writer.writeBytes(other.bytes, other.getIdentityEnd(), other.end);
    return new DataFile(writer.toBytes(), 0, writer.length);
  }

  /** Returns whether {@code other} differs at most in its attributes and in omitted statistics. */
  public boolean hasContentOf(DataFile other) {
    return Arrays.equals(bytes, offset, end, other.bytes, other.offset, other.end)
        || computeContentHash() == other.computeContentHash();
  }

  /** Returns whether {@link #retainStatistics} has omitted any of the original statistics. */
  public boolean omitsStatistics() {
    return hasOmissionMarker(getIdentityEnd());
  }

  /**
   * Returns whether this description has a deletion vector and omits all statistics. An entry adds
   * deleted positions to a file in this form, and the file keeps the statistics that it had.
   */
  public boolean inheritsStatistics() {
    return hasDeletionVector()
        && end == getIdentityEnd() + OMISSION_BYTE_COUNT
        && omitsStatistics();
  }

  /** Returns whether {@code other} has the same identity and hash, and all of these statistics. */
  public boolean isCopyOf(DataFile other) {
    return compareTo(other) == 0
        && hasContentOf(other)
        && (!omitsStatistics() || hasOnlyStatisticsOf(other));
  }

  /** Returns the statistics of all columns that have any, by ascending field id. */
  public List<ColumnStatistics> getStatistics() {
    List<ColumnStatistics> statistics = new ArrayList<>();
    for (StatisticsCursor cursor = seekStatistics(); cursor.readNext(); ) {
      statistics.add(cursor.toStatistics());
    }
    return statistics;
  }

  /** Passes the id of each field that has statistics to {@code visitor}. */
  public void visitStatisticsFields(IntConsumer visitor) {
    for (StatisticsCursor cursor = seekStatistics(); cursor.readNext(); ) {
      visitor.accept(cursor.fieldId);
    }
  }

  /** Returns the statistics of one column, or null if the file has none for it. */
  public @Nullable ColumnStatistics findStatistics(int fieldId) {
    StatisticsCursor cursor = seekStatistics();
    return fieldId >= 0 && cursor.seekField(fieldId) ? cursor.toStatistics() : null;
  }

  /**
   * Returns a 64-bit hash of the identity and the original statistics, which omitting statistics
   * does not change. A digest is the wrapping sum of these hashes.
   */
  public long computeHash() {
    long contentHash = computeContentHash();
    if (getFlags() <= HAS_FIELD_IDS) {
      return contentHash;
    }
    long hash = contentHash + readAttributesBeforeVector().computeHash(contentHash);
    return hasDeletionVector()
        ? hash
            + FileAttributes.computeVectorFactor(contentHash)
                * hashRange(getVectorOffset(), getIdentityEnd())
        : hash;
  }

  /** Returns the share of {@link #computeHash} that comes from the lineage. */
  public long computeLineageHash() {
    return hasLineage() ? readAttributesBeforeVector().computeLineageHash(computeContentHash()) : 0;
  }

  /** Returns a 64-bit hash that depends only on the path. */
  public long computePathHash() {
    return hashRange(FileOffsets.skipPartition(bytes, offset), getFlagsOffset());
  }

  /**
   * Returns the prefix of the encoding that holds the partition and the path. In unsigned
   * lexicographic order, sort keys and encodings order files as {@link #compareTo} does.
   */
  public byte[] getSortKey() {
    return Arrays.copyOfRange(bytes, offset, getFlagsOffset());
  }

  /** Compares the partitions and the paths, without copying them. */
  public int compareSortKeys(DataFile other) {
    return Arrays.compareUnsigned(
        bytes, offset, getFlagsOffset(), other.bytes, other.offset, other.getFlagsOffset());
  }

  /** Compares the encoding with {@code key} in unsigned lexicographic order. */
  public int compareToKey(byte[] key) {
    return Arrays.compareUnsigned(bytes, offset, end, key, 0, key.length);
  }

  /**
   * Like {@link #compareTo}, but also orders the descriptions of one file. It parses neither file,
   * so it sorts faster.
   */
  public int compareEncodings(DataFile other) {
    return Arrays.compareUnsigned(bytes, offset, end, other.bytes, other.offset, other.end);
  }

  @Override
  public int compareTo(DataFile other) {
    // No identity is a prefix of another, so the length of either one bounds the comparison.
    int knownEnd = identityEnd;
    int length = knownEnd != 0 ? knownEnd - offset : other.getIdentityEnd() - other.offset;
    return Arrays.compareUnsigned(
        bytes,
        offset,
        Math.min(end, offset + length),
        other.bytes,
        other.offset,
        Math.min(other.end, other.offset + length));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof DataFile file
        && (compareTo(file) == 0
            || (compareSortKeys(file) == 0
                && hasVectorOf(file)
                && withoutLineage().compareTo(file.withoutLineage()) == 0));
  }

  @Override
  public int hashCode() {
    return Long.hashCode(computePathHash());
  }

  @Override
  public String toString() {
    return "DataFile[path=%s, partition=%s, rowCount=%s, byteCount=%s]"
        .formatted(getPhysicalPath(), getPartition(), getPhysicalRowCount(), getByteCount());
  }

  void writeWithAttributes(FileAttributes attributes, ByteWriter writer) {
    writer.writeBytes(bytes, offset, getFlagsOffset());
    writer.writeByte((getFlags() & HAS_FIELD_IDS) | attributes.getFlags());
    writer.writeBytes(bytes, getFlagsOffset() + 1, skipCounts(2));
    attributes.writeTo(writer);
    writer.writeBytes(bytes, getIdentityEnd(), end);
  }

  /** Like {@link #retainStatistics} for no field, without parsing the statistics. */
  DataFile omitStatistics() {
    if (end == getIdentityEnd() + (omitsStatistics() ? OMISSION_BYTE_COUNT : 0)) {
      return this;
    }
    ByteWriter writer = beginOmission();
    return new DataFile(writer.toBytes(), 0, writer.length);
  }

  /** Returns this identity with no statistics, and with the content hash of {@code original}. */
  DataFile withContentHashOf(DataFile original) {
    ByteWriter writer = original.beginOmission();
    return withStatisticsOf(new DataFile(writer.toBytes(), 0, writer.length));
  }

  StatisticsCursor seekStatistics() {
    return seekStatistics(getIdentityEnd());
  }

  /**
   * Returns a cursor on the statistics that follow the identity, which ends at {@code position}.
   */
  StatisticsCursor seekStatistics(int position) {
    ByteReader reader = new ByteReader(bytes, position, end);
    if (hasOmissionMarker(position)) {
      reader.position += OMISSION_MARKER.length;
      reader.readFixedLong();
    }
    return new StatisticsCursor(reader);
  }

  /** Returns a writer that holds the identity, the omission marker and the content hash. */
  private ByteWriter beginOmission() {
    ByteWriter writer = new ByteWriter(getIdentityEnd() - offset + OMISSION_BYTE_COUNT);
    writer.writeBytes(bytes, offset, getIdentityEnd());
    writeOmission(computeContentHash(), writer);
    return writer;
  }

  static void writeOmission(long contentHash, ByteWriter writer) {
    writer.writeBytes(OMISSION_MARKER, 0, OMISSION_MARKER.length);
    writer.writeBytes(Longs.toByteArray(contentHash), 0, Long.BYTES);
  }

  boolean hasOmissionMarker(int position) {
    return end - position >= OMISSION_MARKER.length
        && bytes[position] == OMISSION_MARKER[0]
        && bytes[position + 1] == OMISSION_MARKER[1];
  }

  /** Decoding a vector's paths takes longer than all the rest of a hash. */
  private FileAttributes readAttributesBeforeVector() {
    return FileAttributes.readAttributes(
        getFlags() & ~FileAttributes.HAS_VECTOR, new ByteReader(bytes, skipCounts(2), end));
  }

  private boolean hasVectorOf(DataFile other) {
    return Arrays.equals(
        bytes,
        getVectorOffset(),
        getIdentityEnd(),
        other.bytes,
        other.getVectorOffset(),
        other.getIdentityEnd());
  }

  private boolean hasOnlyStatisticsOf(DataFile other) {
    StatisticsCursor others = other.seekStatistics();
    for (StatisticsCursor cursor = seekStatistics(); cursor.readNext(); ) {
      if (!others.seekField(cursor.fieldId) || !cursor.hasValuesOf(others)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the hash of the encoding with no attributes and all original statistics. */
  long computeContentHash() {
    if (omitsStatistics()) {
      return new ByteReader(bytes, getIdentityEnd() + OMISSION_MARKER.length, end).readFixedLong();
    }
    if (getFlags() <= HAS_FIELD_IDS) {
      return hashRange(offset, end);
    }
    ByteWriter content = new ByteWriter(end - offset);
    writeWithAttributes(FileAttributes.NONE, content);
    return Hashing.farmHashFingerprint64().hashBytes(content.bytes, 0, content.length).asLong();
  }

  int getIdentityEnd() {
    int known = identityEnd;
    return known != 0 ? known : locateIdentityEnd();
  }

  private int locateIdentityEnd() {
    int position = getVectorOffset();
    if (hasDeletionVector()) {
      ByteReader reader = new ByteReader(bytes, position, end);
      DeletionVector.skipVector(reader);
      position = reader.position;
    }
    identityEnd = position;
    return position;
  }

  /** Returns the offset of the vector, or the end of the identity if the file has none. */
  int getVectorOffset() {
    return skipCounts(2 + FileAttributes.countVarints(getFlags()));
  }

  int getFlagsOffset() {
    int known = flagsOffset;
    return known != 0 ? known : locateFlags();
  }

  private int locateFlags() {
    ByteReader reader = seekPath();
    PathCodec.skipPath(reader);
    flagsOffset = reader.position;
    return reader.position;
  }

  private int getFlags() {
    return bytes[getFlagsOffset()];
  }

  /** Returns the offset after the first {@code count} varints that follow the flags. */
  private int skipCounts(int count) {
    return FileOffsets.skipVarints(bytes, getFlagsOffset() + 1, count);
  }

  private ByteReader seekPath() {
    return new ByteReader(bytes, FileOffsets.skipPartition(bytes, offset), end);
  }

  private long hashRange(int start, int limit) {
    return Hashing.farmHashFingerprint64().hashBytes(bytes, start, limit - start).asLong();
  }

  /** Serializes this file only, not the list that it is a view of. */
  private Object writeReplace() {
    return new DataFile(toBytes(), 0, end - offset);
  }

  /** Collects a file's values. Not thread-safe. */
  public static final class Builder {
    private final List<ColumnStatistics> statistics = new ArrayList<>();
    private String path = "";
    private Partition partition = Partition.EMPTY;
    private long byteCount;
    private long rowCount;
    private boolean hasFieldIds = true;
    private FileAttributes attributes = FileAttributes.NONE;

    private Builder() {}

    /** Sets the path, of at most 4,096 UTF-8 bytes, and drops the lineage of the previous one. */
    @CanIgnoreReturnValue
    public Builder setPath(String path) {
      this.path = path;
      attributes = attributes.withoutLineage();
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setByteCount(long byteCount) {
      checkArgument(byteCount >= 0, "byteCount=%s is negative", byteCount);
      this.byteCount = byteCount;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setRowCount(long rowCount) {
      checkArgument(rowCount >= 0, "rowCount=%s is negative", rowCount);
      this.rowCount = rowCount;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setHasFieldIds(boolean hasFieldIds) {
      this.hasFieldIds = hasFieldIds;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setAttributes(FileAttributes attributes) {
      this.attributes = attributes;
      return this;
    }

    /** Replaces all partition values. */
    @CanIgnoreReturnValue
    public Builder setPartition(Partition partition) {
      this.partition = partition;
      return this;
    }

    /** Adds the next partition value. Call it in the table's partitioning order. */
    @CanIgnoreReturnValue
    public Builder addPartitionValue(int fieldId, @Nullable Value value) {
      return setPartition(partition.appendValue(fieldId, value));
    }

    /** Adds one column's statistics, in any order. */
    @CanIgnoreReturnValue
    public Builder addStatistics(ColumnStatistics columnStatistics) {
      statistics.add(columnStatistics);
      return this;
    }

    /**
     * Encodes the file.
     *
     * @throws IllegalArgumentException if the path is missing or too long, or if statistics repeat
     *     a column, have inverted bounds or exceed {@link #MAX_ENCODED_BYTE_COUNT}
     */
    public DataFile build() {
      ByteWriter writer = new ByteWriter(128);
      partition.writeTo(writer);
      PathCodec.PARQUET.writePath(path, writer);
      writer.writeByte((hasFieldIds ? HAS_FIELD_IDS : 0) | attributes.getFlags());
      writer.writeVarint(byteCount);
      writer.writeVarint(rowCount);
      attributes.writeTo(writer);
      statistics.sort(Comparator.comparingInt(ColumnStatistics::fieldId));
      statistics.forEach(column -> StatisticsCursor.writeStatistics(column, writer));
      DataFile file = new DataFile(writer.toBytes(), 0, writer.length);
      FileValidator.checkEncoding(file);
      return file;
    }
  }
}
