package io.tablelog.kafka;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Value;
import io.tablelog.sequencer.JavaValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one record does to a keyed table, and what must hold for that to be right. */
sealed interface Change {
  /**
   * Values by the index of the table's column.
   *
   * @param namedColumns the indexes that have a value, which may be null
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Row(@Nullable Object[] values, BitSet namedColumns) {
    static Row convertRow(List<Field> columns, Map<String, ?> row) {
      BitSet namedColumns = new BitSet();
      return new Row(JavaValues.convertRow(columns, row, namedColumns), namedColumns);
    }

    /** Returns this row with the columns that {@code later} names replaced. */
    Row mergeRow(Row later) {
      Row merged = new Row(Arrays.copyOf(values, values.length), (BitSet) namedColumns.clone());
      later.namedColumns.stream().forEach(index -> merged.values[index] = later.values[index]);
      merged.namedColumns.or(later.namedColumns);
      return merged;
    }

    /** Returns the values of the scalar columns {@code indexes}, in a form that has equality. */
    List<@Nullable Value> encodeValues(List<Field> columns, BitSet indexes) {
      List<@Nullable Value> encoded = new ArrayList<>();
      for (int index : indexes.stream().toArray()) {
        Object value = values[index];
        encoded.add(value == null ? null : Value.of(columns.get(index).type(), value));
      }
      return encoded;
    }
  }

  /**
   * Sets the columns that {@code row} names.
   *
   * @param placeholderColumns omitted from {@code row}, and unknown unless the table has the row
   * @param ambiguousNullColumns null in {@code row}, but the source may have kept their values
   * @param isUpdate whether the source had the row before, even if the table lacks it
   * @param mayChangeKey whether the row may have had another key, which the record lacks
   * @param oldKeyDelete the delete of the row's former key
   */
  record Upsert(
      Row row,
      BitSet placeholderColumns,
      BitSet ambiguousNullColumns,
      boolean isUpdate,
      boolean mayChangeKey,
      @Nullable Delete oldKeyDelete)
      implements Change {
    boolean dependsOnStoredRow() {
      return mayChangeKey || !placeholderColumns.isEmpty() || !ambiguousNullColumns.isEmpty();
    }
  }

  /**
   * Deletes {@code key}.
   *
   * @param expectedRow present if Debezium may have substituted a value of the key; the stored row
   *     must then exist, and have these values
   */
  record Delete(Row key, @Nullable Row expectedRow) implements Change {}

  /** A tombstone that names only a part of the key, so that the table must have no such row. */
  record PartialDelete(Row partialKey) implements Change {}
}
