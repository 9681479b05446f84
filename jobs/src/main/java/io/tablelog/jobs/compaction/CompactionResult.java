package io.tablelog.jobs.compaction;

import io.tablelog.client.FileTotals;

/**
 * What a compaction pass committed.
 *
 * @param version the last version committed, or the version read if there was nothing to do
 * @param deferredPartitionCount the partitions left for a later pass, because a running job has
 *     declared them or has replaced some of their files, or a file is unreadable
 */
public record CompactionResult(
    long version,
    int commitCount,
    FileTotals added,
    FileTotals removed,
    int deferredPartitionCount) {}
