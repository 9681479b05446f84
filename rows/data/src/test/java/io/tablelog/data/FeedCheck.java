package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.Field;
import io.tablelog.jobs.feed.ChangeCursor;
import io.tablelog.jobs.feed.ChangeFeed;
import io.tablelog.jobs.feed.ChangeSplit;
import io.tablelog.jobs.feed.ChangeSplitReader;
import io.tablelog.jobs.feed.ChangeType;
import io.tablelog.jobs.feed.FeedColumns;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.format.RowLineage;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Compares the change feed of each commit with the difference between two full scans. */
final class FeedCheck {
  /** Holds a few rows, so that most groups of splits are divided. */
  private static final long SMALL_BYTE_COUNT = 512;

  private final Table table;
  private final TableReader reader;
  private final List<Field> columns;

  private record Change(long version, ChangeType type, List<Object> row) {}

  private FeedCheck(Table table, FileStores stores) {
    this.table = table;
    reader = new TableReader(table.getDefinition(), table.getObjectStore(), stores);
    columns = RowLineage.appendColumns(reader.getDefinition().getSchema().getFields());
  }

  /** Checks the feed with preimages and, if the table has a key, the one without. */
  static void checkRange(Table table, FileStores stores, long afterVersion, long throughVersion) {
    FeedCheck check = new FeedCheck(table, stores);
    List<Map<Object, List<Object>>> versions = new ArrayList<>();
    for (long version = afterVersion; version <= throughVersion; version++) {
      versions.add(check.readRowsById(version));
    }
    check.checkForm(FeedColumns.withPreimages(check.columns), afterVersion, versions);
    if (table.getDefinition().findPrimaryKey().isPresent()) {
      List<Field> keyColumns = FeedColumns.getKeyColumns(table.getName(), table.getDefinition());
      check.checkForm(new FeedColumns(check.columns, keyColumns), afterVersion, versions);
    }
  }

  private void checkForm(
      FeedColumns form, long afterVersion, List<Map<Object, List<Object>>> versions) {
    List<ChangeSplit> splits = new ArrayList<>();
    List<Change> allChanges = new ArrayList<>();
    for (int index = 1; index < versions.size(); index++) {
      long version = afterVersion + index;
      List<Change> actual = new ArrayList<>();
      for (ChangeSplit split : ChangeFeed.planSplits(table, version - 1, version)) {
        splits.add(split);
        actual.addAll(readSplit(form, split));
      }
      assertThat(actual)
          .as("feed of version %s with keyColumns=%s", version, form.keyColumns())
          .containsExactlyInAnyOrderElementsOf(
              compareVersions(form, version, versions.get(index - 1), versions.get(index)));
      allChanges.addAll(actual);
    }
    assertThat(readCursor(new ChangeCursor(reader, form, splits.iterator()))).isEqualTo(allChanges);
    assertThat(readCursor(new ChangeCursor(reader, form, splits.iterator(), SMALL_BYTE_COUNT)))
        .isEqualTo(allChanges);
  }

  private List<Change> compareVersions(
      FeedColumns form,
      long version,
      Map<Object, List<Object>> before,
      Map<Object, List<Object>> after) {
    boolean hasPreimages = form.keyColumns().isEmpty();
    Map<Object, List<Object>> deleted = new HashMap<>(before);
    List<Change> changes = new ArrayList<>();
    after.forEach(
        (rowId, row) -> {
          List<Object> previous = before.get(rowId);
          if (previous == null || !retainKey(form, previous).equals(retainKey(form, row))) {
            changes.add(new Change(version, ChangeType.INSERT, row));
            return;
          }
          deleted.remove(rowId);
          if (!previous.equals(row)) {
            changes.add(new Change(version, ChangeType.UPDATE_POSTIMAGE, row));
            if (hasPreimages) {
              changes.add(new Change(version, ChangeType.UPDATE_PREIMAGE, previous));
            }
          }
        });
    for (List<Object> row : deleted.values()) {
      changes.add(
          new Change(version, ChangeType.DELETE, hasPreimages ? row : retainKey(form, row)));
    }
    return changes;
  }

  private List<Object> retainKey(FeedColumns form, List<Object> row) {
    List<Integer> keyIds = form.keyColumns().stream().map(Field::id).toList();
    return IntStream.range(0, row.size())
        .mapToObj(index -> keyIds.contains(columns.get(index).id()) ? row.get(index) : null)
        .toList();
  }

  private List<Change> readSplit(FeedColumns form, ChangeSplit split) {
    List<Change> changes = new ArrayList<>();
    ChangeSplitReader rows = new ChangeSplitReader(reader, form, split);
    for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
      for (int index = 0; index < batch.getRowCount(); index++) {
        changes.add(
            new Change(
                split.version(), rows.getChangeType(index), Arrays.asList(batch.getRow(index))));
      }
    }
    return changes;
  }

  private static List<Change> readCursor(ChangeCursor cursor) {
    List<Change> changes = new ArrayList<>();
    while (cursor.advanceRow()) {
      changes.add(
          new Change(
              cursor.getSplit().version(),
              cursor.getChangeType(),
              Arrays.asList(cursor.getBatch().getRow(cursor.getRowIndex()))));
    }
    return changes;
  }

  private Map<Object, List<Object>> readRowsById(long version) {
    Map<Object, List<Object>> rows = new HashMap<>();
    reader
        .openFiles(table.getSnapshotAt(version).scanFiles(Predicates.alwaysTrue()), columns)
        .forEachRemaining(
            file ->
                file.readRows(
                    (row, position) ->
                        assertThat(rows.put(row[row.length - 2], Arrays.asList(row))).isNull()));
    return rows;
  }
}
