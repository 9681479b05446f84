package io.tablelog.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

/** The cleanup pass interval, the retention of superseded versions, and the lease timeout. */
public record CleanupSettings(double intervalS, double retentionS, double leaseTimeoutS) {
  public CleanupSettings {
    checkArgument(intervalS > 0, "cleanup.interval_s=%s must be positive", intervalS);
    checkArgument(retentionS >= 0, "cleanup.retention_s=%s must not be negative", retentionS);
    checkArgument(leaseTimeoutS > 0, "cleanup.lease_timeout_s=%s must be positive", leaseTimeoutS);
  }
}
