package io.tablelog.data;

import io.tablelog.core.schema.PrimaryKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** The rules of change batches, applied one change at a time. Values are texts, by field id. */
final class KeyedModel {
  /** {@code rowId} is null until the table has assigned it. {@code values} omits nulls. */
  record Row(Long rowId, Map<Integer, String> values) {}

  /** {@code values} has the columns that the change names. */
  record KeyChange(boolean isDelete, Map<Integer, String> values) {}

  private record MarkerKey(PrimaryKey key, List<String> values) {}

  private final List<Row> rows = new ArrayList<>();
  private final Map<MarkerKey, Long> markers = new HashMap<>();
  private int ignoredCount;

  KeyedModel copyModel() {
    KeyedModel copy = new KeyedModel();
    copy.rows.addAll(rows);
    copy.markers.putAll(markers);
    return copy;
  }

  List<Row> getRows() {
    return rows;
  }

  void setRows(List<Row> value) {
    rows.clear();
    rows.addAll(value);
  }

  void retainMarkers(PrimaryKey key) {
    markers.keySet().removeIf(marker -> !marker.key().equals(key));
  }

  void clearMarkers() {
    markers.clear();
  }

  /** Applies a statement that deletes the rows which {@code remaining} lacks. */
  void deleteRows(PrimaryKey key, List<Row> remaining) {
    Map<MarkerKey, Long> newMarkers = new HashMap<>();
    rows.stream()
        .filter(row -> !remaining.contains(row))
        .forEach(
            row ->
                newMarkers.merge(
                    new MarkerKey(key, key.fieldIds().stream().map(row.values()::get).toList()),
                    Long.parseLong(row.values().getOrDefault(key.sequenceFieldId(), "-1")),
                    Math::max));
    markers.putAll(newMarkers);
    setRows(remaining);
  }

  /** Returns the changes that the last {@link #applyChanges} ignored. */
  int getIgnoredCount() {
    return ignoredCount;
  }

  /** Returns false if a change inserts a row without the column {@code requiredFieldId}. */
  boolean applyChanges(PrimaryKey key, List<KeyChange> changes, int requiredFieldId) {
    Function<Map<Integer, String>, List<String>> getKey =
        values -> key.fieldIds().stream().map(values::get).toList();
    ToLongFunction<Map<Integer, String>> getSequence =
        values -> Long.parseLong(values.getOrDefault(key.sequenceFieldId(), "-1"));
    ignoredCount = 0;
    for (KeyChange change : changes) {
      MarkerKey markerKey = new MarkerKey(key, getKey.apply(change.values()));
      long sequence = getSequence.applyAsLong(change.values());
      List<Row> matches =
          rows.stream()
              .filter(row -> getKey.apply(row.values()).equals(markerKey.values()))
              .toList();
      Row old =
          matches.stream()
              .max(
                  Comparator.<Row>comparingLong(row -> getSequence.applyAsLong(row.values()))
                      .thenComparing(Row::rowId))
              .orElse(new Row(null, Map.of()));
      if (sequence
          < (matches.isEmpty()
              ? markers.getOrDefault(markerKey, -1L)
              : getSequence.applyAsLong(old.values()))) {
        ignoredCount++;
        continue;
      }
      rows.removeAll(matches);
      if (change.isDelete()) {
        markers.put(markerKey, sequence);
        continue;
      }
      Map<Integer, String> values = new HashMap<>(old.values());
      values.putAll(change.values());
      values.values().removeIf(Objects::isNull);
      if (!values.containsKey(requiredFieldId)) {
        return false;
      }
      rows.add(new Row(old.rowId(), values));
    }
    return true;
  }
}
