package io.tablelog.jobs.compaction;

import io.tablelog.core.file.DataFile;
import io.tablelog.jobs.FileGroups;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Chooses the groups of files that a compaction combines. */
public final class CompactionPlanner {
  /** Below this size, the request costs more than the bytes, so rewriting is always worthwhile. */
  private static final long TINY_BYTE_COUNT = 1 << 20;

  /** A group is sorted as a whole, so larger groups give files whose ranges overlap less. */
  private static final int SORTED_FILES_PER_GROUP = 16;

  private CompactionPlanner() {}

  /** Returns disjoint groups, each within one partition, in partition order. */
  public static List<List<DataFile>> planGroups(
      Collection<DataFile> files, CompactionOptions options) {
    long groupByteCount =
        options.targetByteCount() * (options.sortColumns().isEmpty() ? 1 : SORTED_FILES_PER_GROUP);
    if (options.rewriteAll()) {
      return FileGroups.packFiles(files, groupByteCount);
    }
    List<DataFile> selected =
        FileGroups.groupByPartition(files).values().stream()
            .flatMap(
                partitionFiles ->
                    Stream.concat(
                            selectSmallFiles(partitionFiles, options).stream(),
                            partitionFiles.stream().filter(CompactionPlanner::hasManyDeletedRows))
                        .distinct())
            .toList();
    return FileGroups.packFiles(selected, groupByteCount).stream()
        .filter(group -> group.size() > 1 || hasManyDeletedRows(group.get(0)))
        .toList();
  }

  /** From a quarter on, a rewrite copies at most three rows for each one that it purges. */
  private static boolean hasManyDeletedRows(DataFile file) {
    return file.getDeletedRowCount() > 0
        && file.getDeletedRowCount() * 4 >= file.getPhysicalRowCount();
  }

  /**
   * Omits a file that is over twice as large as all smaller ones together. Each rewrite of a row
   * then grows its file by half, so a stream's rows are rewritten a logarithmic number of times.
   */
  private static List<DataFile> selectSmallFiles(List<DataFile> files, CompactionOptions options) {
    List<DataFile> ascending =
        files.stream()
            .filter(file -> file.getByteCount() <= options.targetByteCount() / 2)
            .sorted(Comparator.comparingLong(DataFile::getByteCount))
            .toList();
    int selectedCount = 0;
    long smallerByteCount = 0;
    for (int index = 0; index < ascending.size(); index++) {
      long byteCount = ascending.get(index).getByteCount();
      if (byteCount <= Math.max(TINY_BYTE_COUNT, 2 * smallerByteCount)) {
        selectedCount = index + 1;
      }
      smallerByteCount += byteCount;
    }
    // Path order approximates write order, which keeps the bounds of the outputs narrow.
    return ascending.subList(0, selectedCount).stream().sorted().toList();
  }
}
