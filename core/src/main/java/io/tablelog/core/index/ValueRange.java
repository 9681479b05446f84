package io.tablelog.core.index;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Operator;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.PartitionTransform;
import io.tablelog.core.schema.Value;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A necessary condition for a file to match: its upper bound is at least {@code lower}, and its
 * lower bound is at most {@code upper}. A file that may hold NaN has no upper bound. The range can
 * be inverted and still be satisfied, by a file whose bounds span it.
 *
 * @param lower null if unlimited
 * @param upper null if unlimited
 */
record ValueRange(@Nullable Value lower, @Nullable Value upper) {
  static final ValueRange ALL = new ValueRange(null, null);

  /** Returns ranges of one field, one of which every file that may match satisfies. */
  static List<ValueRange> extractRanges(BoundPredicate predicate, int fieldId) {
    return combineRanges(predicate, leaf -> extractLeafRanges(leaf, fieldId));
  }

  /** Returns ranges, one of which holds the value of {@code field} in every file that may match. */
  static List<ValueRange> projectRanges(BoundPredicate predicate, PartitionField field) {
    return combineRanges(predicate, leaf -> projectLeaf(leaf, field));
  }

  private static List<ValueRange> combineRanges(
      BoundPredicate predicate, Function<BoundPredicate, List<ValueRange>> leafRanges) {
    if (predicate instanceof BoundPredicate.And and) {
      List<ValueRange> ranges = List.of(ALL);
      for (BoundPredicate child : and.children()) {
        ranges = intersectRanges(ranges, combineRanges(child, leafRanges));
      }
      return ranges;
    }
    if (predicate instanceof BoundPredicate.Or or) {
      List<ValueRange> ranges = new ArrayList<>();
      or.children().forEach(child -> ranges.addAll(combineRanges(child, leafRanges)));
      return ranges.contains(ALL) ? List.of(ALL) : ranges;
    }
    return leafRanges.apply(predicate);
  }

  private static List<ValueRange> projectLeaf(BoundPredicate leaf, PartitionField field) {
    if (leaf instanceof BoundPredicate.InBuckets in && in.field().equals(field) && !in.negated()) {
      return in.buckets().stream().map(bucket -> new ValueRange(bucket, bucket)).toList();
    }
    List<ValueRange> ranges = extractLeafRanges(leaf, field.sourceId());
    if (field.isIdentity()) {
      return ranges;
    }
    // The exclusive end of a day must not select the next day, or the range would be no point.
    if (leaf instanceof BoundPredicate.Comparison comparison
        && comparison.fieldId() == field.sourceId()
        && comparison.operator() == Operator.LESS_THAN
        && (field.transform().isTemporal()
            || field.transform() == PartitionTransform.TRUNCATE_NUMBER)) {
      Value predecessor =
          Value.ofBigInteger(comparison.value().toBigInteger().subtract(BigInteger.ONE));
      ranges = List.of(new ValueRange(null, predecessor));
    }
    return ranges.stream().map(range -> range.applyTransform(field)).distinct().toList();
  }

  private ValueRange applyTransform(PartitionField field) {
    return field.transform().isBucket() && !isPoint()
        ? ALL
        : new ValueRange(
            lower == null ? null : field.applyTransform(lower),
            upper == null ? null : field.applyTransform(upper));
  }

  private static List<ValueRange> extractLeafRanges(BoundPredicate predicate, int fieldId) {
    if (predicate instanceof BoundPredicate.In in && in.fieldId() == fieldId && !in.negated()) {
      return in.floatingPoint() && in.values().contains(Value.NAN)
          ? List.of(ALL)
          : in.values().stream().map(value -> new ValueRange(value, value)).toList();
    }
    if (predicate instanceof BoundPredicate.Comparison comparison
        && comparison.fieldId() == fieldId
        && !(comparison.floatingPoint() && comparison.value().compareTo(Value.NAN) >= 0)) {
      return List.of(
          comparison.operator().isUpperLimit()
              ? new ValueRange(null, comparison.value())
              : new ValueRange(comparison.value(), null));
    }
    return List.of(ALL);
  }

  /** Returns whether a condition in {@code predicate} treats {@code fieldId} as floating point. */
  static boolean isFloatingPoint(BoundPredicate predicate, int fieldId) {
    if (predicate instanceof BoundPredicate.Junction junction) {
      return junction.children().stream().anyMatch(child -> isFloatingPoint(child, fieldId));
    }
    return ((BoundPredicate.Leaf) predicate).fieldId() == fieldId
        && ((predicate instanceof BoundPredicate.In in && in.floatingPoint())
            || (predicate instanceof BoundPredicate.Comparison leaf && leaf.floatingPoint()));
  }

  boolean isPoint() {
    return lower != null && lower.equals(upper);
  }

  private static List<ValueRange> intersectRanges(List<ValueRange> left, List<ValueRange> right) {
    List<ValueRange> shorter = left.size() <= right.size() ? left : right;
    List<ValueRange> longer = left.size() <= right.size() ? right : left;
    // Either list alone is a necessary condition, which avoids a quadratic product.
    return shorter.size() == 1
        ? longer.stream().map(shorter.get(0)::intersectRange).toList()
        : shorter;
  }

  private ValueRange intersectRange(ValueRange other) {
    return new ValueRange(
        lower == null || (other.lower != null && other.lower.compareTo(lower) > 0)
            ? other.lower
            : lower,
        upper == null || (other.upper != null && other.upper.compareTo(upper) < 0)
            ? other.upper
            : upper);
  }
}
