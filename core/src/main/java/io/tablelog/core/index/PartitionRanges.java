package io.tablelog.core.index;

import com.google.common.collect.Iterables;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Operator;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Narrows a scan to the key ranges of the partitions that a predicate may match. */
final class PartitionRanges {
  private static final int MAX_PREFIX_COUNT = 4096;

  private PartitionRanges() {}

  /** Returns sorted, disjoint, non-empty ranges that hold every file which may match. */
  static List<KeyRange> computeRanges(BoundPredicate predicate, List<Integer> partitionFieldIds) {
    List<Partition> prefixes = List.of(Partition.EMPTY);
    List<KeyRange> ranges = new ArrayList<>();
    for (int fieldId : partitionFieldIds) {
      List<ValueRange> valueRanges = ValueRange.extractRanges(predicate, fieldId);
      if (prefixes.size() > 1 && (long) prefixes.size() * valueRanges.size() > MAX_PREFIX_COUNT) {
        break;
      }
      // Only a field with a single value leaves the next field sorted.
      List<Partition> longerPrefixes = new ArrayList<>();
      for (Partition prefix : prefixes) {
        for (ValueRange range : valueRanges) {
          if (range.isPoint()) {
            longerPrefixes.add(prefix.appendValue(fieldId, range.lower()));
          } else {
            ranges.add(coverValues(prefix, fieldId, range));
          }
        }
      }
      prefixes = longerPrefixes;
    }
    prefixes.forEach(prefix -> ranges.add(coverPartitions(prefix, prefix)));
    return coalesceRanges(ranges);
  }

  /**
   * Returns true only if every file in the result of {@link #computeRanges} may match. That holds
   * for the usual dashboard: values, or a closed interval, of the first partition field.
   */
  static boolean areExact(BoundPredicate predicate, List<Integer> partitionFieldIds) {
    if (predicate.equals(BoundPredicate.ALWAYS_TRUE)) {
      return true;
    }
    int fieldId = partitionFieldIds.isEmpty() ? -1 : partitionFieldIds.get(0);
    if (predicate instanceof BoundPredicate.In in) {
      return in.fieldId() == fieldId && !in.negated() && !in.floatingPoint();
    }
    // Without a lower limit, the range would include the NULL partition.
    return predicate instanceof BoundPredicate.And and
        && Iterables.any(
            and.children(), child -> isLimit(child, fieldId, Operator.GREATER_THAN_OR_EQUAL))
        && Iterables.all(
            and.children(),
            child ->
                isLimit(child, fieldId, Operator.GREATER_THAN_OR_EQUAL)
                    || isLimit(child, fieldId, Operator.LESS_THAN_OR_EQUAL));
  }

  private static boolean isLimit(BoundPredicate predicate, int fieldId, Operator operator) {
    return predicate instanceof BoundPredicate.Comparison comparison
        && comparison.fieldId() == fieldId
        && comparison.operator() == operator
        && !comparison.floatingPoint();
  }

  /** Returns the range from {@code first} through all partitions that start with {@code last}. */
  static KeyRange coverPartitions(Partition first, Partition last) {
    return KeyRange.coverPrefixes(first.toSortKeyPrefix(), last.toSortKeyPrefix());
  }

  private static KeyRange coverValues(Partition prefix, int fieldId, ValueRange range) {
    Value lower = range.lower();
    Value upper = range.upper();
    return coverPartitions(
        lower == null ? prefix : prefix.appendValue(fieldId, lower),
        upper == null ? prefix : prefix.appendValue(fieldId, upper));
  }

  private static List<KeyRange> coalesceRanges(List<KeyRange> ranges) {
    ranges.removeIf(KeyRange::isEmpty);
    ranges.sort((left, right) -> Arrays.compareUnsigned(left.start(), right.start()));
    List<KeyRange> disjoint = new ArrayList<>();
    for (KeyRange range : ranges) {
      int last = disjoint.size() - 1;
      if (last < 0 || !disjoint.get(last).overlapsRange(range)) {
        disjoint.add(range);
      } else if (KeyRange.isBefore(disjoint.get(last).end(), range.end())) {
        disjoint.set(last, new KeyRange(disjoint.get(last).start(), range.end()));
      }
    }
    return disjoint;
  }
}
