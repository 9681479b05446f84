package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.Field;
import io.tablelog.jobs.feed.ChangeFeed;
import io.tablelog.jobs.feed.ChangeSplit;
import io.tablelog.jobs.feed.ChangeSplitReader;
import io.tablelog.jobs.feed.ChangeType;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.format.RowLineage;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Compares the change feed of a commit with the difference between two full scans. */
final class FeedCheck {
  private FeedCheck() {}

  static void checkCommit(Table table, FileStores stores, long version) {
    TableReader reader = new TableReader(table.getDefinition(), table.getObjectStore(), stores);
    List<Field> columns = RowLineage.appendColumns(reader.getDefinition().getSchema().getFields());
    Map<Object, List<Object>> before = readRowsById(table, reader, columns, version - 1);
    List<Map.Entry<ChangeType, List<Object>>> expected = new ArrayList<>();
    readRowsById(table, reader, columns, version)
        .forEach(
            (rowId, row) -> {
              List<Object> previous = before.remove(rowId);
              if (previous == null) {
                expected.add(Map.entry(ChangeType.INSERT, row));
              } else if (!previous.equals(row)) {
                expected.add(Map.entry(ChangeType.UPDATE_PREIMAGE, previous));
                expected.add(Map.entry(ChangeType.UPDATE_POSTIMAGE, row));
              }
            });
    before.values().forEach(row -> expected.add(Map.entry(ChangeType.DELETE, row)));

    List<Map.Entry<ChangeType, List<Object>>> actual = new ArrayList<>();
    for (ChangeSplit split : ChangeFeed.planSplits(table, version - 1, version)) {
      ChangeSplitReader changes = new ChangeSplitReader(reader, columns, split);
      for (RowBatch batch = changes.readBatch(); batch != null; batch = changes.readBatch()) {
        for (int index = 0; index < batch.getRowCount(); index++) {
          actual.add(Map.entry(changes.getChangeType(index), Arrays.asList(batch.getRow(index))));
        }
      }
    }
    assertThat(actual)
        .as("feed of version %s", version)
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  private static Map<Object, List<Object>> readRowsById(
      Table table, TableReader reader, List<Field> columns, long version) {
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
