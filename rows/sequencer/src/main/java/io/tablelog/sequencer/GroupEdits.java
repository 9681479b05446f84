package io.tablelog.sequencer;

import io.tablelog.core.file.DataFile;
import io.tablelog.sequencer.index.KeySearch;
import io.tablelog.sequencer.index.StoredRow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The files that a group removes and adds. A file with a new vector is in both lists. */
record GroupEdits(List<DataFile> removed, List<DataFile> added) {
  static final GroupEdits NONE = new GroupEdits(List.of(), List.of());

  /**
   * Predicts the result of {@code search} after these edits, with the row ids that their commit
   * assigns. {@code files} may already include the edits.
   */
  List<StoredRow> predictRows(List<DataFile> files, KeySearch search) {
    Map<String, DataFile> filesByPath = new HashMap<>();
    files.forEach(file -> filesByPath.put(file.getPhysicalPath(), file));
    removed.forEach(file -> filesByPath.remove(file.getPhysicalPath()));
    added.forEach(file -> filesByPath.putIfAbsent(file.getPhysicalPath(), file));
    Map<String, Long> firstRowIds = predictFirstRowIds(files);
    return search.findRows(filesByPath.values()).stream()
        .map(
            row -> {
              Long firstRowId =
                  row.rowId() == StoredRow.NO_ROW_ID
                      ? firstRowIds.get(row.file().getPhysicalPath())
                      : null;
              return firstRowId == null ? row : row.withRowId(firstRowId + row.position());
            })
        .toList();
  }

  /**
   * The log numbers new files in their sort order, after the last file of the table. That is
   * usually among {@code files}, because consecutive groups write to the same partitions.
   */
  private Map<String, Long> predictFirstRowIds(List<DataFile> files) {
    long nextRowId =
        files.stream()
            .mapToLong(
                file -> file.getAttributes().firstRowId().orElse(0) + file.getPhysicalRowCount())
            .max()
            .orElse(0);
    Map<String, Long> firstRowIds = new HashMap<>();
    for (DataFile file : added.stream().filter(file -> !file.hasLineage()).sorted().toList()) {
      firstRowIds.put(file.getPhysicalPath(), nextRowId);
      nextRowId += file.getPhysicalRowCount();
    }
    return firstRowIds;
  }
}
