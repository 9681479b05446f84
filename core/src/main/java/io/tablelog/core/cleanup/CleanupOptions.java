package io.tablelog.core.cleanup;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * The settings of one cleanup pass.
 *
 * @param retention how long a version stays readable after the next one is committed
 * @param dryRun whether to report the garbage without writing or deleting anything
 * @param fullSweep whether to list all closed leases, even if no full sweep is due
 * @param leaseGrace the time between marking and closing a lease, at most half of its timeout
 */
public record CleanupOptions(
    Duration retention, boolean dryRun, boolean fullSweep, Duration leaseGrace) {
  public static final CleanupOptions DEFAULT =
      new CleanupOptions(Duration.ofDays(7), false, false, Duration.ofSeconds(20));

  public CleanupOptions {
    checkArgument(!retention.isNegative(), "retention=%s is negative", retention);
    checkArgument(
        leaseGrace.compareTo(Duration.ZERO) > 0, "leaseGrace=%s is not positive", leaseGrace);
  }

  public CleanupOptions withRetention(Duration value) {
    return new CleanupOptions(value, dryRun, fullSweep, leaseGrace);
  }

  public CleanupOptions withDryRun(boolean value) {
    return new CleanupOptions(retention, value, fullSweep, leaseGrace);
  }

  public CleanupOptions withFullSweep(boolean value) {
    return new CleanupOptions(retention, dryRun, value, leaseGrace);
  }

  public CleanupOptions withLeaseGrace(Duration value) {
    return new CleanupOptions(retention, dryRun, fullSweep, value);
  }
}
