package io.tablelog.core.expression;

import com.google.common.collect.BoundType;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.MapMaker;
import com.google.common.collect.Range;
import io.tablelog.core.expression.BoundPredicate.Comparison;
import io.tablelog.core.expression.BoundPredicate.In;
import io.tablelog.core.expression.BoundPredicate.InBuckets;
import io.tablelog.core.expression.BoundPredicate.IsNull;
import io.tablelog.core.expression.BoundPredicate.Leaf;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.Value;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import org.jspecify.annotations.Nullable;

/** Decides a condition on a source column from the value of one partition transform. */
final class PartitionProjection {
  private static final int MAX_UNCACHED_VALUE_COUNT = 4;

  /** The buckets of long IN lists, by the list's identity, so that no scan hashes them per file. */
  private static final ConcurrentMap<In, Map<PartitionField, Set<Value>>> BUCKETS =
      new MapMaker().weakKeys().makeMap();

  private PartitionProjection() {}

  /** The inclusive projection: false only if no row with the partition {@code value} matches. */
  static boolean mayMatch(Leaf leaf, PartitionField field, @Nullable Value value) {
    return value == null ? acceptsNull(leaf) : mayHaveResult(leaf, true, field, value);
  }

  /** The strict projection: true only if every row with the partition {@code value} matches. */
  static boolean mustMatch(Leaf leaf, PartitionField field, @Nullable Value value) {
    return value == null ? acceptsNull(leaf) : !mayHaveResult(leaf, false, field, value);
  }

  private static boolean acceptsNull(Leaf leaf) {
    return leaf instanceof IsNull isNull && !isNull.negated();
  }

  private static boolean mayHaveResult(
      Leaf leaf, boolean result, PartitionField field, Value value) {
    if (leaf instanceof IsNull isNull) {
      return isNull.negated() == result;
    }
    if (leaf instanceof InBuckets in) {
      return !in.field().equals(field) || in.acceptsBucket(value) == result;
    }
    if (field.transform().isBucket()) {
      return !(leaf instanceof In in) || in.negated() == result || mayHaveBucket(in, field, value);
    }
    Range<Value> range = field.computeSourceRange(value);
    Value lower = range.lowerEndpoint();
    if (leaf instanceof In in) {
      int index = Collections.binarySearch(in.values(), lower);
      return in.negated() == result
          ? index < 0 || !range.equals(Range.singleton(lower))
          : index >= 0 || (~index < in.values().size() && range.contains(in.values().get(~index)));
    }
    Comparison comparison = (Comparison) leaf;
    Operator operator = result ? comparison.operator() : comparison.operator().getNegation();
    if (operator.isUpperLimit()) {
      return operator.acceptsComparison(lower.compareTo(comparison.value()));
    }
    if (!range.hasUpperBound()) {
      return true;
    }
    int order = range.upperEndpoint().compareTo(comparison.value());
    return range.upperBoundType() == BoundType.OPEN ? order > 0 : operator.acceptsComparison(order);
  }

  private static boolean mayHaveBucket(In in, PartitionField field, Value bucket) {
    try {
      if (in.values().size() <= MAX_UNCACHED_VALUE_COUNT) {
        return Iterables.any(in.values(), value -> field.applyTransform(value).equals(bucket));
      }
      return BUCKETS
          .computeIfAbsent(in, unused -> new ConcurrentHashMap<>())
          .computeIfAbsent(
              field, unused -> Set.copyOf(Lists.transform(in.values(), field::applyTransform)))
          .contains(bucket);
    } catch (IllegalArgumentException mistyped) {
      // A reservation with a literal of another type must not fail other writers' commits.
      return true;
    }
  }
}
