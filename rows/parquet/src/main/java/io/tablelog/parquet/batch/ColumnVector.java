package io.tablelog.parquet.batch;

import io.tablelog.core.schema.Type;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A growable sequence of one column's values. Not thread-safe. Methods that take another vector
 * require it to have the same type.
 *
 * <p>As an object, a scalar has the class that {@link Value#toObject} returns, a list is a {@code
 * List}, a map is a {@code Map}, and a struct is the {@code List} of its members.
 */
public abstract sealed class ColumnVector permits ScalarVector, NestedVector {
  private static final boolean[] NO_NULLS = {};

  final Type type;
  int size;

  /** May be shorter than the vector, whose remaining values are then not null. */
  private boolean[] nulls = NO_NULLS;

  private int nullCount;

  ColumnVector(Type type) {
    this.type = type;
  }

  /** Returns an empty {@link LongVector}, {@link BinaryVector} or {@link NestedVector}. */
  public static ColumnVector createVector(Type type) {
    return type.isNested() ? new NestedVector(type) : ScalarVector.createVector(type);
  }

  public final Type getType() {
    return type;
  }

  public final int getSize() {
    return size;
  }

  public final int getNullCount() {
    return nullCount;
  }

  public final boolean isNull(int index) {
    return index < nulls.length && nulls[index];
  }

  public final @Nullable Object getObject(int index) {
    return isNull(index) ? null : decodeObject(index);
  }

  public final void appendObject(@Nullable Object value) {
    if (value == null) {
      appendNull();
    } else {
      encodeObject(value);
    }
  }

  public final void appendNull() {
    markNull(size);
    appendPlaceholder();
  }

  public final void appendValue(ColumnVector source, int index) {
    appendRange(source, index, index + 1);
  }

  /** Appends the values of {@code source} from index {@code start} to {@code end}, exclusive. */
  public final void appendRange(ColumnVector source, int start, int end) {
    if (source.nullCount > 0) {
      for (int index = start; index < end; index++) {
        if (source.isNull(index)) {
          markNull(size + index - start);
        }
      }
    }
    copyRange(source, start, end);
  }

  /** Appends the values of {@code source} at {@code indexes[start, end)}. Index -1 means null. */
  public final void appendSelection(ColumnVector source, int[] indexes, int start, int end) {
    for (int offset = start; offset < end; offset++) {
      if (indexes[offset] < 0 || source.isNull(indexes[offset])) {
        markNull(size + offset - start);
      }
    }
    copySelection(source, indexes, start, end);
  }

  /** Removes all values, and keeps the memory. */
  public void clearValues() {
    if (nullCount > 0) {
      Arrays.fill(nulls, 0, Math.min(size, nulls.length), false);
    }
    nullCount = 0;
    size = 0;
  }

  /** Returns the approximate size of the values in memory. */
  public abstract long getByteCount();

  final void serializeVector(BatchCodec codec) {
    ByteBuffer output = codec.reserveBytes(Integer.BYTES * (1L + nullCount)).putInt(nullCount);
    for (int index = 0; nullCount > 0 && index < size; index++) {
      if (isNull(index)) {
        output.putInt(index);
      }
    }
    codec.reserveBytes(Integer.BYTES).putInt(size);
    serializeValues(codec);
  }

  /** Appends the values that {@link #serializeVector} wrote. */
  final void deserializeVector(ByteBuffer input) {
    for (int remainingCount = input.getInt(); remainingCount > 0; remainingCount--) {
      markNull(size + input.getInt());
    }
    deserializeValues(input, input.getInt());
  }

  abstract void serializeValues(BatchCodec codec);

  /** Appends {@code count} values, whose nulls are already marked. */
  abstract void deserializeValues(ByteBuffer input, int count);

  abstract Object decodeObject(int index);

  abstract void encodeObject(Object value);

  abstract void appendPlaceholder();

  abstract void copyRange(ColumnVector source, int start, int end);

  abstract void copySelection(ColumnVector source, int[] indexes, int start, int end);

  static int growCapacity(int capacity, int requiredCapacity) {
    return Math.max(requiredCapacity, capacity + (capacity >> 1) + 8);
  }

  private void markNull(int index) {
    if (index >= nulls.length) {
      nulls = Arrays.copyOf(nulls, growCapacity(nulls.length, index + 1));
    }
    nulls[index] = true;
    nullCount++;
  }
}
