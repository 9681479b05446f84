package io.tablelog.verification;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileAttributes;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;

/** A row with its id and the version of its last update. Files hold one per line. */
record TrackedRow(Row row, long rowId, long updateVersion) {
  /** In a file, a value that follows from the file's lineage. In a row that was read, none. */
  static final long UNASSIGNED = -1;

  static TrackedRow createNew(Row row) {
    return new TrackedRow(row, UNASSIGNED, UNASSIGNED);
  }

  static TrackedRow parseLine(String line) {
    String[] cells = line.split(",", 5);
    return new TrackedRow(
        new Row(Long.parseLong(cells[0]), cells[4], Long.parseLong(cells[1])),
        Long.parseLong(cells[2]),
        Long.parseLong(cells[3]));
  }

  static byte[] encodeRows(List<TrackedRow> rows) {
    return rows.stream()
        .map(TrackedRow::formatLine)
        .collect(Collectors.joining("\n"))
        .getBytes(StandardCharsets.UTF_8);
  }

  boolean hasId() {
    return rowId != UNASSIGNED;
  }

  /** Returns this row as a reader sees it at {@code position} of {@code file}. */
  TrackedRow inheritLineage(DataFile file, int position) {
    FileAttributes attributes = file.getAttributes();
    return !file.hasLineage()
        ? this
        : new TrackedRow(
            row,
            hasId() ? rowId : attributes.firstRowId().orElseThrow() + position,
            updateVersion != UNASSIGNED ? updateVersion : attributes.addedVersion().orElseThrow());
  }

  private String formatLine() {
    return row.id() + "," + row.amount() + "," + rowId + "," + updateVersion + "," + row.tag();
  }
}
