package io.tablelog.client;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Value;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** Derives a predicate from partition values. */
final class PartitionPredicates {
  private PartitionPredicates() {}

  /** Returns a predicate that matches at least the partitions of {@code files}. */
  static BoundPredicate coverFiles(Collection<DataFile> files) {
    SetMultimap<Integer, Value> valuesByFieldId = LinkedHashMultimap.create();
    for (DataFile file : files) {
      Partition partition = file.getPartition();
      for (int fieldId : partition.getFieldIds()) {
        Value value = partition.getValue(partition.indexOf(fieldId));
        if (value != null) {
          valuesByFieldId.put(fieldId, value);
        }
      }
    }
    return BoundPredicate.and(
        valuesByFieldId.keySet().stream()
            .map(fieldId -> matchValuesOrNull(fieldId, valuesByFieldId.get(fieldId)))
            .toList());
  }

  private static BoundPredicate matchValuesOrNull(int fieldId, Set<Value> values) {
    return BoundPredicate.or(
        List.of(
            new BoundPredicate.In(
                fieldId, List.copyOf(values), /* negated= */ false, /* floatingPoint= */ false),
            new BoundPredicate.IsNull(fieldId, /* negated= */ false)));
  }
}
