package io.tablelog.data.input;

import com.google.common.collect.Lists;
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
   * How to read a file. Files with equal layouts share one query.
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
    static final String CSV_PREFIX = "FROM read_csv(";

    String selectRawRows(List<Path> paths) {
      // A scan of many CSV files reads each with DuckDB's serial reader, which drops the rest of a
      // file after an unterminated quote without an error.
      int filesPerScan = queryPrefix.equals(CSV_PREFIX) ? 1 : paths.size();
      return Sql.unionQueries(
          Lists.partition(paths, filesPerScan).stream()
              .map(scanned -> queryPrefix + Sql.formatPaths(scanned) + querySuffix)
              .toList());
    }
  }

  /** A column of the input, with an empty name if its header is blank. */
  record Column(String name, String expression, ValueType type) {}
}
