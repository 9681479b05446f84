package io.tablelog.core.file;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.Value;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * A file's partition values, as (field id, value) pairs in the table's partitioning order.
 * Partitions with the same fields compare value by value, with null first.
 */
public final class Partition implements Comparable<Partition>, Serializable {
  private static final long serialVersionUID = 1L;
  private static final int TERMINATOR = 0;
  private static final int ESCAPE = 1;
  private static final int NULL_VALUE = 0;
  private static final int PRESENT_VALUE = 1;

  /** The partition of every file in an unpartitioned table. */
  public static final Partition EMPTY = new Partition(new byte[] {TERMINATOR});

  private final byte[] bytes;

  private Partition(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Returns the partition with which a {@linkplain DataFile#getSortKey sort key} starts. */
  public static Partition fromSortKey(byte[] sortKey) {
    return readPartition(new ByteReader(sortKey, 0, sortKey.length));
  }

  static Partition readPartition(ByteReader reader) {
    int start = reader.position;
    checkPartition(reader);
    return new Partition(Arrays.copyOfRange(reader.bytes, start, reader.position));
  }

  /** Skips a partition, and refuses a malformed one. */
  static void checkPartition(ByteReader reader) {
    while (reader.readInt() != TERMINATOR) {
      readValue(reader, null);
    }
  }

  /** Returns this partition with one more field at the end. */
  public Partition appendValue(int fieldId, @Nullable Value value) {
    checkArgument(fieldId >= 0 && fieldId < Integer.MAX_VALUE, "fieldId=%s is invalid", fieldId);
    checkArgument(indexOf(fieldId) < 0, "Partition already has fieldId=%s", fieldId);
    ByteWriter writer = new ByteWriter(bytes.length + 16);
    writer.writeBytes(bytes, 0, bytes.length - 1);
    writer.writeVarint(fieldId + 1L);
    writer.writeByte(value == null ? NULL_VALUE : PRESENT_VALUE);
    if (value != null) {
      // The escape keeps the terminator below every byte of a value, which preserves the order.
      for (byte next : value.toBytes()) {
        if (next == TERMINATOR || next == ESCAPE) {
          writer.writeByte(ESCAPE);
          writer.writeByte(next + 1);
        } else {
          writer.writeByte(next);
        }
      }
      writer.writeByte(TERMINATOR);
    }
    writer.writeByte(TERMINATOR);
    return new Partition(writer.toBytes());
  }

  /** Returns the field ids in order. */
  public List<Integer> getFieldIds() {
    List<Integer> fieldIds = new ArrayList<>();
    ByteReader reader = createReader();
    for (int tag = reader.readInt(); tag != TERMINATOR; tag = reader.readInt()) {
      fieldIds.add(tag - 1);
      readValue(reader, null);
    }
    return fieldIds;
  }

  /** Returns the index of {@code fieldId} among the partition's fields, or -1. */
  public int indexOf(int fieldId) {
    ByteReader reader = createReader();
    int index = 0;
    for (int tag = reader.readInt(); tag != TERMINATOR; tag = reader.readInt(), index++) {
      if (tag - 1 == fieldId) {
        return index;
      }
      readValue(reader, null);
    }
    return -1;
  }

  /** Returns the value at {@code index}, which is null for SQL NULL. */
  public @Nullable Value getValue(int index) {
    ByteReader reader = createReader();
    for (int current = 0; reader.readInt() != TERMINATOR; current++) {
      if (current == index) {
        ByteWriter value = new ByteWriter(bytes.length);
        return readValue(reader, value) ? Value.fromBytes(value.bytes, 0, value.length) : null;
      }
      readValue(reader, null);
    }
    throw new IndexOutOfBoundsException("Partition has no value at index=" + index);
  }

  /** Returns the prefix of the sort keys of all files whose partitions start with these fields. */
  public byte[] toSortKeyPrefix() {
    return Arrays.copyOf(bytes, bytes.length - 1);
  }

  boolean isPrefixOf(byte[] encoding, int offset, int end) {
    return Arrays.equals(
        bytes, 0, bytes.length, encoding, offset, Math.min(offset + bytes.length, end));
  }

  void writeTo(ByteWriter writer) {
    writer.writeBytes(bytes, 0, bytes.length);
  }

  private ByteReader createReader() {
    return new ByteReader(bytes, 0, bytes.length);
  }

  /** Reads one value into {@code output}, if there is one, and returns false for SQL NULL. */
  private static boolean readValue(ByteReader reader, @Nullable ByteWriter output) {
    int presence = reader.readByte();
    if (presence == NULL_VALUE) {
      return false;
    }
    checkArgument(presence == PRESENT_VALUE, "Partition has unknown marker=%s", presence);
    for (int next = reader.readByte(); next != TERMINATOR; next = reader.readByte()) {
      if (next == ESCAPE) {
        next = reader.readByte() - 1;
        checkArgument(next == TERMINATOR || next == ESCAPE, "Partition has an invalid escape");
      }
      if (output != null) {
        output.writeByte(next);
      }
    }
    return true;
  }

  @Override
  public int compareTo(Partition other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Partition partition && Arrays.equals(bytes, partition.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    StringJoiner text = new StringJoiner(", ", "{", "}");
    List<Integer> fieldIds = getFieldIds();
    for (int index = 0; index < fieldIds.size(); index++) {
      text.add("#" + fieldIds.get(index) + "=" + getValue(index));
    }
    return text.toString();
  }
}
