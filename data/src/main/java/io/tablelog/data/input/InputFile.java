package io.tablelog.data.input;

import io.tablelog.data.engine.Sql;
import io.tablelog.data.engine.ValueType;
import java.nio.file.Path;
import java.util.List;

/**
 * One input file, ready for DuckDB.
 *
 * @param label the name for error messages
 * @param path the file itself, or a copy in UTF-8
 */
record InputFile(String label, Path path, Layout layout) {
  /**
   * How to read a file. Files with equal layouts are read by one scan.
   *
   * @param queryPrefix with the list of paths and {@code querySuffix}, a query for the raw rows
   * @param filter a condition that is false for blank rows
   */
  record Layout(
      String queryPrefix,
      String querySuffix,
      List<Column> columns,
      String filter,
      InputOptions options) {
    String selectRawRows(List<Path> paths) {
      return queryPrefix + Sql.formatPaths(paths) + querySuffix;
    }
  }

  /** A column of the input, with an empty name if its header is blank. */
  record Column(String name, String expression, ValueType type) {}
}
