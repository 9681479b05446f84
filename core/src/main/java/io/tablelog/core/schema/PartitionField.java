package io.tablelog.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Range;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.io.Serializable;
import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * A transform of one top-level column. Every transform maps null, and only null, to null.
 *
 * @param sourceId the field id of the column
 * @param parameter the bucket count or the truncation width, and otherwise 0
 */
public record PartitionField(int sourceId, PartitionTransform transform, int parameter)
    implements Serializable {
  private static final int TRANSFORM_SHIFT = 31;
  private static final int SOURCE_SHIFT = 35;
  private static final int MAX_TRANSFORMED_ID = (1 << (Long.SIZE - 1 - SOURCE_SHIFT)) - 1;
  private static final HashFunction MURMUR3 = Hashing.murmur3_32_fixed();

  public PartitionField {
    checkArgument(
        sourceId >= 0
            && sourceId
                <= (transform == PartitionTransform.IDENTITY
                    ? Integer.MAX_VALUE - 1
                    : MAX_TRANSFORMED_ID),
        "fieldId=%s is invalid",
        sourceId);
    checkArgument(
        transform.hasParameter() ? parameter > 0 : parameter == 0,
        "The partition transform %s cannot have parameter=%s",
        transform.getFunctionName(),
        parameter);
  }

  public static PartitionField ofIdentity(int sourceId) {
    return new PartitionField(sourceId, PartitionTransform.IDENTITY, 0);
  }

  /** Resolves a function such as {@code day}, or throws {@link IllegalArgumentException}. */
  public static PartitionField ofTransform(String functionName, int parameter, Field source) {
    return new PartitionField(
        source.id(), PartitionTransform.resolveFunction(functionName, source), parameter);
  }

  /** Decodes the result of {@link #toTag}, or throws {@link IllegalArgumentException}. */
  public static PartitionField fromTag(long tag) {
    if (tag >>> TRANSFORM_SHIFT == 0) {
      return ofIdentity((int) tag - 1);
    }
    int ordinal = (int) (tag >>> TRANSFORM_SHIFT) & 0xF;
    checkArgument(
        ordinal > 0 && ordinal < PartitionTransform.ALL.size(),
        "Partition has unknown tag=%s",
        tag);
    return new PartitionField(
        getSourceId(tag), PartitionTransform.ALL.get(ordinal), (int) tag & Integer.MAX_VALUE);
  }

  /** Returns the {@link #sourceId} of the field that has {@code tag}. */
  public static int getSourceId(long tag) {
    return (int) (tag >>> TRANSFORM_SHIFT == 0 ? tag - 1 : tag >>> SOURCE_SHIFT);
  }

  /** Returns the positive number that represents this field in the stored format. */
  @SuppressWarnings("EnumOrdinal")
  public long toTag() {
    return isIdentity()
        ? sourceId + 1L
        : (long) sourceId << SOURCE_SHIFT
            | (long) transform.ordinal() << TRANSFORM_SHIFT
            | parameter;
  }

  public boolean isIdentity() {
    return transform == PartitionTransform.IDENTITY;
  }

  /**
   * Returns the partition value of {@code source}. It does not wrap around, so near the limits of a
   * type it may fail {@link #checkResult}.
   */
  public Value applyTransform(Value source) {
    return switch (transform) {
      case IDENTITY -> source;
      case BUCKET_OF_DECIMAL -> hashBytes(source.toBigInteger().toByteArray());
      case BUCKET_OF_BYTES -> hashBytes(source.toBytes());
      case TRUNCATE_NUMBER -> {
        BigInteger number = source.toBigInteger();
        yield Value.ofBigInteger(number.subtract(number.mod(BigInteger.valueOf(parameter))));
      }
      case TRUNCATE_STRING, TRUNCATE_BINARY -> {
        byte[] bytes = source.toBytes();
        yield Value.fromBytes(bytes, 0, Math.min(bytes.length, measurePrefix(bytes)));
      }
      default -> Value.ofLong(applyTransform(toSaturatedLong(source)));
    };
  }

  /** Returns whether {@link #applyTransform(long)} is supported. */
  public boolean transformsLongs() {
    return transform.isTemporal() || transform == PartitionTransform.BUCKET_OF_LONG;
  }

  /** Like {@link #applyTransform(Value)}, without allocations. */
  public long applyTransform(long source) {
    return transform == PartitionTransform.BUCKET_OF_LONG
        ? selectBucket(MURMUR3.hashLong(source).asInt())
        : TemporalTransforms.applyTransform(transform, source);
  }

  /** Returns exactly the source values that have {@code partitionValue}. A bucket has no range. */
  public Range<Value> computeSourceRange(Value partitionValue) {
    return switch (transform) {
      case IDENTITY -> Range.singleton(partitionValue);
      case TRUNCATE_NUMBER -> {
        BigInteger start = partitionValue.toBigInteger();
        yield coverIntegers(start, start.add(BigInteger.valueOf(parameter)));
      }
      case TRUNCATE_STRING, TRUNCATE_BINARY -> coverPrefix(partitionValue);
      default ->
          coverIntegers(
              TemporalTransforms.computeStart(transform, partitionValue.toLong()),
              TemporalTransforms.computeStart(transform, partitionValue.toLong() + 1));
    };
  }

  /**
   * Throws {@link IllegalArgumentException} unless some source value has {@code partitionValue}.
   */
  public void checkValue(Value partitionValue) {
    boolean isValid;
    if (isIdentity() || transform.isTruncation()) {
      isValid =
          (transform != PartitionTransform.TRUNCATE_NUMBER
                  || partitionValue.toBigInteger().bitLength() < 128)
              && applyTransform(partitionValue).equals(partitionValue);
    } else if (partitionValue.toBigInteger().bitLength() >= Integer.SIZE) {
      isValid = false;
    } else {
      long number = partitionValue.toLong();
      isValid =
          transform.isBucket()
              ? number >= 0 && number < parameter
              : !TemporalTransforms.computeStart(transform, number)
                  .equals(TemporalTransforms.computeStart(transform, number + 1));
    }
    checkArgument(isValid, "%s is no value of the partition field %s", partitionValue, this);
  }

  /**
   * Throws {@link IllegalArgumentException} if the result type cannot represent {@code
   * partitionValue}. Iceberg's arithmetic would wrap around, and its readers would skip the rows.
   */
  public void checkResult(Value partitionValue, Schema schema) {
    if (transform.isTemporal() || transform == PartitionTransform.TRUNCATE_NUMBER) {
      Type type = getResultType(schema);
      BigInteger number = partitionValue.toBigInteger();
      if (type instanceof DecimalType decimal
          ? new BigDecimal(number).precision() > decimal.precision()
          : number.bitLength() >= (type == PrimitiveType.BIGINT ? Long.SIZE : Integer.SIZE)) {
        throw new IllegalArgumentException(
            "A row has the partition value %s = %s, which is out of range for type %s"
                .formatted(
                    formatTerm(schema),
                    type instanceof DecimalType ? partitionValue.formatAs(type) : number,
                    type));
      }
    }
  }

  public Type getResultType(Schema schema) {
    return transform.getResultType(schema.getField(sourceId).type());
  }

  /** Returns the column's name, or a term such as {@code bucket(16, id)}. */
  public String formatTerm(Schema schema) {
    String name = schema.getField(sourceId).name();
    return isIdentity() ? name : formatCall(SchemaParser.quoteName(name));
  }

  /** Returns {@code partitionValue} as text for display, such as {@code 2024-03} for a month. */
  public String formatValue(Value partitionValue, Schema schema) {
    return transform.isTemporal()
        ? TemporalTransforms.formatValue(transform, partitionValue.toLong())
        : partitionValue.formatAs(getResultType(schema));
  }

  @Override
  public String toString() {
    return isIdentity() ? "#" + sourceId : formatCall("#" + sourceId);
  }

  private String formatCall(String column) {
    return transform.getFunctionName()
        + "("
        + (transform.hasParameter() ? parameter + ", " : "")
        + column
        + ")";
  }

  private Value hashBytes(byte[] bytes) {
    return Value.ofLong(selectBucket(MURMUR3.hashBytes(bytes).asInt()));
  }

  private int selectBucket(int hash) {
    return (hash & Integer.MAX_VALUE) % parameter;
  }

  /**
   * Returns the byte count of the prefix that truncation keeps, or more than {@code bytes.length}
   * for a shorter value. Only the first byte of a code point determines its length, so truncation
   * also preserves the order of strings that are not valid UTF-8.
   */
  private int measurePrefix(byte[] bytes) {
    if (transform == PartitionTransform.TRUNCATE_BINARY) {
      return parameter;
    }
    int offset = 0;
    for (int count = 0; count < parameter; count++) {
      if (offset >= bytes.length) {
        return bytes.length + 1;
      }
      int first = Byte.toUnsignedInt(bytes[offset]);
      offset += first < 0xC0 ? 1 : first < 0xE0 ? 2 : first < 0xF0 ? 3 : 4;
    }
    return offset;
  }

  private Range<Value> coverPrefix(Value prefix) {
    byte[] bytes = prefix.toBytes();
    if (measurePrefix(bytes) > bytes.length) {
      return Range.singleton(prefix);
    }
    for (int index = bytes.length - 1; index >= 0; index--) {
      if (++bytes[index] != 0) {
        return Range.closedOpen(prefix, Value.fromBytes(bytes, 0, index + 1));
      }
    }
    return Range.atLeast(prefix);
  }

  private static Range<Value> coverIntegers(BigInteger start, BigInteger end) {
    return Range.closed(
        Value.ofBigInteger(start), Value.ofBigInteger(end.subtract(BigInteger.ONE)));
  }

  /** A predicate's literal may exceed 64 bits. */
  private static long toSaturatedLong(Value value) {
    if (value.getByteCount() <= Long.BYTES) {
      return value.toLong();
    }
    return value
        .toBigInteger()
        .max(BigInteger.valueOf(Long.MIN_VALUE))
        .min(BigInteger.valueOf(Long.MAX_VALUE))
        .longValue();
  }
}
