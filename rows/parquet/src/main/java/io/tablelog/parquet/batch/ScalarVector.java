package io.tablelog.parquet.batch;

import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;

/** A vector of a type without children. Its methods require values that are not null. */
public abstract sealed class ScalarVector extends ColumnVector permits LongVector, BinaryVector {
  /** The highest precision of a decimal whose unscaled value fits a {@code long}. */
  public static final int MAX_LONG_PRECISION = 18;

  ScalarVector(Type type) {
    super(type);
  }

  public static ScalarVector createVector(Type type) {
    boolean isBinary =
        type == PrimitiveType.STRING
            || type == PrimitiveType.BINARY
            || (type instanceof DecimalType decimal && decimal.precision() > MAX_LONG_PRECISION);
    return isBinary ? new BinaryVector(type) : new LongVector(type);
  }

  public abstract Value getValue(int index);

  /** Returns a hash that is consistent with {@link #isIdentical}. */
  public abstract int hashValue(int index);

  /** Returns whether two values have the same bits, so that -0.0 differs from 0.0. */
  public abstract boolean isIdentical(int index, ScalarVector other, int otherIndex);

  /** Compares two values as {@link Value#compareTo} does. */
  public abstract int compareValues(int index, ScalarVector other, int otherIndex);

  /** Returns a number that never decreases from a smaller value to a greater one. */
  public abstract long getSortPrefix(int index);

  static long mixBits(long bits) {
    long product = (bits ^ (bits >>> 32)) * 0x9E3779B97F4A7C15L;
    return product ^ (product >>> 32);
  }
}
