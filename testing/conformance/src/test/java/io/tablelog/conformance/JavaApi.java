package io.tablelog.conformance;

import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.schema.Field;
import io.tablelog.data.DataEngine;
import io.tablelog.data.input.RowSource;
import java.util.List;

/** {@link DataEngine} with rows of Java objects. */
record JavaApi(Catalog catalog, DataEngine engine) implements TableWriter, SqlReader {
  @Override
  public void appendRows(Table table, List<List<Object>> rows) {
    engine.appendRows(table, RowSource.ofRows(rows)).commitWithoutBatchId();
  }

  @Override
  public List<List<Object>> runQuery(String sql, List<Field> columns) {
    return engine.runQuery(catalog, sql).readAllRows();
  }

  @Override
  public String toString() {
    return "Java API";
  }
}
