package io.tablelog.core.file;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.Value;
import org.jspecify.annotations.Nullable;

/**
 * What is known about one column of one file. Bounds are inclusive and exclude nulls and NaN.
 *
 * @param nullCount the number of nulls, or {@link #UNKNOWN_COUNT}
 * @param nanCount the number of NaN values, or {@link #UNKNOWN_COUNT}
 * @param lowerBound null if unknown
 * @param upperBound null if unknown
 */
public record ColumnStatistics(
    int fieldId,
    long nullCount,
    long nanCount,
    @Nullable Value lowerBound,
    @Nullable Value upperBound) {
  /** The value of a count that is not known. */
  public static final long UNKNOWN_COUNT = -1;

  public ColumnStatistics {
    checkArgument(fieldId >= 0, "fieldId=%s is negative", fieldId);
    checkArgument(nullCount >= UNKNOWN_COUNT, "nullCount=%s is below -1", nullCount);
    checkArgument(nanCount >= UNKNOWN_COUNT, "nanCount=%s is below -1", nanCount);
  }
}
