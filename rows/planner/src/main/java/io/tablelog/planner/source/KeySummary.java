package io.tablelog.planner.source;

import com.google.common.collect.Comparators;
import com.google.common.math.LongMath;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.format.Bounds;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Summarizes the values of one key column as a predicate of bounded size: the values themselves
 * while they are few, and otherwise ranges that leave out the widest gaps.
 */
public final class KeySummary implements Serializable {
  private static final long serialVersionUID = 1;
  private static final int MAX_VALUE_COUNT = 2048;
  private static final int MAX_PARTITION_VALUE_COUNT = 16_384;
  private static final int MAX_MEAN_VALUE_BYTE_COUNT = 24;
  private static final int MAX_RANGE_COUNT = 64;

  private final Field field;
  private final int maxValueCount;
  private final HashSet<Value> values = new HashSet<>();

  /** Empty until the values are too many. The first {@code sortedCount} are sorted and disjoint. */
  private ArrayList<ValueRange> ranges = new ArrayList<>();

  private int sortedCount;
  private long valueByteCount;
  private boolean hasNull;

  private record ValueRange(Value lower, Value upper) implements Serializable {}

  public KeySummary(Field field, boolean partitionColumn) {
    this.field = field;
    this.maxValueCount = partitionColumn ? MAX_PARTITION_VALUE_COUNT : MAX_VALUE_COUNT;
  }

  public void addValue(@Nullable Value value) {
    if (value == null) {
      hasNull = true;
    } else if (!ranges.isEmpty()) {
      if (!isCovered(value)) {
        addRange(new ValueRange(value, value));
      }
    } else if (values.add(value)) {
      valueByteCount += value.getByteCount();
      if (values.size() > maxValueCount
          || valueByteCount > (long) maxValueCount * MAX_MEAN_VALUE_BYTE_COUNT) {
        addRange(new ValueRange(value, value));
      }
    }
  }

  /** Like {@link #addValue} for each of the ascending integers, without an object for each. */
  public void addSortedLongs(long[] sorted) {
    long[] gaps = new long[Math.max(0, sorted.length - 1)];
    int gapCount = 0;
    for (int index = 1; index < sorted.length; index++) {
      if (sorted[index] != sorted[index - 1]) {
        gaps[gapCount++] = LongMath.saturatedSubtract(sorted[index], sorted[index - 1]);
      }
    }
    boolean listsValues = gapCount < maxValueCount;
    long maxClosedGap = 0;
    if (!listsValues) {
      Arrays.sort(gaps, 0, gapCount);
      maxClosedGap = gaps[gapCount - MAX_RANGE_COUNT];
    }
    for (int start = 0, end = 1; start < sorted.length; end++) {
      if (end == sorted.length
          || LongMath.saturatedSubtract(sorted[end], sorted[end - 1]) > maxClosedGap) {
        if (listsValues) {
          addValue(Value.ofLong(sorted[start]));
        } else {
          addRange(new ValueRange(Value.ofLong(sorted[start]), Value.ofLong(sorted[end - 1])));
        }
        start = end;
      }
    }
  }

  void addSummary(KeySummary other) {
    hasNull |= other.hasNull;
    other.ranges.forEach(this::addRange);
    other.values.forEach(this::addValue);
  }

  /** Reduces the ranges to at most {@link #MAX_RANGE_COUNT}, by closing the narrowest gaps. */
  void mergeRanges() {
    if (ranges.isEmpty()) {
      return;
    }
    ranges.sort(Comparator.comparing(ValueRange::lower));
    double[] gaps = new double[ranges.size()];
    Value[] uppers = new Value[ranges.size()];
    uppers[0] = ranges.get(0).upper();
    for (int index = 1; index < gaps.length; index++) {
      gaps[index] = measureGap(uppers[index - 1], ranges.get(index).lower());
      uppers[index] = Comparators.max(uppers[index - 1], ranges.get(index).upper());
    }
    double[] sortedGaps = gaps.clone();
    Arrays.sort(sortedGaps);
    double maxClosedGap = sortedGaps[Math.max(0, gaps.length - MAX_RANGE_COUNT)];
    ArrayList<ValueRange> merged = new ArrayList<>();
    for (int start = 0, end = 1; start < gaps.length; end++) {
      if (end == gaps.length || gaps[end] > maxClosedGap) {
        merged.add(new ValueRange(ranges.get(start).lower(), uppers[end - 1]));
        start = end;
      }
    }
    ranges = merged;
    sortedCount = merged.size();
  }

  /** Returns a predicate that matches every value that was added. */
  public Predicate toPredicate() {
    mergeRanges();
    List<Predicate> alternatives = new ArrayList<>();
    ranges.forEach(range -> alternatives.add(coverRange(range)));
    if (!values.isEmpty()) {
      alternatives.add(Predicates.in(field.name(), values));
    }
    if (hasNull) {
      alternatives.add(Predicates.isNull(field.name()));
    }
    return Predicates.or(alternatives);
  }

  private void addRange(ValueRange range) {
    if (ranges.isEmpty()) {
      values.forEach(value -> ranges.add(new ValueRange(value, value)));
      values.clear();
    }
    ranges.add(range);
    if (ranges.size() > MAX_VALUE_COUNT) {
      mergeRanges();
    }
  }

  private boolean isCovered(Value value) {
    int low = 0;
    int high = sortedCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (ranges.get(middle).upper().compareTo(value) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < sortedCount && ranges.get(low).lower().compareTo(value) <= 0;
  }

  /**
   * Returns 0 if ranges overlap. Values other than integers are as close as their common prefix is
   * long.
   */
  private double measureGap(Value upper, Value nextLower) {
    if (upper.compareTo(nextLower) >= 0) {
      return 0;
    }
    Type type = field.type();
    if (type == PrimitiveType.STRING || type == PrimitiveType.BINARY || type.isFloatingPoint()) {
      return 1.0 / (1 + Arrays.mismatch(upper.toBytes(), nextLower.toBytes()));
    }
    return type instanceof DecimalType
        ? nextLower.toBigInteger().subtract(upper.toBigInteger()).doubleValue()
        : (double) nextLower.toLong() - upper.toLong();
  }

  private Predicate coverRange(ValueRange range) {
    ColumnStatistics bounds =
        Bounds.truncateBounds(
            new ColumnStatistics(field.id(), 0, 0, range.lower(), range.upper()), field.type());
    Value lower = bounds.lowerBound();
    Value upper = bounds.upperBound();
    return Predicates.and(
        lower == null
            ? Predicates.alwaysTrue()
            : Predicates.greaterThanOrEqual(field.name(), lower),
        upper == null ? Predicates.alwaysTrue() : Predicates.lessThanOrEqual(field.name(), upper));
  }
}
