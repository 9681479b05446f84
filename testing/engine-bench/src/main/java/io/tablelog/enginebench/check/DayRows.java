package io.tablelog.enginebench.check;

import io.tablelog.enginebench.workload.DayTotals;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.RowRange;
import io.tablelog.enginebench.workload.Settings;
import io.tablelog.enginebench.workload.SourceRow;
import io.tablelog.enginebench.workload.StreamLoad;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The model of the keys of one day, wherever upserts have moved their rows. It stores only the
 * changed keys that a job may update or delete.
 */
final class DayRows {
  private final Settings settings;
  private final RowRange loadedRows;

  /** By key index. An element is null while the key has its loaded state. */
  private final List<@Nullable List<ModelRow>> changedRows;

  /** The sequence value of each deleted key, by key index. */
  private final Map<Integer, Long> deleteMarkers = new HashMap<>();

  private final TotalsChange tableChange = new TotalsChange();
  private final TotalsChange hotDayChange = new TotalsChange();

  // The appended rows whose keys no job changes.
  private long immutableRowCount;
  private long immutableHashSum;
  private long maxImmutableRevision;

  /** The first change of the totals is that of the loaded rows. */
  DayRows(Settings settings, int day) {
    this.settings = settings;
    loadedRows = RowRange.ofLoadedDay(settings, day);
    changedRows = new ArrayList<>(Collections.nCopies(settings.getKeysPerDay(), null));
    for (SourceRow row : loadedRows.listRows()) {
      addToTotals(ModelRow.ofSource(row, null), 1);
    }
  }

  /** Returns how these keys have changed the table's totals since the previous call. */
  DayTotals takeTableChange() {
    return tableChange.takeChange();
  }

  /** Like {@link #takeTableChange}, for the rows in the hot day. */
  DayTotals takeHotDayChange() {
    return hotDayChange.takeChange();
  }

  RowDigest computeDigest() {
    long rowCount = immutableRowCount;
    long hashSum = immutableHashSum;
    for (int keyIndex = 0; keyIndex < changedRows.size(); keyIndex++) {
      long keyHash = hashKey(RowRange.computeUserId(settings, loadedRows.firstDay(), keyIndex));
      for (ModelRow row : listRows(keyIndex)) {
        rowCount++;
        hashSum += RowDigest.hashRow(keyHash, row);
      }
    }
    return new RowDigest(rowCount, hashSum, 0);
  }

  long findMaxRevision() {
    long maxRevision = maxImmutableRevision;
    for (List<ModelRow> rows : changedRows) {
      if (rows != null) {
        maxRevision = rows.stream().mapToLong(ModelRow::revision).reduce(maxRevision, Math::max);
      }
    }
    return maxRevision;
  }

  /** Applies one source row of a job of {@code kind}. */
  void applyRow(Job.Kind kind, SourceRow source) {
    switch (kind) {
      case JAVA_WRITER, SPARK_STREAM, FLINK_STREAM -> insertRow(source);
      case DELETE -> changeRows(source, rows -> deleteByStatement(source, rows));
      case INSERT_MISSING -> mergeRow(source, rows -> {});
      case UPSERT -> changeRows(source, rows -> applyChange(source, rows));
      case TYPE_2_MERGE -> mergeRow(source, rows -> closeCurrentRows(source, rows));
      case MERGE, STREAM_MERGE, SCATTERED_MERGE, LONG_MERGE, INCREMENTAL_MERGE ->
          mergeRow(source, rows -> rows.replaceAll(row -> row.applyMerge(source)));
    }
  }

  private void applyChange(SourceRow source, List<ModelRow> rows) {
    ModelRow oldRow = findLatestRow(rows);
    if (settings.keyShape().hasSequenceColumn()) {
      long storedValue =
          oldRow == null
              ? deleteMarkers.getOrDefault(source.keyIndex(), Long.MIN_VALUE)
              : oldRow.revision();
      if (source.revision() < storedValue) {
        return;
      }
      if (source.change() == SourceRow.Change.DELETE) {
        deleteMarkers.put(source.keyIndex(), source.revision());
      }
    }
    boolean keepsDuplicates = settings.streams().upsertApi() == StreamLoad.UpsertApi.MERGE_ROWS;
    int newRowCount = keepsDuplicates ? Math.max(1, rows.size()) : 1;
    rows.clear();
    if (source.change() != SourceRow.Change.DELETE) {
      rows.addAll(Collections.nCopies(newRowCount, ModelRow.ofSource(source, oldRow)));
    }
  }

  private void deleteByStatement(SourceRow source, List<ModelRow> rows) {
    ModelRow latestRow = findLatestRow(rows);
    if (latestRow != null) {
      deleteMarkers.put(source.keyIndex(), latestRow.revision());
    }
    rows.clear();
  }

  private static @Nullable ModelRow findLatestRow(List<ModelRow> rows) {
    return rows.isEmpty()
        ? null
        : Collections.max(rows, Comparator.comparingLong(ModelRow::revision));
  }

  private static void closeCurrentRows(SourceRow successor, List<ModelRow> rows) {
    int currentCount = (int) rows.stream().filter(row -> row.revision() >= 0).count();
    rows.replaceAll(ModelRow::closeRow);
    rows.addAll(Collections.nCopies(currentCount, ModelRow.ofSource(successor, null)));
  }

  private void mergeRow(SourceRow source, Consumer<List<ModelRow>> matchedChange) {
    if (getMutableRows(source).isEmpty()) {
      insertRow(source);
    } else {
      changeRows(source, matchedChange);
    }
  }

  private void insertRow(SourceRow source) {
    ModelRow row = ModelRow.ofSource(source, null);
    addToTotals(row, 1);
    if (source.keyIndex() < changedRows.size()) {
      getMutableRows(source).add(row);
    } else {
      immutableRowCount++;
      immutableHashSum += RowDigest.hashRow(hashKey(source.userId()), row);
      maxImmutableRevision = Math.max(maxImmutableRevision, row.revision());
    }
  }

  private void changeRows(SourceRow source, Consumer<List<ModelRow>> change) {
    List<ModelRow> rows = getMutableRows(source);
    rows.forEach(row -> addToTotals(row, -1));
    change.accept(rows);
    rows.forEach(row -> addToTotals(row, 1));
  }

  private List<ModelRow> getMutableRows(SourceRow source) {
    List<ModelRow> rows = changedRows.get(source.keyIndex());
    if (rows == null) {
      rows = new ArrayList<>(listRows(source.keyIndex()));
      changedRows.set(source.keyIndex(), rows);
    }
    return rows;
  }

  private List<ModelRow> listRows(int keyIndex) {
    List<ModelRow> rows = changedRows.get(keyIndex);
    if (rows != null) {
      return rows;
    }
    return keyIndex < loadedRows.end()
        ? List.of(ModelRow.ofSource(loadedRows.getRow(keyIndex), null))
        : List.of();
  }

  private long hashKey(long userId) {
    return RowDigest.hashKey(settings.keyShape().type(), userId);
  }

  private void addToTotals(ModelRow row, int sign) {
    tableChange.addRow(row, sign);
    if (row.day() == StreamLoad.HOT_DAY) {
      hotDayChange.addRow(row, sign);
    }
  }
}
