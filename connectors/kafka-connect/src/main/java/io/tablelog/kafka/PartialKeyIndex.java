package io.tablelog.kafka;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Value;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the keys of rows by the values of some key columns, while a batch changes those rows. */
final class PartialKeyIndex {
  private final List<Field> columns;
  private final BitSet keyIndexes;
  private final Map<BitSet, SetMultimap<List<@Nullable Value>, List<@Nullable Value>>>
      keysByColumns = new HashMap<>();

  PartialKeyIndex(List<Field> columns, BitSet keyIndexes) {
    this.columns = columns;
    this.keyIndexes = keyIndexes;
  }

  /** Indexes the columns {@code indexes}. {@code storedRows} has each row that will be searched. */
  void addIndex(BitSet indexes, List<Row> storedRows) {
    keysByColumns.put(indexes, HashMultimap.create());
    storedRows.forEach(this::addRow);
  }

  void addRow(Row row) {
    keysByColumns.forEach(
        (indexes, keys) ->
            keys.put(row.encodeValues(columns, indexes), row.encodeValues(columns, keyIndexes)));
  }

  void removeRow(Row row) {
    keysByColumns.forEach(
        (indexes, keys) ->
            keys.remove(row.encodeValues(columns, indexes), row.encodeValues(columns, keyIndexes)));
  }

  /** Returns the keys of the rows that equal {@code row} in the columns {@code indexes}. */
  Set<List<@Nullable Value>> findKeys(BitSet indexes, Row row) {
    return Objects.requireNonNull(keysByColumns.get(indexes))
        .get(row.encodeValues(columns, indexes));
  }
}
