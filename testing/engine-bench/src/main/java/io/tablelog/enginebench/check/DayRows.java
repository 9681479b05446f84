package io.tablelog.enginebench.check;

import io.tablelog.enginebench.workload.DayTotals;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.RowRange;
import io.tablelog.enginebench.workload.Settings;
import io.tablelog.enginebench.workload.SourceRow;
import io.tablelog.enginebench.workload.StreamLoad.UpsertApi;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The model of one day. It stores only the changed keys that a job may update or delete. */
final class DayRows {
  private record UserRow(long revision, long seed) {}

  private final Settings settings;
  private final RowRange loadedRows;
  private final Map<Integer, List<UserRow>> rowsByKeyIndex = new HashMap<>();
  private long maxImmutableRevision;
  private long rowCount;
  private long revisionSum;
  private long seedSum;
  private long hashSum;

  DayRows(Settings settings, int day) {
    this.settings = settings;
    loadedRows = RowRange.ofLoadedDay(settings, day);
    for (long number = 0; number < loadedRows.end(); number++) {
      SourceRow row = loadedRows.getRow(number);
      addToSums(row.userId(), new UserRow(row.revision(), row.seed()), 1);
    }
  }

  DayTotals getTotals() {
    return new DayTotals(rowCount, revisionSum, seedSum);
  }

  RowDigest getDigest() {
    return new RowDigest(rowCount, hashSum, 0);
  }

  long findMaxRevision() {
    return rowsByKeyIndex.values().stream()
        .flatMap(List::stream)
        .mapToLong(UserRow::revision)
        .reduce(maxImmutableRevision, Math::max);
  }

  /** Applies one source row of a job of {@code kind}. */
  void applyRow(Job.Kind kind, SourceRow source) {
    UserRow newRow = new UserRow(source.revision(), source.seed());
    switch (kind) {
      case JAVA_WRITER, SPARK_STREAM, FLINK_STREAM -> insertRow(source, newRow);
      case DELETE -> changeRows(source, List::clear);
      case INSERT_MISSING -> mergeRow(source, newRow, rows -> {});
      case UPSERT -> mergeRow(source, newRow, rows -> replaceRows(rows, newRow));
      case TYPE_2_MERGE -> mergeRow(source, newRow, rows -> closeCurrentRows(rows, newRow));
      case MERGE, STREAM_MERGE, SCATTERED_MERGE, LONG_MERGE, INCREMENTAL_MERGE ->
          mergeRow(
              source,
              newRow,
              rows -> rows.replaceAll(row -> new UserRow(row.revision() + 1, source.seed())));
    }
  }

  private void replaceRows(List<UserRow> rows, UserRow newRow) {
    if (settings.streams().upsertApi() == UpsertApi.CHANGE_BATCH) {
      rows.subList(1, rows.size()).clear();
    }
    Collections.fill(rows, newRow);
  }

  private static void closeCurrentRows(List<UserRow> rows, UserRow successor) {
    int currentCount = (int) rows.stream().filter(row -> row.revision() >= 0).count();
    rows.replaceAll(row -> row.revision() < 0 ? row : new UserRow(-1 - row.revision(), row.seed()));
    rows.addAll(Collections.nCopies(currentCount, successor));
  }

  private void mergeRow(SourceRow source, UserRow newRow, Consumer<List<UserRow>> matchedChange) {
    if (getRows(source).isEmpty()) {
      insertRow(source, newRow);
    } else {
      changeRows(source, matchedChange);
    }
  }

  private void insertRow(SourceRow source, UserRow row) {
    addToSums(source.userId(), row, 1);
    if (source.keyIndex() < settings.getKeysPerDay()) {
      getRows(source).add(row);
    } else {
      maxImmutableRevision = Math.max(maxImmutableRevision, row.revision());
    }
  }

  private void changeRows(SourceRow source, Consumer<List<UserRow>> change) {
    List<UserRow> rows = getRows(source);
    rows.forEach(row -> addToSums(source.userId(), row, -1));
    change.accept(rows);
    rows.forEach(row -> addToSums(source.userId(), row, 1));
  }

  private List<UserRow> getRows(SourceRow source) {
    return rowsByKeyIndex.computeIfAbsent(source.keyIndex(), this::createLoadedRows);
  }

  private List<UserRow> createLoadedRows(int keyIndex) {
    List<UserRow> rows = new ArrayList<>(1);
    if (keyIndex < loadedRows.end()) {
      rows.add(new UserRow(0, loadedRows.getRow(keyIndex).seed()));
    }
    return rows;
  }

  private void addToSums(long userId, UserRow row, int sign) {
    rowCount += sign;
    revisionSum += sign * row.revision();
    seedSum += sign * row.seed();
    hashSum += sign * RowDigest.hashRow(userId, loadedRows.firstDay(), row.revision(), row.seed());
  }
}
