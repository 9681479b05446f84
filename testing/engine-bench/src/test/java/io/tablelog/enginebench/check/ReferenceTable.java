package io.tablelog.enginebench.check;

import io.tablelog.enginebench.workload.Columns;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.KeyShape;
import io.tablelog.enginebench.workload.RowRange;
import io.tablelog.enginebench.workload.Settings;
import io.tablelog.enginebench.workload.SourceRow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A table of whole rows that follows the manual, and shares no logic with the checker's model. */
final class ReferenceTable {
  private static final int DAY = 1;
  private static final int REVISION = 2;

  /** A mistake that a table could make in every upsert. */
  enum Defect {
    NONE,
    IGNORES_SEQUENCE_VALUES,
    KEEPS_NO_MARKERS,
    CLEARS_OMITTED_COLUMNS,
    LEAVES_MOVED_ROWS
  }

  private final KeyShape shape;
  private final Defect defect;
  private final Map<Object, List<List<Object>>> rowsByKey = new LinkedHashMap<>();
  private final Map<Object, Long> markers = new HashMap<>();

  /** For each key, the last row that an upsert replaced with another one, or that was deleted. */
  private final Map<Object, List<Object>> previousRows = new LinkedHashMap<>();

  ReferenceTable(Settings settings, Defect defect) {
    this.shape = settings.keyShape();
    this.defect = defect;
    for (int day = 0; day < settings.dayCount(); day++) {
      RowRange.ofLoadedDay(settings, day)
          .listRows()
          .forEach(row -> applyRow(Job.Kind.JAVA_WRITER, row));
    }
  }

  List<List<Object>> listRows() {
    return new ArrayList<>(rowsByKey.values().stream().flatMap(List::stream).toList());
  }

  /** Returns an earlier row of a key that now has a row, or that has none. */
  List<Object> findPreviousRow(boolean isLive) {
    return previousRows.entrySet().stream()
        .filter(entry -> rowsByKey.get(entry.getKey()).isEmpty() != isLive)
        .filter(entry -> !rowsByKey.get(entry.getKey()).contains(entry.getValue()))
        .findFirst()
        .orElseThrow()
        .getValue();
  }

  void applyRow(Job.Kind kind, SourceRow source) {
    List<Object> values = source.createValues(shape.type());
    List<List<Object>> rows = rowsByKey.computeIfAbsent(values.get(0), unused -> new ArrayList<>());
    if (kind == Job.Kind.UPSERT) {
      applyChange(source, values, rows);
    } else if (kind == Job.Kind.DELETE) {
      if (!rows.isEmpty()) {
        markers.put(values.get(0), findMaxRevision(rows));
        previousRows.put(values.get(0), rows.get(0));
      }
      rows.clear();
    } else if (kind.isAppend() || rows.isEmpty()) {
      rows.add(values);
    } else {
      rows.replaceAll(
          row -> {
            List<Object> updated = new ArrayList<>(values);
            updated.set(DAY, row.get(DAY));
            updated.set(REVISION, (Long) row.get(REVISION) + 1);
            return updated;
          });
    }
  }

  private void applyChange(SourceRow source, List<Object> values, List<List<Object>> rows) {
    Object key = values.get(0);
    if (shape.hasSequenceColumn() && defect != Defect.IGNORES_SEQUENCE_VALUES) {
      long storedValue = rows.isEmpty() ? markers.getOrDefault(key, 0L) : findMaxRevision(rows);
      if (source.revision() < storedValue) {
        return;
      }
    }
    List<Object> row = new ArrayList<>(Collections.nCopies(values.size(), null));
    if (!rows.isEmpty()) {
      previousRows.put(key, rows.get(0));
      if (defect != Defect.CLEARS_OMITTED_COLUMNS) {
        Collections.copy(row, rows.get(0));
      }
    }
    rows.removeIf(old -> defect != Defect.LEAVES_MOVED_ROWS || old.get(DAY).equals(source.day()));
    if (source.change() != SourceRow.Change.DELETE) {
      for (int index = 0; index < row.size(); index++) {
        if (Columns.isNamed(source.change(), index)) {
          row.set(index, values.get(index));
        }
      }
      rows.add(row);
    } else if (defect != Defect.KEEPS_NO_MARKERS) {
      markers.put(key, source.revision());
    }
  }

  private static long findMaxRevision(List<List<Object>> rows) {
    return rows.stream().mapToLong(row -> (Long) row.get(REVISION)).max().orElseThrow();
  }
}
