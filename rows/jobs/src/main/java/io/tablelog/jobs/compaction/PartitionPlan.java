package io.tablelog.jobs.compaction;

import java.time.Instant;
import java.util.List;
import java.util.Map;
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
   * @param costs those of the groups, by kind
   * @param isBlocked whether a due file is in no group, because a transaction has declared it
   * @param pendingPurgeByteCount the size of all files with deleted rows or dropped columns, due or
   *     not
   * @param purgeDeadline the earliest of those files' deadlines, or {@link Instant#MAX}
   * @param expiryTime when more work becomes due without any commit, or {@link Instant#MAX}
   */
  record Summary(
      int smallFileCount,
      double priority,
      Map<WorkKind, Long> costs,
      boolean isBlocked,
      long pendingPurgeByteCount,
      Instant purgeDeadline,
      Instant lastWriteTime,
      Instant expiryTime) {
    boolean hasDueWork() {
      return isBlocked || !costs.isEmpty();
    }

    long sumCosts() {
      return costs.values().stream().mapToLong(Long::longValue).sum();
    }
  }

  List<FileGroup> listGroups() {
    return Stream.concat(compactions.stream(), purges.stream()).toList();
  }
}
