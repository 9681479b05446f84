package io.tablelog.enginebench.worker;

import io.tablelog.client.BatchId;
import io.tablelog.client.Table;
import io.tablelog.enginebench.workload.Columns;
import io.tablelog.enginebench.workload.KeyShape;
import io.tablelog.enginebench.workload.SourceRow;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.ChangeBatchBuilder;
import io.tablelog.sequencer.KeyedTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The only class that needs {@code tablelog-sequencer}, which older archives lack. */
final class ChangeBatches {
  private static final List<String> COLUMN_NAMES = Columns.listNames();

  private ChangeBatches() {}

  /** Commits {@code sources}, whose values are {@code rows}. */
  static void commitChanges(
      Table table,
      KeyShape shape,
      List<SourceRow> sources,
      List<List<Object>> rows,
      BatchId batch) {
    ChangeBatchBuilder changes = ChangeBatch.builder(table.getDefinition());
    if (shape.hasPartialUpserts() && shape.hasSequenceColumn()) {
      changes.allowIgnoredChanges();
    }
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      SourceRow.Change change = sources.get(rowIndex).change();
      Map<String, Object> row = new HashMap<>();
      for (int index = 0; index < COLUMN_NAMES.size(); index++) {
        if (Columns.isNamed(change, index)) {
          row.put(COLUMN_NAMES.get(index), rows.get(rowIndex).get(index));
        }
      }
      if (change == SourceRow.Change.DELETE) {
        changes.addDelete(row);
      } else {
        changes.addUpsert(row);
      }
    }
    KeyedTable.of(table).commitBatch(changes.build(), batch);
  }

  static List<? extends Map<String, ?>> lookUpRows(Table table, Map<String, Object> key) {
    return KeyedTable.of(table).lookUpRows(key);
  }
}
