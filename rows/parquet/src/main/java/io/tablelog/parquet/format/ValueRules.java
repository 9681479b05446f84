package io.tablelog.parquet.format;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.io.NumberOutput;
import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import com.google.common.collect.Range;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The scalars that a table may hold: those of each type that every engine reads alike. */
public final class ValueRules {
  /** DuckDB reads the next value at each end as infinity. */
  private static final Range<Value> DATES =
      createRange(-Integer.MAX_VALUE + 1, Integer.MAX_VALUE - 1);

  /** Starts with the first whole day that 64 bits of microseconds can hold. */
  private static final Range<Value> TIMESTAMPS =
      createRange(-9_223_372_022_400_000_000L, Long.MAX_VALUE - 1);

  /** About 30,000 years, a tenth of the range of a timestamp. */
  private static final long MAX_COMMON_EPOCH_SECOND = 1_000_000_000_000L;

  private ValueRules() {}

  /**
   * Returns true, without encoding it, for nearly every timestamp that a table can hold exactly.
   */
  public static boolean isCommonTimestamp(long epochSecond, int nanos) {
    return Math.abs(epochSecond) < MAX_COMMON_EPOCH_SECOND && nanos % 1000 == 0;
  }

  /** Throws {@link IllegalArgumentException} unless a column of {@code type} may hold the value. */
  public static void checkValue(Type type, Value value) {
    if (type == PrimitiveType.STRING) {
      checkString(value.toBytes());
    }
    checkRange(getRange(type), type, value);
  }

  /**
   * Throws {@link IllegalArgumentException} unless a floating-point column may hold the decimal
   * {@code number} as its nearest {@code value}. Allows the rounding that fractions need, but not
   * that of an integer, nor an overflow or underflow.
   */
  public static void checkRounding(Type type, String number, double value) {
    checkArgument(Double.isFinite(value), "it is out of range");
    if (value == 0) {
      checkArgument(new BigDecimal(number).signum() == 0, "it would become 0");
    }
    double spacing = type == PrimitiveType.FLOAT ? Math.ulp((float) value) : Math.ulp(value);
    if (spacing > 1 && CharMatcher.anyOf(".eE").matchesNoneOf(number)) {
      // Programs print a large double as the fewest digits that identify it, followed by zeros.
      String shortest =
          type == PrimitiveType.FLOAT
              ? NumberOutput.toString((float) value, /* useFastWriter= */ true)
              : NumberOutput.toString(value, /* useFastWriter= */ true);
      BigDecimal written = new BigDecimal(number);
      BigDecimal stored = new BigDecimal(value);
      checkArgument(
          written.compareTo(stored) == 0 || written.compareTo(new BigDecimal(shortest)) == 0,
          "it would become %s",
          stored);
    }
  }

  /** A Java map tells apart some keys that are equal in SQL. */
  public static boolean hasDistinctKeys(Type keyType, Set<?> keys) {
    return !(keyType.isNested() || keyType.isFloatingPoint() || keyType == PrimitiveType.BINARY)
        || keys.stream().map(ValueRules::normalizeKey).distinct().count() == keys.size();
  }

  private static @Nullable Object normalizeKey(@Nullable Object key) {
    if (key instanceof byte[] bytes) {
      return ByteBuffer.wrap(bytes);
    } else if (key instanceof Float || key instanceof Double) {
      return ((Number) key).doubleValue() + 0.0;
    } else if (key instanceof Collection<?> elements) {
      return elements.stream().map(ValueRules::normalizeKey).toList();
    } else if (key instanceof Map<?, ?> entries) {
      return normalizeKey(List.of(entries.keySet(), entries.values()));
    }
    return key;
  }

  static void checkString(byte[] bytes) {
    checkString(bytes, 0, bytes.length);
  }

  /** Throws {@link IllegalArgumentException} unless the range of {@code bytes} is UTF-8. */
  public static void checkString(byte[] bytes, int offset, int length) {
    if (!Utf8.isWellFormed(bytes, offset, length)) {
      throw new IllegalArgumentException(
          "a string that starts with the bytes 0x%s is not valid UTF-8; repair it, or use a binary column"
              .formatted(HexFormat.of().formatHex(bytes, offset, offset + Math.min(length, 32))));
    }
  }

  static void checkRange(Range<Value> range, Type type, Value value) {
    checkArgument(range.contains(value), "a value is infinite, or outside the range of %s", type);
  }

  /** Returns the values of {@code type}, or all values if Parquet can encode no others. */
  static Range<Value> getRange(Type type) {
    if (type instanceof DecimalType decimal) {
      BigInteger limit = BigInteger.TEN.pow(decimal.precision());
      return Range.open(Value.ofBigInteger(limit.negate()), Value.ofBigInteger(limit));
    }
    if (type == PrimitiveType.TIMESTAMP || type == PrimitiveType.TIMESTAMP_NTZ) {
      return TIMESTAMPS;
    }
    return type == PrimitiveType.DATE ? DATES : Range.all();
  }

  static Range<Value> createRange(long minimum, long maximum) {
    return Range.closed(Value.ofLong(minimum), Value.ofLong(maximum));
  }
}
