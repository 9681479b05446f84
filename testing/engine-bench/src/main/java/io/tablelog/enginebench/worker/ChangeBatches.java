package io.tablelog.enginebench.worker;

import io.tablelog.client.BatchId;
import io.tablelog.client.Table;
import io.tablelog.enginebench.workload.Columns;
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

  static void upsertRows(Table table, List<List<Object>> rows, BatchId batch) {
    ChangeBatchBuilder changes = ChangeBatch.builder(table.getDefinition());
    for (List<Object> values : rows) {
      Map<String, Object> row = new HashMap<>();
      for (int index = 0; index < values.size(); index++) {
        row.put(COLUMN_NAMES.get(index), values.get(index));
      }
      changes.addUpsert(row);
    }
    KeyedTable.of(table).commitBatch(changes.build(), batch);
  }
}
