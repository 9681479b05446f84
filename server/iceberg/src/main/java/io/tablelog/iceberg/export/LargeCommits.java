package io.tablelog.iceberg.export;

import com.google.common.collect.Streams;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.EntryPurpose;
import io.tablelog.core.state.Purposes;
import io.tablelog.iceberg.metadata.IcebergLayout;
import java.util.List;

/**
 * Finds the commits whose export takes too long for a load. Loads get such a commit only from a
 * published export. The decision depends on the log alone, so all servers stop at the same commit,
 * and none returns an older version than another has.
 */
final class LargeCommits {
  private static final int MAX_CHANGED_FILE_COUNT = 100_000;
  private static final int MAX_REWRITTEN_FILE_COUNT = 300_000;
  private static final int MAX_VECTOR_COUNT = 1_000;
  private static final long MAX_DELETED_ROW_COUNT = 20_000_000;

  private LargeCommits() {}

  /** Returns how many of the {@code entries} since {@code previous} precede the first large one. */
  static int countSmallEntries(ExportedTable table, Export previous, List<Entry> entries) {
    IcebergLayout layout = previous.layout();
    long fileCount = previous.getFileCount();
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      if (entry.hasAlter()) {
        IcebergLayout altered = table.createLayout(entry.getAlter().getDefinition());
        if (fileCount > MAX_REWRITTEN_FILE_COUNT && !altered.canReuseManifestsOf(layout)) {
          return index;
        }
        layout = altered;
      } else if (isLargeChange(table, entry, fileCount)) {
        // A load must not stop between the two entries of a migration's step.
        boolean splitsStep =
            index > 0
                && entries.get(index - 1).hasAlter()
                && !table.hasReadableFiles(entry.getVersion() - 1);
        return splitsStep ? index - 1 : index;
      }
      fileCount +=
          entry.getData().getAdded().getFileCount() - entry.getData().getRemoved().getFileCount();
    }
    return entries.size();
  }

  private static boolean isLargeChange(ExportedTable table, Entry entry, long tableFileCount) {
    DataChange change = entry.getData();
    if (ExportedTable.countChangedFiles(entry) > MAX_CHANGED_FILE_COUNT) {
      return true;
    }
    // A sequencer's groups follow each other faster than publications can.
    if (Purposes.getPurpose(entry) == EntryPurpose.UPSERT) {
      return false;
    }
    if (change.getReplacedFileCount() > MAX_VECTOR_COUNT
        || change.getAdded().getDeletedRowCount() > MAX_DELETED_ROW_COUNT) {
      return true;
    }
    // Each partition that loses a file may be in a segment of its own.
    int maxPartitionCount =
        MAX_REWRITTEN_FILE_COUNT / SegmentRewriter.computeTargetFileCount(tableFileCount);
    return tableFileCount > MAX_REWRITTEN_FILE_COUNT
        && change.getRemoved().getFileCount() > maxPartitionCount
        && Streams.stream(table.loadFiles(change.getRemoved()))
                .map(DataFile::getPartition)
                .distinct()
                .count()
            > maxPartitionCount;
  }
}
