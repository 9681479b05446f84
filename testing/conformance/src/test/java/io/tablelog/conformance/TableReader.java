package io.tablelog.conformance;

import io.tablelog.client.Table;
import java.util.List;

/** An interface through which users read rows. */
interface TableReader {
  List<List<Object>> readRows(Table table);
}
