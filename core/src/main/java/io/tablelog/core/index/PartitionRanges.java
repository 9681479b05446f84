package io.tablelog.core.index;

import com.google.common.collect.Iterables;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Operator;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.PartitionSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Narrows a scan to the key ranges of the partitions that a predicate may match. */
final class PartitionRanges {
  private static final int MAX_PREFIX_COUNT = 4096;

  /** The keys that start with a partition's terminator, and so have no partition field. */
  private static final KeyRange UNPARTITIONED_RANGE = new KeyRange(new byte[0], new byte[] {1});

  private PartitionRanges() {}

  /** Returns sorted, disjoint, non-empty ranges that hold every file which may match. */
  static List<KeyRange> computeRanges(BoundPredicate predicate, List<PartitionSpec> specs) {
    if (predicate.equals(BoundPredicate.ALWAYS_TRUE)) {
      return List.of(KeyRange.ALL);
    }
    List<KeyRange> ranges = new ArrayList<>();
    for (PartitionSpec spec : specs) {
      if (spec.isPartitioned()) {
        addRanges(predicate, spec, ranges);
      } else {
        ranges.add(UNPARTITIONED_RANGE);
      }
    }
    return coalesceRanges(ranges);
  }

  private static void addRanges(
      BoundPredicate predicate, PartitionSpec spec, List<KeyRange> ranges) {
    List<Partition> prefixes = List.of(Partition.EMPTY);
    for (PartitionField field : spec.fields()) {
      List<ValueRange> valueRanges = ValueRange.projectRanges(predicate, field);
      if (prefixes.size() > 1 && (long) prefixes.size() * valueRanges.size() > MAX_PREFIX_COUNT) {
        break;
      }
      // Only a field with a single value leaves the next field sorted.
      List<Partition> longerPrefixes = new ArrayList<>();
      for (Partition prefix : prefixes) {
        for (ValueRange range : valueRanges) {
          if (range.isPoint()) {
            longerPrefixes.add(prefix.appendValue(field, range.lower()));
          } else {
            ranges.add(coverValues(prefix, field, range));
          }
        }
      }
      prefixes = longerPrefixes;
    }
    prefixes.forEach(prefix -> ranges.add(coverPartitions(prefix, prefix)));
  }

  /**
   * Returns true only if every file in the result of {@link #computeRanges} may match. That holds
   * for the usual dashboard: values, or a closed interval, of the identity field with which all
   * {@code specs} start.
   */
  static boolean areExact(BoundPredicate predicate, List<PartitionSpec> specs) {
    if (predicate.equals(BoundPredicate.ALWAYS_TRUE)) {
      return true;
    }
    int fieldId = specs.isEmpty() ? -1 : getLeadingIdentityId(specs.get(0));
    if (!Iterables.all(specs, spec -> getLeadingIdentityId(spec) == fieldId)) {
      return false;
    }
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

  private static int getLeadingIdentityId(PartitionSpec spec) {
    return spec.isPartitioned() && spec.fields().get(0).isIdentity()
        ? spec.fields().get(0).sourceId()
        : -1;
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

  /** Excludes the specifications in which another field follows {@code prefix}. */
  private static KeyRange coverValues(Partition prefix, PartitionField field, ValueRange range) {
    byte[] start = prefix.appendValue(field, range.lower()).toSortKeyPrefix();
    byte[] last = prefix.appendValue(field, range.upper()).toSortKeyPrefix();
    // Without its last byte, the key of NULL is a prefix of the keys of all values.
    return KeyRange.coverPrefixes(
        start, range.upper() == null ? Arrays.copyOf(last, last.length - 1) : last);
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
