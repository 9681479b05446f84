package io.tablelog.iceberg.export;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the partitions that get much of a table's new rows. Dashboards mostly read those, and no
 * other partition's reader should parse their files. Not thread-safe.
 */
final class HotPartitions {
  /** So at most four are hot. Each may cost a write for every exported version. */
  private static final int ROW_SHARE_DIVISOR = 4;

  /** Excludes a partition that was loaded or compacted once. */
  private static final int MIN_COMMIT_COUNT = 8;

  private final Map<Partition, Long> rowCounts = new HashMap<>();
  private final Multiset<Partition> commitCounts = HashMultiset.create();

  /** Counts the files that one commit added. One with a vector has no new rows. */
  void countCommit(Iterable<DataFile> addedFiles) {
    Set<Partition> partitions = new HashSet<>();
    for (DataFile file : addedFiles) {
      if (file.getDeletedRowCount() == 0) {
        Partition partition = file.getPartition();
        partitions.add(partition);
        rowCounts.merge(partition, file.getPhysicalRowCount(), Long::sum);
      }
    }
    commitCounts.addAll(partitions);
  }

  Set<Partition> listPartitions() {
    long minRowCount =
        rowCounts.values().stream().mapToLong(Long::longValue).sum() / ROW_SHARE_DIVISOR;
    return rowCounts.entrySet().stream()
        .filter(
            rows ->
                rows.getValue() > minRowCount
                    && commitCounts.count(rows.getKey()) >= MIN_COMMIT_COUNT)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
