package io.tablelog.maintenance;

import org.jspecify.annotations.Nullable;

/**
 * What one worker has done to a table since it started, and what remains for all workers.
 *
 * @param maxSmallFileCount as in {@link io.tablelog.jobs.compaction.CompactionBacklog}, like the
 *     three components after it
 * @param purgeDeadlineMs in epoch milliseconds; null if no file has a deleted row
 */
public record MaintenanceStatus(
    String table,
    long removedFileCount,
    long addedFileCount,
    long addedByteCount,
    long deletedObjectCount,
    long failureCount,
    int maxSmallFileCount,
    long duePartitionCount,
    long purgeByteCount,
    @Nullable Long purgeDeadlineMs) {}
