package io.tablelog.jobs.compaction;

import java.time.Instant;
import java.util.Optional;

/**
 * The work that awaits a compactor.
 *
 * @param maxSmallFileCount the small files of the partition that has most, or 0 if none has two
 * @param duePartitionCount the partitions in which a compaction or a purge is due
 * @param purgeByteCount the size of all files that have deleted rows or dropped columns
 * @param purgeDeadline by when the first of those files must be rewritten
 */
public record CompactionBacklog(
    int maxSmallFileCount,
    long duePartitionCount,
    long purgeByteCount,
    Optional<Instant> purgeDeadline) {
  public static final CompactionBacklog EMPTY = new CompactionBacklog(0, 0, 0, Optional.empty());
}
