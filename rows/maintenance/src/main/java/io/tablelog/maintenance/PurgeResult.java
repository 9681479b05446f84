package io.tablelog.maintenance;

import io.tablelog.core.cleanup.ErasureDelay;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a purge did, and what remains.
 *
 * @param complete whether no object holds a value that was deleted up to {@code version}, apart
 *     from the uncommitted and imported files that {@code delays} names
 * @param version the last version whose deletions the purge covers, for {@link
 *     MaintenanceWorker#resumePurge}
 * @param busyPartitionCount the partitions that other jobs kept from being rewritten
 * @param retainedUntil when the retention and delete markers stop protecting the last of those
 *     values; null if the purge waited for that time
 */
public record PurgeResult(
    boolean complete,
    long version,
    long rewrittenFileCount,
    long deletedObjectCount,
    long busyPartitionCount,
    @Nullable Instant retainedUntil,
    List<ErasureDelay> delays) {}
