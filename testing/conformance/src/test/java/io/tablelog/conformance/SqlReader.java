package io.tablelog.conformance;

import io.tablelog.client.Table;
import io.tablelog.core.schema.Field;
import java.util.List;

/** A reader that runs queries. */
interface SqlReader extends TableReader {
  /** Runs {@code sql}, whose result has the names and types of {@code columns}. */
  List<List<Object>> runQuery(String sql, List<Field> columns);

  @Override
  default List<List<Object>> readRows(Table table) {
    return runQuery("SELECT * FROM " + table.getName(), Engines.getColumns(table));
  }
}
