package io.tablelog.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

/** A fixed-point number with {@code precision} digits, {@code scale} of them fractional. */
public record DecimalType(int precision, int scale) implements Type {
  public static final int MAX_PRECISION = 38;

  public DecimalType {
    checkArgument(
        precision >= 1 && precision <= MAX_PRECISION && scale >= 0 && scale <= precision,
        "decimal(%s, %s) requires 1 <= precision <= %s and 0 <= scale <= precision",
        precision,
        scale,
        MAX_PRECISION);
  }

  @Override
  public String toString() {
    return "decimal(" + precision + ", " + scale + ")";
  }
}
