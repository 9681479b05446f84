package io.tablelog.flink;

import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.KeyedTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.junit.jupiter.api.BeforeEach;

/** A table t with the key id. */
abstract class KeyedTableFixture extends FlinkFixture {
  Table table;

  @BeforeEach
  void createTable() {
    table = createKeyedTable("t");
  }

  Table createKeyedTable(String name) {
    return catalog.createTable(
        name,
        TableDefinition.parseText("id bigint, tag string, city string")
            .withPrimaryKey(List.of("id")));
  }

  static void upsertRow(Table target, Map<String, ?> row) {
    KeyedTable.of(target)
        .commitWithoutBatchId(ChangeBatch.builder(target.getDefinition()).addUpsert(row).build());
  }

  /** Returns the live rows as in {@code [1, a, null]}. */
  static List<String> readRows(Table source) {
    return readRows(source, source.getSnapshot());
  }

  static List<String> readRows(Table source, Snapshot snapshot) {
    List<String> rows = new ArrayList<>();
    try (FileStores stores = new FileStores(Map.of())) {
      new TableReader(snapshot.getDefinition(), source.getObjectStore(), stores)
          .openFiles(
              snapshot.scanFiles(Predicates.alwaysTrue()),
              snapshot.getDefinition().getSchema().getFields())
          .forEachRemaining(
              file -> file.readRows((row, position) -> rows.add(Arrays.deepToString(row))));
    }
    return rows;
  }

  TablelogSource.Builder createSource(String tableName) {
    return TablelogSource.builder(getWarehouse(), tableName);
  }

  StreamTableEnvironment createSession(Map<String, String> settings) {
    StreamTableEnvironment session = StreamTableEnvironment.create(createEnvironment(settings));
    session.executeSql(
        "CREATE CATALOG lake WITH ('type' = 'tablelog', 'warehouse' = '%s')"
            .formatted(getWarehouse()));
    session.useCatalog("lake");
    return session;
  }
}
