package io.tablelog.parquet.batch;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.format.ValueRules;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Byte strings in one array: binary values, strings as UTF-8, and unscaled decimals of more than 18
 * digits as {@link #DECIMAL_BYTE_COUNT} bytes of big-endian two's complement.
 */
public final class BinaryVector extends ScalarVector {
  public static final int DECIMAL_BYTE_COUNT = 16;

  private static final byte[] NO_BYTES = {};
  private static final int[] NO_OFFSETS = {0};
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes = NO_BYTES;
  private int[] offsets = NO_OFFSETS;

  BinaryVector(Type type) {
    super(type);
  }

  /** Returns the array that holds all values, which an append may replace. */
  public byte[] getBuffer() {
    return bytes;
  }

  public int getOffset(int index) {
    return offsets[index];
  }

  public int getLength(int index) {
    return offsets[index + 1] - offsets[index];
  }

  public byte[] copyBytes(int index) {
    return Arrays.copyOfRange(bytes, offsets[index], offsets[index + 1]);
  }

  public void appendBytes(byte[] source, int offset, int length) {
    reserveValues(1, length);
    int start = offsets[size];
    System.arraycopy(source, offset, bytes, start, length);
    offsets[++size] = start + length;
  }

  @Override
  public long getByteCount() {
    return offsets[size] + (long) size * Integer.BYTES;
  }

  @Override
  public Value getValue(int index) {
    return type instanceof DecimalType
        ? Value.ofBigInteger(getBigInteger(index))
        : Value.fromBytes(bytes, offsets[index], getLength(index));
  }

  /** Decodes a value as big-endian two's complement. */
  public BigInteger getBigInteger(int index) {
    return new BigInteger(bytes, offsets[index], getLength(index));
  }

  @Override
  public int hashValue(int index) {
    int offset = offsets[index];
    int end = offsets[index + 1];
    long hash = end - (long) offset;
    for (; offset + Long.BYTES <= end; offset += Long.BYTES) {
      hash = mixBits(hash ^ (long) LONGS.get(bytes, offset));
    }
    for (; offset < end; offset++) {
      hash = Long.rotateLeft(hash, 8) + bytes[offset];
    }
    return (int) mixBits(hash);
  }

  @Override
  public boolean isIdentical(int index, ScalarVector other, int otherIndex) {
    BinaryVector vector = (BinaryVector) other;
    return Arrays.equals(
        bytes,
        offsets[index],
        offsets[index + 1],
        vector.bytes,
        vector.offsets[otherIndex],
        vector.offsets[otherIndex + 1]);
  }

  @Override
  public int compareValues(int index, ScalarVector other, int otherIndex) {
    BinaryVector vector = (BinaryVector) other;
    int start = offsets[index];
    int otherStart = vector.offsets[otherIndex];
    if (type instanceof DecimalType && bytes[start] != vector.bytes[otherStart]) {
      return Byte.compare(bytes[start], vector.bytes[otherStart]);
    }
    return Arrays.compareUnsigned(
        bytes, start, offsets[index + 1], vector.bytes, otherStart, vector.offsets[otherIndex + 1]);
  }

  @Override
  public long getSortPrefix(int index) {
    long prefix = 0;
    for (int offset = offsets[index]; offset < offsets[index] + Long.BYTES; offset++) {
      prefix = (prefix << Byte.SIZE) | (offset < offsets[index + 1] ? bytes[offset] & 0xFF : 0);
    }
    return type instanceof DecimalType ? prefix : prefix ^ Long.MIN_VALUE;
  }

  @Override
  Object decodeObject(int index) {
    if (type instanceof DecimalType decimal) {
      return new BigDecimal(getBigInteger(index), decimal.scale());
    }
    if (type == PrimitiveType.BINARY) {
      return copyBytes(index);
    }
    // The decoder would replace malformed bytes, and a rewrite would then store another value.
    ValueRules.checkString(bytes, offsets[index], getLength(index));
    return new String(bytes, offsets[index], getLength(index), UTF_8);
  }

  @Override
  void encodeObject(Object value) {
    byte[] encoding;
    if (type instanceof DecimalType decimal) {
      encoding = encodeDecimal(((BigDecimal) value).setScale(decimal.scale()).unscaledValue());
    } else {
      encoding = type == PrimitiveType.STRING ? ((String) value).getBytes(UTF_8) : (byte[]) value;
    }
    appendBytes(encoding, 0, encoding.length);
  }

  /** Returns the {@link #DECIMAL_BYTE_COUNT} bytes of a decimal. */
  public static byte[] encodeDecimal(BigInteger unscaled) {
    byte[] minimal = unscaled.toByteArray();
    checkArgument(minimal.length <= DECIMAL_BYTE_COUNT, "%s exceeds 128 bits", unscaled);
    byte[] padded = new byte[DECIMAL_BYTE_COUNT];
    Arrays.fill(padded, (byte) (unscaled.signum() < 0 ? -1 : 0));
    System.arraycopy(minimal, 0, padded, padded.length - minimal.length, minimal.length);
    return padded;
  }

  @Override
  void appendPlaceholder() {
    appendBytes(NO_BYTES, 0, 0);
  }

  @Override
  void copyRange(ColumnVector source, int start, int end) {
    BinaryVector vector = (BinaryVector) source;
    int byteCount = vector.offsets[end] - vector.offsets[start];
    reserveValues(end - start, byteCount);
    System.arraycopy(vector.bytes, vector.offsets[start], bytes, offsets[size], byteCount);
    int shift = offsets[size] - vector.offsets[start];
    for (int index = start + 1; index <= end; index++) {
      offsets[size + index - start] = vector.offsets[index] + shift;
    }
    size += end - start;
  }

  @Override
  void copySelection(ColumnVector source, int[] indexes, int start, int end) {
    BinaryVector vector = (BinaryVector) source;
    for (int offset = start; offset < end; offset++) {
      int index = indexes[offset];
      if (index < 0) {
        appendPlaceholder();
      } else {
        appendBytes(vector.bytes, vector.offsets[index], vector.getLength(index));
      }
    }
  }

  @Override
  void serializeValues(BatchCodec codec) {
    ByteBuffer output = codec.reserveBytes(Integer.BYTES + getByteCount());
    output.putInt(offsets[size]).put(bytes, 0, offsets[size]).asIntBuffer().put(offsets, 1, size);
    output.position(output.position() + size * Integer.BYTES);
  }

  @Override
  void deserializeValues(ByteBuffer input, int count) {
    int byteCount = input.getInt();
    reserveValues(count, byteCount);
    int start = offsets[size];
    input.get(bytes, start, byteCount);
    for (int index = 0; index < count; index++) {
      offsets[++size] = start + input.getInt();
    }
  }

  void reserveValues(int count, int byteCount) {
    if (size + count >= offsets.length) {
      offsets = Arrays.copyOf(offsets, growCapacity(offsets.length, size + count + 1));
    }
    if (byteCount > bytes.length - offsets[size]) {
      bytes =
          Arrays.copyOf(bytes, growCapacity(bytes.length, Math.addExact(offsets[size], byteCount)));
    }
  }
}
