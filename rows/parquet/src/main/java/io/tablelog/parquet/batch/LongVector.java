package io.tablelog.parquet.batch;

import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;

/**
 * Scalars of 64 bits: integers, booleans as 0 or 1, dates as days, timestamps as microseconds,
 * unscaled decimals of up to 18 digits, and floats and doubles as the bits of a double.
 */
public final class LongVector extends ScalarVector {
  private static final long[] EMPTY = {};
  private static final int MICROS_PER_SECOND = 1_000_000;

  private long[] values = EMPTY;

  LongVector(Type type) {
    super(type);
  }

  public long getLong(int index) {
    return values[index];
  }

  public double getDouble(int index) {
    return Double.longBitsToDouble(values[index]);
  }

  public void appendLong(long value) {
    reserveValues(1);
    values[size++] = value;
  }

  public void appendDouble(double value) {
    appendLong(Double.doubleToRawLongBits(value));
  }

  /** Appends the next {@code count} values of {@code source}. */
  public void appendLongs(LongBuffer source, int count) {
    reserveValues(count);
    source.get(values, size, count);
    size += count;
  }

  @Override
  public long getByteCount() {
    return (long) size * Long.BYTES;
  }

  @Override
  public Value getValue(int index) {
    return type.isFloatingPoint() ? Value.ofDouble(getDouble(index)) : Value.ofLong(values[index]);
  }

  @Override
  public int hashValue(int index) {
    return (int) mixBits(values[index]);
  }

  @Override
  public boolean isIdentical(int index, ScalarVector other, int otherIndex) {
    return values[index] == ((LongVector) other).values[otherIndex];
  }

  @Override
  public int compareValues(int index, ScalarVector other, int otherIndex) {
    LongVector vector = (LongVector) other;
    return type.isFloatingPoint()
        ? Double.compare(getDouble(index) + 0.0, vector.getDouble(otherIndex) + 0.0)
        : Long.compare(values[index], vector.values[otherIndex]);
  }

  @Override
  public long getSortPrefix(int index) {
    if (!type.isFloatingPoint()) {
      return values[index];
    }
    long bits = Double.doubleToLongBits(getDouble(index) + 0.0);
    return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
  }

  @Override
  Object decodeObject(int index) {
    long value = values[index];
    if (type instanceof DecimalType decimal) {
      return BigDecimal.valueOf(value, decimal.scale());
    }
    return switch ((PrimitiveType) type) {
      case BOOLEAN -> value != 0;
      case INT -> (int) value;
      case BIGINT -> value;
      case FLOAT -> (float) getDouble(index);
      case DOUBLE -> getDouble(index);
      case DATE -> LocalDate.ofEpochDay(value);
      case TIMESTAMP -> toInstant(value);
      case TIMESTAMP_NTZ -> LocalDateTime.ofInstant(toInstant(value), ZoneOffset.UTC);
      case STRING, BINARY -> throw new AssertionError(type);
    };
  }

  @Override
  void encodeObject(Object value) {
    if (type instanceof DecimalType decimal) {
      appendLong(((BigDecimal) value).movePointRight(decimal.scale()).longValueExact());
      return;
    }
    appendLong(
        switch ((PrimitiveType) type) {
          case BOOLEAN -> (Boolean) value ? 1 : 0;
          case INT -> (Integer) value;
          case BIGINT -> (Long) value;
          case FLOAT -> Double.doubleToRawLongBits((Float) value);
          case DOUBLE -> Double.doubleToRawLongBits((Double) value);
          case DATE -> ((LocalDate) value).toEpochDay();
          case TIMESTAMP -> toMicros((Instant) value);
          case TIMESTAMP_NTZ -> toMicros(((LocalDateTime) value).toInstant(ZoneOffset.UTC));
          case STRING, BINARY -> throw new AssertionError(type);
        });
  }

  @Override
  void appendPlaceholder() {
    appendLong(0);
  }

  @Override
  void copyRange(ColumnVector source, int start, int end) {
    reserveValues(end - start);
    System.arraycopy(((LongVector) source).values, start, values, size, end - start);
    size += end - start;
  }

  @Override
  void copySelection(ColumnVector source, int[] indexes, int start, int end) {
    reserveValues(end - start);
    long[] sourceValues = ((LongVector) source).values;
    for (int offset = start; offset < end; offset++) {
      values[size + offset - start] = indexes[offset] < 0 ? 0 : sourceValues[indexes[offset]];
    }
    size += end - start;
  }

  @Override
  void serializeValues(BatchCodec codec) {
    ByteBuffer output = codec.reserveBytes(getByteCount());
    output.asLongBuffer().put(values, 0, size);
    output.position(output.position() + size * Long.BYTES);
  }

  @Override
  void deserializeValues(ByteBuffer input, int count) {
    appendLongs(input.asLongBuffer(), count);
    input.position(input.position() + count * Long.BYTES);
  }

  private void reserveValues(int count) {
    if (size + count > values.length) {
      values = Arrays.copyOf(values, growCapacity(values.length, size + count));
    }
  }

  private static Instant toInstant(long micros) {
    return Instant.ofEpochSecond(micros / MICROS_PER_SECOND, micros % MICROS_PER_SECOND * 1000);
  }

  private static long toMicros(Instant instant) {
    // Rounding toward zero keeps the product in range for the earliest timestamps.
    int carry = instant.getEpochSecond() < 0 ? 1 : 0;
    return Math.addExact(
        Math.multiplyExact(instant.getEpochSecond() + carry, MICROS_PER_SECOND),
        instant.getNano() / 1000L - (long) carry * MICROS_PER_SECOND);
  }
}
