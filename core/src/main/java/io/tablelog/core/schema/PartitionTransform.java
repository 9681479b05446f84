package io.tablelog.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import java.util.List;

/**
 * One of Iceberg's partition transforms, for one family of source types. Widening a column keeps
 * its family, so a transform needs no schema. The ordinals are part of the stored format.
 */
public enum PartitionTransform {
  IDENTITY("identity"),
  YEAR_OF_DATE("year"),
  MONTH_OF_DATE("month"),
  DAY_OF_DATE("day"),
  YEAR_OF_TIMESTAMP("year"),
  MONTH_OF_TIMESTAMP("month"),
  DAY_OF_TIMESTAMP("day"),
  HOUR_OF_TIMESTAMP("hour"),
  /** For integers, dates and timestamps. */
  BUCKET_OF_LONG("bucket"),
  BUCKET_OF_DECIMAL("bucket"),
  /** For strings and binary values. */
  BUCKET_OF_BYTES("bucket"),
  /** For integers, and the unscaled values of decimals. */
  TRUNCATE_NUMBER("truncate"),
  TRUNCATE_STRING("truncate"),
  TRUNCATE_BINARY("truncate");

  static final List<PartitionTransform> ALL = List.of(values());

  private final String functionName;

  PartitionTransform(String functionName) {
    this.functionName = functionName;
  }

  /**
   * Returns the transform called {@code functionName}, in singular or plural, for {@code source}.
   */
  static PartitionTransform resolveFunction(String functionName, Field source) {
    String name = Ascii.toLowerCase(functionName);
    List<PartitionTransform> candidates =
        ALL.stream()
            .filter(
                transform ->
                    name.equals(transform.functionName)
                        || (transform.isTemporal() && name.equals(transform.functionName + "s")))
            .toList();
    checkArgument(
        !candidates.isEmpty(),
        "Unknown partition transform '%s'; expected year, month, day, hour, bucket or truncate",
        functionName);
    PartitionTransform resolved =
        candidates.stream()
            .filter(transform -> transform.acceptsType(source.type()))
            .findFirst()
            .orElse(candidates.get(0));
    resolved.checkSource(source);
    return resolved;
  }

  /** Returns Iceberg's name of the transform, such as {@code day}. */
  public String getFunctionName() {
    return functionName;
  }

  /** Returns whether the transform is a hash. All others preserve the order of values. */
  public boolean isBucket() {
    return this == BUCKET_OF_LONG || this == BUCKET_OF_DECIMAL || this == BUCKET_OF_BYTES;
  }

  public boolean isTruncation() {
    return this == TRUNCATE_NUMBER || this == TRUNCATE_STRING || this == TRUNCATE_BINARY;
  }

  /** Returns whether the transform is year, month, day or hour. */
  public boolean isTemporal() {
    return this != IDENTITY && !hasParameter();
  }

  /** Returns whether the transform takes a bucket count or a width. */
  public boolean hasParameter() {
    return isBucket() || isTruncation();
  }

  /** Returns the type of the partition values. Years, months and hours count from 1970. */
  public Type getResultType(Type sourceType) {
    if (this == IDENTITY || isTruncation()) {
      return sourceType;
    }
    return this == DAY_OF_DATE || this == DAY_OF_TIMESTAMP ? PrimitiveType.DATE : PrimitiveType.INT;
  }

  void checkSource(Field source) {
    checkArgument(
        IDENTITY.acceptsType(source.type()),
        "Cannot partition by '%s': nested and floating-point fields are not supported",
        source);
    checkArgument(
        acceptsType(source.type()),
        "The partition transform %s does not support column '%s' of type %s",
        functionName,
        source.name(),
        source.type());
  }

  private boolean acceptsType(Type type) {
    boolean isInteger = type == PrimitiveType.INT || type == PrimitiveType.BIGINT;
    boolean isTimestamp = type == PrimitiveType.TIMESTAMP || type == PrimitiveType.TIMESTAMP_NTZ;
    return switch (this) {
      case IDENTITY -> !type.isNested() && !type.isFloatingPoint();
      case YEAR_OF_DATE, MONTH_OF_DATE, DAY_OF_DATE -> type == PrimitiveType.DATE;
      case YEAR_OF_TIMESTAMP, MONTH_OF_TIMESTAMP, DAY_OF_TIMESTAMP, HOUR_OF_TIMESTAMP ->
          isTimestamp;
      case BUCKET_OF_LONG -> isInteger || isTimestamp || type == PrimitiveType.DATE;
      case BUCKET_OF_DECIMAL -> type instanceof DecimalType;
      case BUCKET_OF_BYTES -> type == PrimitiveType.STRING || type == PrimitiveType.BINARY;
      case TRUNCATE_NUMBER -> isInteger || type instanceof DecimalType;
      case TRUNCATE_STRING -> type == PrimitiveType.STRING;
      case TRUNCATE_BINARY -> type == PrimitiveType.BINARY;
    };
  }
}
