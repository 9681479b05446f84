package io.tablelog.jobs.feed;

import io.tablelog.client.Change;
import io.tablelog.client.HistoryEntry;
import io.tablelog.core.file.DataFile;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The stored rows that are live only before a commit, and those that are live only after it. A row
 * that the commit updated or copied to another file is in both lists, with the same row id.
 */
public record RowDelta(List<FileRows> before, List<FileRows> after) {
  public RowDelta {
    before = before.stream().filter(rows -> rows.maxRowCount() > 0).toList();
    after = after.stream().filter(rows -> rows.maxRowCount() > 0).toList();
  }

  /** Computes the delta of {@code change}, which lists all files of its commit, without I/O. */
  public static RowDelta of(Change change) {
    HistoryEntry.Kind kind = change.entry().kind();
    if (kind == HistoryEntry.Kind.COMPACTION) {
      return new RowDelta(List.of(), List.of());
    }
    Map<String, DataFile> removedByPath = new LinkedHashMap<>();
    change.removedFiles().forEach(file -> removedByPath.put(file.getPhysicalPath(), file));
    List<FileRows> before = new ArrayList<>();
    List<FileRows> after = new ArrayList<>();
    for (DataFile added : change.addedFiles()) {
      DataFile removed = removedByPath.get(added.getPhysicalPath());
      if (removed == null || !hasSameStoredRows(removed, added)) {
        after.add(FileRows.of(added));
        continue;
      }
      removedByPath.remove(added.getPhysicalPath());
      if (removed.listVectorParts().equals(added.listVectorParts())) {
        continue;
      }
      long deletedRowCount = removed.getLiveRowCount() - added.getLiveRowCount();
      if (deletedRowCount > 0 && !mayUndeleteRows(kind, removed, added)) {
        before.add(new FileRows(removed, added, deletedRowCount));
      } else {
        before.add(subtractRows(removed, added));
        after.add(subtractRows(added, removed));
      }
    }
    removedByPath.values().forEach(file -> before.add(FileRows.of(file)));
    return new RowDelta(before, after);
  }

  /** A migration may add a path again with other partition values or other content. */
  private static boolean hasSameStoredRows(DataFile removed, DataFile added) {
    return added.isInPartition(removed.getPartition())
        && added.getByteCount() == removed.getByteCount()
        && added.getPhysicalRowCount() == removed.getPhysicalRowCount();
  }

  /** A vector only grows, except in a restore and in a migration, which assigns new row ids. */
  private static boolean mayUndeleteRows(HistoryEntry.Kind kind, DataFile removed, DataFile added) {
    return kind == HistoryEntry.Kind.RESTORE
        || !removed.getAttributes().firstRowId().equals(added.getAttributes().firstRowId());
  }

  private static FileRows subtractRows(DataFile file, DataFile excluded) {
    return new FileRows(
        file, excluded, Math.min(file.getLiveRowCount(), excluded.getDeletedRowCount()));
  }
}
