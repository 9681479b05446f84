package io.tablelog.core.expression;

import io.tablelog.core.expression.BoundPredicate.Comparison;
import io.tablelog.core.expression.BoundPredicate.In;
import io.tablelog.core.expression.BoundPredicate.InBuckets;
import io.tablelog.core.expression.BoundPredicate.IsNull;
import io.tablelog.core.expression.BoundPredicate.Leaf;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Value;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates predicates against statistics. Bounds need not be values of the file, and exclude NaN,
 * so a column is treated as three sets that may each be present: nulls, NaNs and bounded values.
 */
final class StatisticsEvaluator {
  /** Not generic, because a generic function would cast its argument to an interface. */
  private interface LeafTest {
    boolean testLeaf(Leaf leaf);
  }

  private StatisticsEvaluator() {}

  static boolean mayMatch(BoundPredicate predicate, DataFile file) {
    return evaluateLeaves(predicate, leaf -> evaluateLeaf(leaf, file, false));
  }

  static boolean mustMatch(BoundPredicate predicate, DataFile file) {
    return evaluateLeaves(predicate, leaf -> evaluateLeaf(leaf, file, true));
  }

  static boolean mayMatch(
      BoundPredicate predicate,
      IntFunction<@Nullable ColumnStatistics> statisticsByFieldId,
      long rowCount) {
    return evaluateLeaves(
        predicate,
        leaf -> evaluateLeaf(leaf, statisticsByFieldId.apply(leaf.fieldId()), rowCount, false));
  }

  private static boolean evaluateLeaves(BoundPredicate predicate, LeafTest test) {
    // These tests name classes. Before Java 23, a test against an interface writes to a per-class
    // cache, on which concurrent scans contend.
    if (predicate instanceof BoundPredicate.And and) {
      return !containsResult(and.children(), test, false);
    }
    if (predicate instanceof BoundPredicate.Or or) {
      return containsResult(or.children(), test, true);
    }
    if (predicate instanceof In in) {
      return test.testLeaf(in);
    }
    if (predicate instanceof Comparison comparison) {
      return test.testLeaf(comparison);
    }
    return predicate instanceof IsNull isNull
        ? test.testLeaf(isNull)
        : test.testLeaf((InBuckets) predicate);
  }

  private static boolean containsResult(
      List<BoundPredicate> predicates, LeafTest test, boolean result) {
    for (int index = 0; index < predicates.size(); index++) {
      if (evaluateLeaves(predicates.get(index), test) == result) {
        return true;
      }
    }
    return false;
  }

  private static boolean evaluateLeaf(Leaf leaf, DataFile file, boolean everyRow) {
    int fieldId = leaf.fieldId();
    Partition partition = file.getPartition();
    int index = partition.indexOf(fieldId);
    if (index < 0) {
      boolean isDecidedByTransform =
          partition.hasMatchingField(
              fieldId,
              (field, value) ->
                  everyRow
                      ? PartitionProjection.mustMatch(leaf, field, value)
                      : !PartitionProjection.mayMatch(leaf, field, value));
      return isDecidedByTransform
          ? everyRow
          : evaluateLeaf(leaf, file.findStatistics(fieldId), file.getPhysicalRowCount(), everyRow);
    }
    // An identity value acts as a single row, so every file of a partition has the same result.
    Value value = partition.getValue(index);
    ColumnStatistics statistics =
        new ColumnStatistics(fieldId, value == null ? 1 : 0, 0, value, value);
    return evaluateLeaf(leaf, statistics, 1, everyRow);
  }

  private static boolean evaluateLeaf(
      Leaf leaf, @Nullable ColumnStatistics statistics, long rowCount, boolean everyRow) {
    if (statistics == null) {
      return !everyRow;
    }
    if (!everyRow) {
      return mayHaveResult(leaf, true, statistics, rowCount);
    }
    return (leaf instanceof IsNull || statistics.nullCount() == 0)
        && !mayHaveResult(leaf, false, statistics, rowCount);
  }

  /** Returns whether {@code leaf} may evaluate to {@code result}, not to NULL, for some row. */
  private static boolean mayHaveResult(
      Leaf leaf, boolean result, ColumnStatistics statistics, long rowCount) {
    boolean mayHaveValues = rowCount <= 0 || statistics.nullCount() != rowCount;
    if (leaf instanceof IsNull isNull) {
      return isNull.negated() == result ? mayHaveValues : statistics.nullCount() != 0;
    }
    if (!mayHaveValues) {
      return false;
    }
    if (leaf instanceof In in) {
      return in.negated() == result
          ? mayContainOther(in, statistics)
          : mayContainAny(in, statistics);
    }
    if (leaf instanceof InBuckets) {
      return true;
    }
    Comparison comparison = (Comparison) leaf;
    Operator operator = result ? comparison.operator() : comparison.operator().getNegation();
    if (comparison.floatingPoint()
        && statistics.nanCount() != 0
        && operator.acceptsComparison(Value.NAN.compareTo(comparison.value()))) {
      return true;
    }
    Value bound = operator.isUpperLimit() ? statistics.lowerBound() : statistics.upperBound();
    return bound == null || operator.acceptsComparison(bound.compareTo(comparison.value()));
  }

  private static boolean mayContainAny(In in, ColumnStatistics statistics) {
    if (in.floatingPoint() && statistics.nanCount() != 0 && containsValue(in, Value.NAN)) {
      return true;
    }
    Value lower = statistics.lowerBound();
    Value upper = statistics.upperBound();
    int searchResult = lower == null ? 0 : Collections.binarySearch(in.values(), lower);
    int firstIndex = searchResult >= 0 ? searchResult : -searchResult - 1;
    return firstIndex < in.values().size()
        && (upper == null || in.values().get(firstIndex).compareTo(upper) <= 0);
  }

  private static boolean mayContainOther(In in, ColumnStatistics statistics) {
    if (in.floatingPoint() && statistics.nanCount() != 0 && !containsValue(in, Value.NAN)) {
      return true;
    }
    Value lower = statistics.lowerBound();
    return lower == null || !lower.equals(statistics.upperBound()) || !containsValue(in, lower);
  }

  private static boolean containsValue(In in, Value value) {
    return Collections.binarySearch(in.values(), value) >= 0;
  }
}
