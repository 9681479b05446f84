package io.tablelog.spark;

import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Reads a table without a Spark job, for tests that check hundreds of results. */
final class TableContents {
  private TableContents() {}

  /** Returns the rows of the head, with the columns of {@code definition}. */
  static List<Object[]> readRows(Table table, TableDefinition definition) {
    List<Object[]> rows = new ArrayList<>();
    new TableReader(definition, table.getObjectStore(), new FileStores(Map.of()))
        .openFiles(
            table.getSnapshot().scanFiles(Predicates.alwaysTrue()),
            definition.getSchema().getFields())
        .forEachRemaining(file -> file.readRows((values, position) -> rows.add(values)));
    return rows;
  }
}
