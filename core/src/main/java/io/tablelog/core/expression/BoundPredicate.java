package io.tablelog.core.expression;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSortedSet;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.Value;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A predicate over field ids and encoded values, with negation pushed into the leaves. It stays
 * valid when columns are renamed or widened.
 */
public sealed interface BoundPredicate extends ConstantPredicates, Serializable {

  /** The limit on nesting, which is below the recursion limit of protobuf decoders. */
  int MAX_DEPTH = 64;

  /**
   * Returns false only if no row of {@code file} matches. Missing statistics mean that any value
   * may be present.
   */
  default boolean mayMatch(DataFile file) {
    return StatisticsEvaluator.mayMatch(this, file);
  }

  /**
   * Like {@link #mayMatch(DataFile)} for any {@code rowCount} rows (-1 if unknown), such as those
   * of many files, that {@code statisticsByFieldId} describes.
   */
  default boolean mayMatch(
      IntFunction<@Nullable ColumnStatistics> statisticsByFieldId, long rowCount) {
    return StatisticsEvaluator.mayMatch(this, statisticsByFieldId, rowCount);
  }

  /** Returns true only if every row of {@code file} matches. */
  default boolean mustMatch(DataFile file) {
    return StatisticsEvaluator.mustMatch(this, file);
  }

  /** Returns the ids of the fields that this predicate reads. */
  default SortedSet<Integer> getFieldIds() {
    SortedSet<Integer> fieldIds = new TreeSet<>();
    if (this instanceof Leaf leaf) {
      fieldIds.add(leaf.fieldId());
    } else {
      ((Junction) this).children().forEach(child -> fieldIds.addAll(child.getFieldIds()));
    }
    return fieldIds;
  }

  /** Creates a conjunction, flattened and without constant children. */
  static BoundPredicate and(Collection<? extends BoundPredicate> predicates) {
    List<BoundPredicate> children = new ArrayList<>();
    for (BoundPredicate child : predicates) {
      if (child.equals(ALWAYS_FALSE)) {
        return ALWAYS_FALSE;
      }
      children.addAll(child instanceof And and ? and.children() : List.of(child));
    }
    return children.size() == 1 ? children.get(0) : new And(children);
  }

  /** Creates a disjunction, flattened and without constant children. */
  static BoundPredicate or(Collection<? extends BoundPredicate> predicates) {
    List<BoundPredicate> children = new ArrayList<>();
    for (BoundPredicate child : predicates) {
      if (child.equals(ALWAYS_TRUE)) {
        return ALWAYS_TRUE;
      }
      children.addAll(child instanceof Or or ? or.children() : List.of(child));
    }
    return children.size() == 1 ? children.get(0) : new Or(children);
  }

  /** Like {@link #or}, but matches all rows if the disjunction would exceed {@link #MAX_DEPTH}. */
  static BoundPredicate coverPredicates(Collection<? extends BoundPredicate> predicates) {
    BoundPredicate disjunction = or(predicates);
    return computeDepth(disjunction) <= MAX_DEPTH ? disjunction : ALWAYS_TRUE;
  }

  private static int computeDepth(BoundPredicate predicate) {
    return predicate instanceof Junction junction
        ? 1 + junction.children().stream().mapToInt(BoundPredicate::computeDepth).max().orElse(0)
        : 1;
  }

  /** A condition on one field. */
  sealed interface Leaf extends BoundPredicate {
    int fieldId();
  }

  /** A combination of conditions. */
  sealed interface Junction extends BoundPredicate {
    List<BoundPredicate> children();
  }

  /** {@code field operator value}; {@code floatingPoint} says whether the field can hold NaN. */
  record Comparison(int fieldId, Operator operator, Value value, boolean floatingPoint)
      implements Leaf {}

  /** {@code field [NOT] IN (values)}, which includes equality. Values are sorted and distinct. */
  record In(int fieldId, List<Value> values, boolean negated, boolean floatingPoint)
      implements Leaf {
    public In {
      checkArgument(!values.isEmpty(), "IN on field id=%s has no values", fieldId);
      values = ImmutableSortedSet.copyOf(values).asList();
    }
  }

  /** {@code bucket(count, field) [NOT] IN (buckets)}. Buckets are sorted and distinct. */
  record InBuckets(PartitionField field, List<Value> buckets, boolean negated) implements Leaf {
    public InBuckets {
      checkArgument(field.transform().isBucket(), "field=%s is not a bucket transform", field);
      checkArgument(!buckets.isEmpty(), "IN on %s has no values", field);
      buckets = ImmutableSortedSet.copyOf(buckets).asList();
    }

    @Override
    public int fieldId() {
      return field.sourceId();
    }

    /** Returns whether a row matches in which the field has {@code value}. */
    public boolean acceptsValue(Value value) {
      return acceptsBucket(field.applyTransform(value));
    }

    boolean acceptsBucket(Value bucket) {
      return (Collections.binarySearch(buckets, bucket) >= 0) != negated;
    }
  }

  /** {@code field IS [NOT] NULL}. */
  record IsNull(int fieldId, boolean negated) implements Leaf {}

  /** A conjunction, which is true if it has no children. */
  record And(List<BoundPredicate> children) implements Junction {
    public And {
      children = List.copyOf(children);
    }
  }

  /** A disjunction, which is false if it has no children. */
  record Or(List<BoundPredicate> children) implements Junction {
    public Or {
      children = List.copyOf(children);
    }
  }
}
