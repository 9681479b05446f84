package io.tablelog.sequencer.index;

import com.google.common.primitives.ImmutableIntArray;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.batch.ScalarVector;
import io.tablelog.parquet.copy.RowOrder;
import io.tablelog.parquet.read.PageBounds;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The keys of a search that one partition may hold. Thread-safe. */
final class KeySelection {
  private record SortedKeys(List<Value> values, ImmutableIntArray keyNumbers) {}

  private final KeySet keys;
  private final ImmutableIntArray keyNumbers;
  private final Map<Integer, SortedKeys> sortedByColumn = new ConcurrentHashMap<>();

  KeySelection(KeySet keys, ImmutableIntArray keyNumbers) {
    this.keys = keys;
    this.keyNumbers = keyNumbers;
  }

  KeySet getKeys() {
    return keys;
  }

  /** Returns the numbers of the keys whose value in {@code column} is within {@code bounds}. */
  ImmutableIntArray selectKeys(int column, PageBounds bounds) {
    Value lower = bounds.lower();
    Value upper = bounds.upper();
    if (lower == null || upper == null) {
      return keyNumbers;
    }
    SortedKeys sorted = sortedByColumn.computeIfAbsent(column, this::sortKeys);
    return sorted
        .keyNumbers()
        .subArray(
            ~Collections.binarySearch(
                sorted.values(), lower, (value, bound) -> value.compareTo(bound) < 0 ? -1 : 1),
            ~Collections.binarySearch(
                sorted.values(), upper, (value, bound) -> value.compareTo(bound) <= 0 ? -1 : 1));
  }

  private SortedKeys sortKeys(int column) {
    RowBatch selected = new RowBatch(keys.getKeys().getFields());
    selected.appendSelection(keys.getKeys(), keyNumbers.toArray(), 0, keyNumbers.length());
    int[] order = new RowOrder(new int[] {column}).sortRows(selected);
    return new SortedKeys(
        Arrays.stream(order)
            .mapToObj(((ScalarVector) selected.getColumn(column))::getValue)
            .toList(),
        ImmutableIntArray.copyOf(Arrays.stream(order).map(keyNumbers::get)));
  }
}
