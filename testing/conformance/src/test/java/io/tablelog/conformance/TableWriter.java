package io.tablelog.conformance;

import io.tablelog.client.Table;
import java.util.List;

/** An interface through which users add rows. */
interface TableWriter {
  /** Appends {@code rows} in one commit, or throws if the interface refuses them. */
  void appendRows(Table table, List<List<Object>> rows) throws Exception;
}
