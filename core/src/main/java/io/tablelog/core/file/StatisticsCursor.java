package io.tablelog.core.file;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.core.file.ColumnStatistics.UNKNOWN_COUNT;

import io.tablelog.core.schema.Value;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads a file's encoded column statistics in order, without copying the bounds. */
final class StatisticsCursor {
  /** The offset of a bound that is absent. */
  static final int ABSENT = -1;

  private static final int COUNT_UNKNOWN = 0;
  private static final int COUNT_ZERO = 1;
  private static final int COUNT_EXPLICIT = 2;
  private static final int COUNT_MASK = 3;
  private static final int NAN_COUNT_SHIFT = 2;
  private static final int HAS_LOWER_BOUND = 16;
  private static final int HAS_UPPER_BOUND = 32;
  private static final int FLAG_LIMIT = 64;

  private final ByteReader reader;
  private int valuesOffset;
  final byte[] bytes;
  int fieldId = -1;
  long nullCount;
  long nanCount;
  int lowerOffset;
  int lowerEnd;
  int upperOffset;
  int upperEnd;

  StatisticsCursor(ByteReader reader) {
    this.reader = reader;
    this.bytes = reader.bytes;
  }

  static void writeStatistics(ColumnStatistics statistics, ByteWriter writer) {
    Value lowerBound = statistics.lowerBound();
    Value upperBound = statistics.upperBound();
    writer.writeVarint(statistics.fieldId());
    writer.writeByte(
        classifyCount(statistics.nullCount())
            | (classifyCount(statistics.nanCount()) << NAN_COUNT_SHIFT)
            | (lowerBound == null ? 0 : HAS_LOWER_BOUND)
            | (upperBound == null ? 0 : HAS_UPPER_BOUND));
    if (statistics.nullCount() > 0) {
      writer.writeVarint(statistics.nullCount());
    }
    if (statistics.nanCount() > 0) {
      writer.writeVarint(statistics.nanCount());
    }
    if (lowerBound != null) {
      writer.writeString(lowerBound.toBytes());
    }
    if (upperBound != null) {
      writer.writeString(upperBound.toBytes());
    }
  }

  /** Moves to the next column, or returns false after the last. */
  boolean readNext() {
    if (!reader.hasRemaining()) {
      return false;
    }
    int nextFieldId = reader.readInt();
    checkArgument(
        nextFieldId > fieldId, "Statistics of fieldId=%s are repeated or unordered", nextFieldId);
    fieldId = nextFieldId;
    readValues();
    return true;
  }

  /** Reads the counts and bounds of one column. */
  void readValues() {
    valuesOffset = reader.position;
    int flags = reader.readByte();
    checkArgument(flags < FLAG_LIMIT, "Statistics have unknown flags=%s", flags);
    nullCount = readCount(flags & COUNT_MASK);
    nanCount = readCount((flags >> NAN_COUNT_SHIFT) & COUNT_MASK);
    lowerOffset = (flags & HAS_LOWER_BOUND) == 0 ? ABSENT : reader.skipString();
    lowerEnd = reader.position;
    upperOffset = (flags & HAS_UPPER_BOUND) == 0 ? ABSENT : reader.skipString();
    upperEnd = reader.position;
  }

  /** Moves forward to {@code targetFieldId}, and returns whether it has statistics. */
  boolean seekField(int targetFieldId) {
    while (fieldId < targetFieldId) {
      if (!readNext()) {
        return false;
      }
    }
    return fieldId == targetFieldId;
  }

  /** Refuses inverted bounds, for which a summary of several files would not be conservative. */
  void checkBounds() {
    checkArgument(
        lowerOffset == ABSENT
            || upperOffset == ABSENT
            || Arrays.compareUnsigned(bytes, lowerOffset, lowerEnd, bytes, upperOffset, upperEnd)
                <= 0,
        "lowerBound exceeds upperBound for fieldId=%s",
        fieldId);
  }

  /** Appends what {@link #readValues} has read. */
  void copyValues(ByteWriter writer) {
    writer.writeBytes(bytes, valuesOffset, reader.position);
  }

  /** Compares what {@link #readValues} has read, whose encoding is canonical. */
  boolean hasValuesOf(StatisticsCursor other) {
    return Arrays.equals(
        bytes,
        valuesOffset,
        reader.position,
        other.bytes,
        other.valuesOffset,
        other.reader.position);
  }

  ColumnStatistics toStatistics() {
    return new ColumnStatistics(
        fieldId,
        nullCount,
        nanCount,
        copyBound(lowerOffset, lowerEnd),
        copyBound(upperOffset, upperEnd));
  }

  private @Nullable Value copyBound(int offset, int end) {
    return offset == ABSENT ? null : Value.fromBytes(bytes, offset, end - offset);
  }

  private static int classifyCount(long count) {
    if (count == UNKNOWN_COUNT) {
      return COUNT_UNKNOWN;
    }
    return count == 0 ? COUNT_ZERO : COUNT_EXPLICIT;
  }

  private long readCount(int form) {
    if (form < COUNT_EXPLICIT) {
      return form == COUNT_ZERO ? 0 : UNKNOWN_COUNT;
    }
    long count = reader.readVarint();
    checkArgument(form == COUNT_EXPLICIT && count > 0, "Statistics have a malformed count");
    return count;
  }
}
