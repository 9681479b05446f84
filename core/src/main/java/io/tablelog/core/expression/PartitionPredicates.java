package io.tablelog.core.expression;

import com.google.common.collect.BoundType;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import com.google.common.collect.SetMultimap;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.Value;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;

/** Derives conditions on source columns from partition values. */
public final class PartitionPredicates {
  private PartitionPredicates() {}

  /**
   * Returns a predicate that matches exactly the rows that belong in one of {@code partitions}.
   * Files of another specification may hold such rows too.
   */
  public static Predicate matchPartitions(Schema schema, Collection<Partition> partitions) {
    return Predicates.or(
        Multimaps.index(partitions, Partition::getSpec).asMap().entrySet().stream()
            .map(entry -> matchValues(schema, entry.getKey().fields(), 0, entry.getValue()))
            .toList());
  }

  /** Returns a short predicate that matches at least the partitions of {@code files}. */
  public static BoundPredicate coverFiles(Collection<DataFile> files) {
    Map<PartitionSpec, SetMultimap<PartitionField, Value>> valuesBySpec = new LinkedHashMap<>();
    for (Partition partition :
        ImmutableSet.copyOf(Iterables.transform(files, DataFile::getPartition))) {
      PartitionSpec spec = partition.getSpec();
      SetMultimap<PartitionField, Value> values =
          valuesBySpec.computeIfAbsent(spec, unused -> LinkedHashMultimap.create());
      for (int index = 0; index < spec.fields().size(); index++) {
        Value value = partition.getValue(index);
        if (value != null) {
          values.put(spec.fields().get(index), value);
        }
      }
    }
    return files.isEmpty()
        ? BoundPredicate.ALWAYS_TRUE
        : BoundPredicate.or(
            valuesBySpec.values().stream()
                .map(
                    values ->
                        BoundPredicate.and(
                            values.keySet().stream()
                                .map(
                                    field ->
                                        coverValuesOrNull(field, List.copyOf(values.get(field))))
                                .toList()))
                .toList());
  }

  private static BoundPredicate coverValuesOrNull(PartitionField field, List<Value> values) {
    int fieldId = field.sourceId();
    List<BoundPredicate> terms = new ArrayList<>();
    if (field.isIdentity()) {
      terms.add(
          new BoundPredicate.In(fieldId, values, /* negated= */ false, /* floatingPoint= */ false));
    } else if (field.transform().isBucket()) {
      terms.add(new BoundPredicate.InBuckets(field, values, /* negated= */ false));
    } else {
      for (Value value : values) {
        terms.add(
            BoundPredicate.and(
                listLimits(
                    field,
                    value,
                    (operator, limit) ->
                        new BoundPredicate.Comparison(
                            fieldId, operator, limit, /* floatingPoint= */ false))));
      }
    }
    terms.add(new BoundPredicate.IsNull(fieldId, /* negated= */ false));
    return BoundPredicate.or(terms);
  }

  /** Matches the values of {@code partitions} from the field at {@code index} on. */
  private static Predicate matchValues(
      Schema schema, List<PartitionField> fields, int index, Collection<Partition> partitions) {
    if (fields.isEmpty()) {
      return Predicates.alwaysTrue();
    }
    PartitionField field = fields.get(index);
    String column = schema.getField(field.sourceId()).name();
    Map<Optional<Value>, Collection<Partition>> partitionsByValue =
        Multimaps.index(partitions, partition -> Optional.ofNullable(partition.getValue(index)))
            .asMap();
    if (index == fields.size() - 1) {
      return matchAnyValue(field, column, partitionsByValue.keySet());
    }
    return Predicates.or(
        partitionsByValue.entrySet().stream()
            .map(
                entry ->
                    Predicates.and(
                        matchAnyValue(field, column, Set.of(entry.getKey())),
                        matchValues(schema, fields, index + 1, entry.getValue())))
            .toList());
  }

  private static Predicate matchAnyValue(
      PartitionField field, String column, Set<Optional<Value>> valuesOrNull) {
    List<Value> values = valuesOrNull.stream().flatMap(Optional::stream).toList();
    List<Predicate> terms = new ArrayList<>();
    if (valuesOrNull.contains(Optional.<Value>empty())) {
      terms.add(Predicates.isNull(column));
    }
    if (field.isIdentity()) {
      terms.add(Predicates.in(column, values));
    } else if (!field.transform().isBucket()) {
      for (Value value : values) {
        terms.add(
            Predicates.and(
                listLimits(
                    field,
                    value,
                    (operator, limit) -> new Predicate.Comparison(column, operator, limit))));
      }
    } else if (!values.isEmpty()) {
      terms.add(
          new Predicate.InBuckets(
              column,
              field.parameter(),
              Lists.transform(values, value -> Math.toIntExact(value.toLong()))));
    }
    return Predicates.or(terms);
  }

  /**
   * Returns the comparisons that hold for exactly the source values of the partition {@code value}.
   */
  private static <T> List<T> listLimits(
      PartitionField field, Value value, BiFunction<Operator, Value, T> createComparison) {
    Range<Value> range = field.computeSourceRange(value);
    T lower = createComparison.apply(Operator.GREATER_THAN_OR_EQUAL, range.lowerEndpoint());
    if (!range.hasUpperBound()) {
      return List.of(lower);
    }
    Operator operator =
        range.upperBoundType() == BoundType.OPEN ? Operator.LESS_THAN : Operator.LESS_THAN_OR_EQUAL;
    return List.of(lower, createComparison.apply(operator, range.upperEndpoint()));
  }
}
