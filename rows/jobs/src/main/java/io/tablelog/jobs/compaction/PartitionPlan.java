package io.tablelog.jobs.compaction;

import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/**
 * The work that is due in one partition. No file is in two groups.
 *
 * @param compactions the groups whose rewrite speeds up readers
 * @param purges the groups whose deleted rows must be erased, earliest deadline first
 */
record PartitionPlan(List<FileGroup> compactions, List<FileGroup> purges, Summary summary) {
  /**
   * What a compactor keeps in memory about a partition.
   *
   * @param priority the highest of the compactions' priorities
   * @param pendingPurgeByteCount the size of all files with deleted rows or dropped columns, due or
   *     not
   * @param purgeDeadline the earliest of those files' deadlines, or {@link Instant#MAX}
   * @param expiryTime when more work becomes due without any commit, or {@link Instant#MAX}
   */
  record Summary(
      int smallFileCount,
      double priority,
      long compactionCost,
      long purgeCost,
      long pendingPurgeByteCount,
      Instant purgeDeadline,
      Instant lastWriteTime,
      Instant expiryTime) {
    boolean hasDueWork() {
      return sumCosts() > 0;
    }

    long sumCosts() {
      return compactionCost + purgeCost;
    }
  }

  List<FileGroup> listGroups() {
    return Stream.concat(compactions.stream(), purges.stream()).toList();
  }
}
