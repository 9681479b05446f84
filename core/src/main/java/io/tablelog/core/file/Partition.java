package io.tablelog.core.file;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A file's partition values, as (field, value) pairs in the order of its specification. Partitions
 * with the same fields compare value by value, with null first.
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
    for (long tag = reader.readVarint(); tag != TERMINATOR; tag = reader.readVarint()) {
      var unused = PartitionField.fromTag(tag);
      readValue(reader, null);
    }
  }

  /**
   * Returns the partition of a row under the current specification of {@code definition}.
   *
   * @param row gives the value of a column, or null for SQL NULL
   * @throws IllegalArgumentException if a partition value is out of range for its type
   */
  public static Partition computePartition(
      TableDefinition definition, Function<Field, @Nullable Value> row) {
    return computePartition(definition, definition.getPartitionSpec(), row);
  }

  /** Like the other form, for any specification of {@code definition}. */
  public static Partition computePartition(
      TableDefinition definition, PartitionSpec spec, Function<Field, @Nullable Value> row) {
    Partition partition = EMPTY;
    for (PartitionField field : spec.fields()) {
      Value value = row.apply(definition.getSchema().getField(field.sourceId()));
      if (value != null) {
        value = field.applyTransform(value);
        field.checkResult(value, definition.getSchema());
      }
      partition = partition.appendValue(field, value);
    }
    return partition;
  }

  /** Returns this partition with the identity of the column {@code fieldId} at the end. */
  public Partition appendValue(int fieldId, @Nullable Value value) {
    return appendValue(PartitionField.ofIdentity(fieldId), value);
  }

  /**
   * Returns this partition with one more field at the end. {@code value} is already transformed.
   */
  public Partition appendValue(PartitionField field, @Nullable Value value) {
    checkArgument(findTag(field.toTag()) < 0, "Partition already has fieldId=%s", field.sourceId());
    ByteWriter writer = new ByteWriter(bytes.length + 16);
    writer.writeBytes(bytes, 0, bytes.length - 1);
    writer.writeVarint(field.toTag());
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

  /** Returns the specification under which the values were computed. */
  public PartitionSpec getSpec() {
    List<PartitionField> fields = new ArrayList<>();
    ByteReader reader = createReader();
    for (long tag = reader.readVarint(); tag != TERMINATOR; tag = reader.readVarint()) {
      fields.add(PartitionField.fromTag(tag));
      readValue(reader, null);
    }
    return new PartitionSpec(fields);
  }

  /** Returns whether the partition at {@code reader} has the fields of {@code spec}. */
  static boolean hasSpec(ByteReader reader, PartitionSpec spec) {
    for (int index = 0; index < spec.fields().size(); index++) {
      if (reader.readVarint() != spec.fields().get(index).toTag()) {
        return false;
      }
      readValue(reader, null);
    }
    return reader.readVarint() == TERMINATOR;
  }

  /** Returns the index of the identity field of the column {@code fieldId}, or -1. */
  public int indexOf(int fieldId) {
    return findTag(fieldId + 1L);
  }

  private int findTag(long expectedTag) {
    ByteReader reader = createReader();
    int index = 0;
    for (long tag = reader.readVarint(); tag != TERMINATOR; tag = reader.readVarint(), index++) {
      if (tag == expectedTag) {
        return index;
      }
      readValue(reader, null);
    }
    return -1;
  }

  /**
   * Returns whether {@code test} accepts any field of the column {@code sourceId} with its value.
   */
  public boolean hasMatchingField(int sourceId, BiPredicate<PartitionField, @Nullable Value> test) {
    ByteReader reader = createReader();
    for (long tag = reader.readVarint(); tag != TERMINATOR; tag = reader.readVarint()) {
      if (PartitionField.getSourceId(tag) != sourceId) {
        readValue(reader, null);
      } else if (test.test(PartitionField.fromTag(tag), decodeValue(reader))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the values as text for display, or null for SQL NULL, by their fields' terms. */
  public Map<String, @Nullable String> formatValues(Schema schema) {
    Map<String, @Nullable String> texts = new LinkedHashMap<>();
    List<PartitionField> fields = getSpec().fields();
    for (int index = 0; index < fields.size(); index++) {
      PartitionField field = fields.get(index);
      Value value = getValue(index);
      texts.put(field.formatTerm(schema), value == null ? null : field.formatValue(value, schema));
    }
    return texts;
  }

  /** Returns the value at {@code index}, which is null for SQL NULL. */
  public @Nullable Value getValue(int index) {
    ByteReader reader = createReader();
    for (int current = 0; reader.readVarint() != TERMINATOR; current++) {
      if (current == index) {
        return decodeValue(reader);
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

  private @Nullable Value decodeValue(ByteReader reader) {
    ByteWriter value = new ByteWriter(bytes.length);
    return readValue(reader, value) ? Value.fromBytes(value.bytes, 0, value.length) : null;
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
    List<PartitionField> fields = getSpec().fields();
    for (int index = 0; index < fields.size(); index++) {
      text.add(fields.get(index) + "=" + getValue(index));
    }
    return text.toString();
  }
}
