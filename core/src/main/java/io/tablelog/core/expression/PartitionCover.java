package io.tablelog.core.expression;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.Value;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * A superset of the partitions in which a predicate may match rows, field by field. Predicates with
 * disjoint covers match no file of the specification in common. Immutable.
 */
public final class PartitionCover {
  /** The values of one partition field. */
  private record Values(RangeSet<Value> ranges, boolean hasNull) {
    static final Values ALL = new Values(ImmutableRangeSet.of(Range.all()), true);

    boolean intersectsValues(Values other) {
      if (ranges.asRanges().size() > other.ranges.asRanges().size()) {
        return other.intersectsValues(this);
      }
      return (hasNull && other.hasNull)
          || ranges.asRanges().stream().anyMatch(other.ranges::intersects);
    }
  }

  private final Map<PartitionField, Values> valuesByField = new LinkedHashMap<>();

  public PartitionCover(BoundPredicate predicate, PartitionSpec spec) {
    for (PartitionField field : spec.fields()) {
      try {
        valuesByField.put(field, projectPredicate(predicate, field));
      } catch (IllegalArgumentException mistypedLiteral) {
        valuesByField.put(field, Values.ALL);
      }
    }
  }

  /** Returns false only if a field that both covers have separates them. */
  public boolean mayOverlap(PartitionCover other) {
    return valuesByField.entrySet().stream()
        .allMatch(
            entry ->
                entry
                    .getValue()
                    .intersectsValues(
                        other.valuesByField.getOrDefault(entry.getKey(), Values.ALL)));
  }

  private static Values projectPredicate(BoundPredicate predicate, PartitionField field) {
    if (predicate instanceof BoundPredicate.Leaf leaf) {
      return leaf.fieldId() == field.sourceId() ? projectLeaf(leaf, field) : Values.ALL;
    }
    boolean isConjunction = predicate instanceof BoundPredicate.And;
    RangeSet<Value> ranges = TreeRangeSet.create();
    boolean hasNull = isConjunction;
    if (isConjunction) {
      ranges.add(Range.all());
    }
    for (BoundPredicate child : ((BoundPredicate.Junction) predicate).children()) {
      Values values = projectPredicate(child, field);
      if (isConjunction) {
        ranges.removeAll(values.ranges().complement());
        hasNull &= values.hasNull();
      } else {
        ranges.addAll(values.ranges());
        hasNull |= values.hasNull();
      }
    }
    return new Values(ranges, hasNull);
  }

  private static Values projectLeaf(BoundPredicate.Leaf leaf, PartitionField field) {
    if (leaf instanceof BoundPredicate.IsNull isNull && !isNull.negated()) {
      return new Values(ImmutableRangeSet.of(), true);
    }
    if (leaf instanceof BoundPredicate.In in && !in.negated()) {
      return collectValues(in.values(), field::applyTransform);
    }
    if (leaf instanceof BoundPredicate.InBuckets in && !in.negated() && in.field().equals(field)) {
      return collectValues(in.buckets(), UnaryOperator.identity());
    }
    if (leaf instanceof BoundPredicate.Comparison comparison && !field.transform().isBucket()) {
      Value bound = field.applyTransform(comparison.value());
      boolean includesBound = PartitionProjection.mayMatch(comparison, field, bound);
      Range<Value> range =
          comparison.operator().isUpperLimit()
              ? includesBound ? Range.atMost(bound) : Range.lessThan(bound)
              : includesBound ? Range.atLeast(bound) : Range.greaterThan(bound);
      return new Values(ImmutableRangeSet.of(range), false);
    }
    return Values.ALL;
  }

  private static Values collectValues(List<Value> values, UnaryOperator<Value> transform) {
    RangeSet<Value> ranges = TreeRangeSet.create();
    values.forEach(value -> ranges.add(Range.singleton(transform.apply(value))));
    return new Values(ranges, false);
  }
}
