package io.tablelog.core.lock;

import io.tablelog.core.message.LockResponse;
import java.time.Duration;

/**
 * A lock in a committer's memory. Its lease names the holder.
 *
 * @param age the time since the lock's first request
 */
public record LockDescription(long leaseId, LockResponse.State state, Duration age) {}
