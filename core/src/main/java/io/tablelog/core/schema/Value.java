package io.tablelog.core.schema;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import java.io.Serializable;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A non-null scalar, encoded so that values of one type sort as their bytes do (unsigned,
 * lexicographic). Widening a type does not change the encoding.
 *
 * <ul>
 *   <li>Integers, booleans (0, 1), dates (days), timestamps (microseconds) and decimals (unscaled):
 *       the n low-order bytes that differ from the sign extension, big-endian, after a header of
 *       {@code 0x80 + n}, or {@code 0x7F - n} if negative.
 *   <li>Floating point: the 8 bytes of the double, with the sign bit inverted, or all bits if
 *       negative. -0.0 equals 0.0, and NaN is the greatest value.
 *   <li>Strings: UTF-8. Binary: the bytes.
 * </ul>
 */
public final class Value implements Comparable<Value>, Serializable {
  public static final Value NAN = ofDouble(Double.NaN);

  private static final long serialVersionUID = 1;

  private final byte[] bytes;

  private Value(byte[] bytes) {
    this.bytes = bytes;
  }

  /**
   * Encodes {@code object}, which is of the class that {@link #toObject} returns, another number
   * with the same numeric value, ISO text for a date or timestamp, or a count of days or
   * microseconds.
   *
   * @throws IllegalArgumentException if {@code type} cannot represent {@code object} exactly
   */
  public static Value of(Type type, Object object) {
    Literal literal = Literal.convertObject(type, object);
    checkArgument(
        literal.exact() && literal.inRange(), "Type %s cannot represent %s exactly", type, object);
    return literal.floor();
  }

  public static Value ofLong(long value) {
    int length = (71 - Long.numberOfLeadingZeros(value < 0 ? ~value : value)) / 8;
    byte[] bytes = new byte[length + 1];
    bytes[0] = encodeHeader(value < 0, length);
    for (int i = 0; i < length; i++) {
      bytes[length - i] = (byte) (value >> (8 * i));
    }
    return new Value(bytes);
  }

  /** Encodes an integer of up to 127 bytes, such as the unscaled value of a decimal. */
  public static Value ofBigInteger(BigInteger value) {
    int length = (value.bitLength() + 7) / 8;
    checkArgument(length <= 127, "An integer of %s bytes exceeds the limit of 127", length);
    byte[] twosComplement = value.toByteArray();
    byte[] bytes = new byte[length + 1];
    bytes[0] = encodeHeader(value.signum() < 0, length);
    System.arraycopy(twosComplement, twosComplement.length - length, bytes, 1, length);
    return new Value(bytes);
  }

  private static byte encodeHeader(boolean negative, int length) {
    return (byte) (negative ? 0x7F - length : 0x80 + length);
  }

  public static Value ofDouble(double value) {
    // Adding 0.0 turns -0.0 into 0.0; doubleToLongBits gives every NaN the same positive bits.
    long bits = Double.doubleToLongBits(value + 0.0);
    return new Value(Longs.toByteArray(bits < 0 ? ~bits : bits ^ Long.MIN_VALUE));
  }

  public static Value ofString(String value) {
    return new Value(value.getBytes(UTF_8));
  }

  /** Copies an encoding. A binary value is its own encoding. */
  public static Value fromBytes(byte[] bytes) {
    return new Value(bytes.clone());
  }

  /** Copies the encoding at {@code source[offset, offset + length)}. */
  public static Value fromBytes(byte[] source, int offset, int length) {
    return new Value(Arrays.copyOfRange(source, offset, offset + length));
  }

  public byte[] toBytes() {
    return bytes.clone();
  }

  public int getByteCount() {
    return bytes.length;
  }

  /** Compares this value with the encoding at {@code source[offset, offset + length)}. */
  public int compareToBytes(byte[] source, int offset, int length) {
    return Arrays.compareUnsigned(bytes, 0, bytes.length, source, offset, offset + length);
  }

  /** Decodes an integer, a boolean, days, microseconds, or an unscaled decimal that fits. */
  public long toLong() {
    int length = bytes.length - 1;
    if (length < 0 || length >= Long.BYTES || bytes[0] != encodeHeader(bytes[0] >= 0, length)) {
      return toBigInteger().longValueExact();
    }
    long value = bytes[0] >= 0 ? -1 : 0;
    for (int index = 1; index <= length; index++) {
      value = (value << 8) | Byte.toUnsignedInt(bytes[index]);
    }
    return value;
  }

  public BigInteger toBigInteger() {
    checkArgument(
        bytes.length > 0 && bytes[0] == encodeHeader(bytes[0] >= 0, bytes.length - 1),
        "%s does not encode an integer",
        this);
    byte[] twosComplement = bytes.clone();
    twosComplement[0] = (byte) (bytes[0] >= 0 ? -1 : 0);
    return new BigInteger(twosComplement);
  }

  public double toDouble() {
    checkArgument(bytes.length == Long.BYTES, "%s does not encode a double", this);
    long bits = Longs.fromByteArray(bytes);
    return Double.longBitsToDouble(bits < 0 ? bits ^ Long.MIN_VALUE : ~bits);
  }

  /**
   * Decodes to Boolean, Integer, Long, Float, Double, String, byte[], LocalDate, Instant
   * (timestamp), LocalDateTime (timestamp_ntz) or BigDecimal.
   */
  public Object toObject(Type type) {
    if (type instanceof DecimalType decimal) {
      return new BigDecimal(toBigInteger(), decimal.scale());
    }
    checkArgument(!type.isNested(), "Type %s is not a scalar", type);
    return switch ((PrimitiveType) type) {
      case BOOLEAN -> toLong() != 0;
      case INT -> toBigInteger().intValueExact();
      case BIGINT -> toLong();
      case FLOAT -> (float) toDouble();
      case DOUBLE -> toDouble();
      case STRING -> new String(bytes, UTF_8);
      case BINARY -> toBytes();
      case DATE -> LocalDate.ofEpochDay(toLong());
      case TIMESTAMP -> toInstant();
      case TIMESTAMP_NTZ -> LocalDateTime.ofInstant(toInstant(), ZoneOffset.UTC);
    };
  }

  /** Returns text for display: ISO 8601 for dates and timestamps, and hexadecimal for binary. */
  public String formatAs(Type type) {
    Object object = toObject(type);
    if (object instanceof BigDecimal decimal) {
      return decimal.toPlainString();
    }
    return object instanceof byte[] ? toString() : object.toString();
  }

  private Instant toInstant() {
    return Instant.EPOCH.plus(toLong(), ChronoUnit.MICROS);
  }

  @Override
  public int compareTo(Value other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Value value && Arrays.equals(bytes, value.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return "0x" + HexFormat.of().formatHex(bytes);
  }
}
