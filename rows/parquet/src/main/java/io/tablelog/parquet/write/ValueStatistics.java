package io.tablelog.parquet.write;

import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.batch.BinaryVector;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.format.Bounds;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** Computes and combines the statistics of pages, column chunks and files. */
record ValueStatistics(
    long nullCount, long nanCount, @Nullable Value minimum, @Nullable Value maximum) {
  static final ValueStatistics EMPTY = new ValueStatistics(0, 0, null, null);

  /** Null with Parquet libraries before 1.18, such as Spark's. */
  private static final Statistics.@Nullable _Fields NAN_COUNT =
      Statistics._Fields.findByName("nan_count");

  /** Bounds in the plain encoding, which are inexact if a long value was truncated. */
  record EncodedBounds(byte[] lower, byte[] upper, boolean isLowerExact, boolean isUpperExact) {}

  /** Computes the statistics of numbers. The extremes exclude NaN. */
  static ValueStatistics computeStatistics(LongVector values, long nullCount) {
    if (values.getType().isFloatingPoint()) {
      return computeFloatingPointStatistics(values, nullCount);
    }
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int index = 0; index < values.getSize(); index++) {
      if (!values.isNull(index)) {
        minimum = Math.min(minimum, values.getLong(index));
        maximum = Math.max(maximum, values.getLong(index));
      }
    }
    return minimum > maximum
        ? new ValueStatistics(nullCount, 0, null, null)
        : new ValueStatistics(nullCount, 0, Value.ofLong(minimum), Value.ofLong(maximum));
  }

  /** Computes the statistics of the values whose indexes {@code isIncluded} accepts. */
  static ValueStatistics computeStatistics(
      BinaryVector values, IntPredicate isIncluded, long nullCount) {
    int minimumIndex = -1;
    int maximumIndex = -1;
    for (int index = 0; index < values.getSize(); index++) {
      if (!isIncluded.test(index)) {
        continue;
      }
      if (minimumIndex < 0) {
        minimumIndex = index;
        maximumIndex = index;
      } else if (values.compareValues(index, values, maximumIndex) > 0) {
        maximumIndex = index;
      } else if (values.compareValues(index, values, minimumIndex) < 0) {
        minimumIndex = index;
      }
    }
    return minimumIndex < 0
        ? new ValueStatistics(nullCount, 0, null, null)
        : new ValueStatistics(
            nullCount, 0, values.getValue(minimumIndex), values.getValue(maximumIndex));
  }

  private static ValueStatistics computeFloatingPointStatistics(LongVector values, long nullCount) {
    double minimum = Double.POSITIVE_INFINITY;
    double maximum = Double.NEGATIVE_INFINITY;
    long nanCount = 0;
    for (int index = 0; index < values.getSize(); index++) {
      if (!values.isNull(index)) {
        double value = values.getDouble(index);
        nanCount += Double.isNaN(value) ? 1 : 0;
        minimum = value < minimum ? value : minimum;
        maximum = value > maximum ? value : maximum;
      }
    }
    return minimum > maximum
        ? new ValueStatistics(nullCount, nanCount, null, null)
        : new ValueStatistics(
            nullCount, nanCount, Value.ofDouble(minimum), Value.ofDouble(maximum));
  }

  ValueStatistics mergeWith(ValueStatistics other) {
    return new ValueStatistics(
        nullCount + other.nullCount,
        nanCount + other.nanCount,
        minimum == null || (other.minimum != null && other.minimum.compareTo(minimum) < 0)
            ? other.minimum
            : minimum,
        maximum == null || (other.maximum != null && other.maximum.compareTo(maximum) > 0)
            ? other.maximum
            : maximum);
  }

  /** Returns the statistics that the log stores for {@code field}. */
  ColumnStatistics toColumnStatistics(Field field) {
    return Bounds.truncateBounds(
        new ColumnStatistics(field.id(), nullCount, nanCount, minimum, maximum), field.type());
  }

  /** Returns empty if there are only nulls, or a NaN, which engines would skip by the bounds. */
  Optional<EncodedBounds> encodeBounds(FileSchema.Leaf leaf) {
    if (minimum == null || maximum == null || nanCount > 0) {
      return Optional.empty();
    }
    ColumnStatistics truncated = toColumnStatistics(leaf.field());
    Value lower = Objects.requireNonNullElse(truncated.lowerBound(), minimum);
    Value upper = Objects.requireNonNullElse(truncated.upperBound(), maximum);
    return Optional.of(
        new EncodedBounds(
            PlainEncoding.encodeBound(lower, leaf.physicalType(), true),
            PlainEncoding.encodeBound(upper, leaf.physicalType(), false),
            lower.equals(minimum),
            upper.equals(maximum)));
  }

  Statistics toFooterStatistics(FileSchema.Leaf leaf) {
    Statistics statistics = new Statistics().setNull_count(nullCount);
    if (NAN_COUNT != null && leaf.field().type().isFloatingPoint()) {
      statistics.setFieldValue(NAN_COUNT, nanCount);
    }
    encodeBounds(leaf)
        .ifPresent(
            bounds ->
                statistics
                    .setMin_value(bounds.lower())
                    .setMax_value(bounds.upper())
                    .setIs_min_value_exact(bounds.isLowerExact())
                    .setIs_max_value_exact(bounds.isUpperExact()));
    return statistics;
  }
}
