package io.tablelog.planner.source;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.Serializable;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/**
 * A growable sequence of source rows in one array. Each record is a sort key, a key hash, the row's
 * index in the source, and the row after its length. Stored runs have the same encoding.
 */
public final class RowBlock implements Serializable {
  private static final long serialVersionUID = 1;

  private static final int HASH_OFFSET = 4;
  private static final int INDEX_OFFSET = 12;
  private static final int LENGTH_OFFSET = 16;
  private static final int HEADER_BYTE_COUNT = 20;
  private static final int MAX_BYTE_COUNT = Integer.MAX_VALUE - 16;
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes;

  /** Where each record starts, followed by where the last one ends. */
  private int[] offsets = new int[16];

  private int rowCount;

  public RowBlock() {
    this(256);
  }

  RowBlock(int expectedByteCount) {
    bytes = new byte[expectedByteCount];
  }

  public int getRowCount() {
    return rowCount;
  }

  public int getSourceIndex(int ordinal) {
    return (int) INTS.get(bytes, offsets[ordinal] + INDEX_OFFSET);
  }

  public byte[] getRow(int ordinal) {
    return Arrays.copyOfRange(bytes, offsets[ordinal] + HEADER_BYTE_COUNT, offsets[ordinal + 1]);
  }

  /** Returns several rows sooner than {@link #getRow} does, because their cache misses overlap. */
  public byte[][] getRows(ImmutableIntArray ordinals) {
    int[] starts = new int[ordinals.length()];
    int[] lengths = new int[starts.length];
    for (int index = 0; index < starts.length; index++) {
      starts[index] = offsets[ordinals.get(index)];
    }
    for (int index = 0; index < starts.length; index++) {
      lengths[index] = (int) INTS.get(bytes, starts[index] + LENGTH_OFFSET);
    }
    byte[][] rows = new byte[starts.length][];
    for (int index = 0; index < starts.length; index++) {
      int start = starts[index] + HEADER_BYTE_COUNT;
      rows[index] = Arrays.copyOfRange(bytes, start, start + lengths[index]);
    }
    return rows;
  }

  int getByteCount() {
    return offsets[rowCount];
  }

  int getOffset(int ordinal) {
    return offsets[ordinal];
  }

  int getSortKey(int ordinal) {
    return (int) INTS.get(bytes, offsets[ordinal]);
  }

  public long getKeyHash(int ordinal) {
    return (long) LONGS.get(bytes, offsets[ordinal] + HASH_OFFSET);
  }

  void addRow(int sortKey, long keyHash, int sourceIndex, byte[] row) {
    int offset = allocateRecord(HEADER_BYTE_COUNT + row.length);
    INTS.set(bytes, offset, sortKey);
    LONGS.set(bytes, offset + HASH_OFFSET, keyHash);
    INTS.set(bytes, offset + INDEX_OFFSET, sourceIndex);
    INTS.set(bytes, offset + LENGTH_OFFSET, row.length);
    System.arraycopy(row, 0, bytes, offset + HEADER_BYTE_COUNT, row.length);
  }

  /** Adds a record of {@code block} with another {@code sortKey} and {@code sourceIndex}. */
  void copyRow(RowBlock block, int ordinal, int sortKey, int sourceIndex) {
    int length = block.offsets[ordinal + 1] - block.offsets[ordinal];
    int offset = allocateRecord(length);
    System.arraycopy(block.bytes, block.offsets[ordinal], bytes, offset, length);
    INTS.set(bytes, offset, sortKey);
    INTS.set(bytes, offset + INDEX_OFFSET, sourceIndex);
  }

  /** Adds all records of {@code block}, with {@code firstIndex} added to their source indexes. */
  void copyRows(RowBlock block, int firstIndex) {
    for (int ordinal = 0; ordinal < block.rowCount; ordinal++) {
      copyRow(
          block, ordinal, block.getSortKey(ordinal), firstIndex + block.getSourceIndex(ordinal));
    }
  }

  /** Returns the records from {@code start} up to {@code end}, without a copy if that is all. */
  RowBlock selectRows(int start, int end) {
    if (end - start == rowCount) {
      return this;
    }
    RowBlock selected = new RowBlock(offsets[end] - offsets[start]);
    for (int ordinal = start; ordinal < end; ordinal++) {
      selected.copyRow(this, ordinal, getSortKey(ordinal), getSourceIndex(ordinal));
    }
    return selected;
  }

  /** Adds those of the {@code encoded} records whose sort keys {@code filter} accepts. */
  void addEncodedRows(byte[] encoded, IntPredicate filter) {
    for (int start = 0; start < encoded.length; ) {
      int length = HEADER_BYTE_COUNT + (int) INTS.get(encoded, start + LENGTH_OFFSET);
      if (filter.test((int) INTS.get(encoded, start))) {
        int offset = allocateRecord(length);
        System.arraycopy(encoded, start, bytes, offset, length);
      }
      start += length;
    }
  }

  /**
   * Returns the records in the order of the sort keys that {@code sortKeys} gives their ordinals.
   */
  RowBlock sortRows(IntUnaryOperator sortKeys) {
    long[] order = new long[rowCount];
    Arrays.setAll(order, ordinal -> ((long) sortKeys.applyAsInt(ordinal) << 32) | ordinal);
    order = sortByHighHalf(order);
    // Separate loops without dependent loads let their cache misses overlap.
    RowBlock sorted = new RowBlock(getByteCount());
    sorted.rowCount = rowCount;
    sorted.offsets = new int[rowCount + 1];
    int[] targetOffsets = new int[rowCount];
    for (int index = 0; index < rowCount; index++) {
      int ordinal = (int) order[index];
      targetOffsets[ordinal] = sorted.offsets[index];
      sorted.offsets[index + 1] = sorted.offsets[index] + offsets[ordinal + 1] - offsets[ordinal];
    }
    for (int ordinal = 0; ordinal < rowCount; ordinal++) {
      int length = offsets[ordinal + 1] - offsets[ordinal];
      System.arraycopy(bytes, offsets[ordinal], sorted.bytes, targetOffsets[ordinal], length);
      INTS.set(sorted.bytes, targetOffsets[ordinal], sortKeys.applyAsInt(ordinal));
    }
    return sorted;
  }

  /** A stable radix sort by the signed upper 32 bits. It overwrites {@code entries}. */
  private static long[] sortByHighHalf(long[] entries) {
    long[] source = entries;
    long[] target = new long[entries.length];
    for (int shift = Integer.SIZE; shift < Long.SIZE; shift += Byte.SIZE) {
      int[] starts = new int[257];
      for (long entry : source) {
        starts[getDigit(entry, shift) + 1]++;
      }
      for (int digit = 1; digit < starts.length; digit++) {
        starts[digit] += starts[digit - 1];
      }
      for (long entry : source) {
        target[starts[getDigit(entry, shift)]++] = entry;
      }
      long[] previous = source;
      source = target;
      target = previous;
    }
    return source;
  }

  private static int getDigit(long entry, int shift) {
    return (int) ((entry ^ Long.MIN_VALUE) >>> shift) & 0xFF;
  }

  /** Releases unused capacity, and returns the encoded records without copying them. */
  @CanIgnoreReturnValue
  byte[] trimBytes() {
    if (bytes.length > getByteCount()) {
      bytes = Arrays.copyOf(bytes, getByteCount());
    }
    return bytes;
  }

  private int allocateRecord(int length) {
    int offset = offsets[rowCount];
    long end = (long) offset + length;
    if (end > bytes.length) {
      checkArgument(
          end <= MAX_BYTE_COUNT,
          "The source rows for one key or one file exceed 2 GiB. Add an equality to the ON condition, or split the source.");
      bytes = Arrays.copyOf(bytes, (int) Math.min(MAX_BYTE_COUNT, end + end / 2));
    }
    offsets = Ints.ensureCapacity(offsets, rowCount + 2, rowCount / 2);
    offsets[++rowCount] = (int) end;
    return offset;
  }
}
