package io.tablelog.bench.history;

import io.tablelog.bench.workload.KeyRange;
import io.tablelog.bench.workload.PartitionRange;
import java.util.List;

/**
 * Selects the files that are in one of {@code partitions} and may have a key in {@code keys}.
 *
 * @param partitions disjoint ranges
 */
public record FileQuery(List<PartitionRange> partitions, KeyRange keys) {
  public static final FileQuery ALL_FILES = ofPartitions(0, Integer.MAX_VALUE);

  public static FileQuery ofPartitions(int first, int end) {
    return new FileQuery(List.of(new PartitionRange(first, end)), KeyRange.UNBOUNDED);
  }

  public boolean matchesFile(int partition, double keyMinimum) {
    if (!keys.overlapsFile(keyMinimum)) {
      return false;
    }
    for (PartitionRange range : partitions) {
      if (partition >= range.first() && partition < range.end()) {
        return true;
      }
    }
    return false;
  }
}
