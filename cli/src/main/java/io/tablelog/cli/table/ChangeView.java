package io.tablelog.cli.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.tablelog.client.Change;
import io.tablelog.client.Table;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;

/**
 * A commit with the files that it added and removed.
 *
 * @param redacted see {@link Change#isRedacted}
 */
record ChangeView(
    @JsonUnwrapped CommitView commit,
    List<FileView> addedFiles,
    List<FileView> removedFiles,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean redacted) {
  static final List<String> HEADER =
      prependCells(List.of("version", "operation", "change"), FileView.HEADER);

  static ChangeView describeChange(Table table, Change change) {
    return new ChangeView(
        CommitView.describeEntry(change.entry()),
        describeFiles(table, change.addedFiles()),
        describeFiles(table, change.removedFiles()),
        change.isRedacted());
  }

  /** Returns one row for each file. */
  List<List<Object>> toRows() {
    List<List<Object>> rows = new ArrayList<>();
    removedFiles.forEach(file -> rows.add(toRow("removed", file)));
    addedFiles.forEach(file -> rows.add(toRow("added", file)));
    return rows;
  }

  private List<Object> toRow(String change, FileView file) {
    return prependCells(
        List.of(commit.version(), commit.operation(), redacted ? change + " (redacted)" : change),
        file.toCells());
  }

  private static List<FileView> describeFiles(Table table, List<DataFile> files) {
    Schema schema = table.getDefinition().getSchema();
    return files.stream().map(file -> FileView.describeFile(table, schema, file)).toList();
  }

  private static <T> List<T> prependCells(List<T> first, List<T> rest) {
    List<T> cells = new ArrayList<>(first);
    cells.addAll(rest);
    return cells;
  }
}
