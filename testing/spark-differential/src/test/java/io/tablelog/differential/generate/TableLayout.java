package io.tablelog.differential.generate;

import io.tablelog.differential.run.TableState;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.util.QuotingUtils;

/** A table's definition. Every table has the integer column {@link #KEY}, which may repeat. */
record TableLayout(String name, List<Column> columns, List<Column> partitionColumns) {
  static final String KEY = "id";

  static TableLayout fromState(String name, TableState state) {
    return new TableLayout(
        name,
        Column.listFields(state.schema().asNullable()),
        state.partitionColumns().stream()
            .map(
                column ->
                    new Column(
                        QuotingUtils.quoteIfNeeded(column),
                        state.schema().apply(column).dataType()))
            .toList());
  }

  TableLayout withColumns(List<Column> newColumns) {
    return new TableLayout(name, newColumns, partitionColumns);
  }

  TableLayout addColumn(Column column) {
    return withColumns(Stream.concat(columns.stream(), Stream.of(column)).toList());
  }

  TableLayout replaceColumn(Column replacement) {
    return withColumns(
        columns.stream()
            .map(column -> column.sql().equals(replacement.sql()) ? replacement : column)
            .toList());
  }

  TableLayout removeColumns(List<Column> removed) {
    return withColumns(columns.stream().filter(column -> !removed.contains(column)).toList());
  }

  /** Returns the columns other than the key and the partition columns. */
  List<Column> listValueColumns() {
    return removeColumns(partitionColumns).columns.stream()
        .filter(column -> !column.isKey())
        .toList();
  }

  boolean isPartitioned() {
    return !partitionColumns.isEmpty();
  }

  String formatPartitionClause() {
    return isPartitioned() ? " PARTITIONED BY (" + Column.joinNames(partitionColumns) + ")" : "";
  }
}
