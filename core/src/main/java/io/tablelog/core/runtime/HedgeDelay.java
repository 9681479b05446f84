package io.tablelog.core.runtime;

import java.time.Duration;

/** A running estimate of the 90th percentile of one kind of request's latency. Thread-safe. */
final class HedgeDelay {
  private static final double QUANTILE = 0.9;
  private static final double STEP = 0.05;
  private static final double MINIMUM_NANOS = 20e6;
  private static final double MAXIMUM_NANOS = 2e9;

  private double estimateNanos;

  HedgeDelay(Duration initialEstimate) {
    estimateNanos = (double) initialEstimate.toNanos();
  }

  synchronized Duration getDelay() {
    return Duration.ofNanos((long) estimateNanos);
  }

  /** The steps up and down cancel when a share QUANTILE of the samples is below the estimate. */
  synchronized void recordLatency(long latencyNanos) {
    double factor = latencyNanos > estimateNanos ? 1 + STEP * QUANTILE : 1 - STEP * (1 - QUANTILE);
    estimateNanos = Math.min(MAXIMUM_NANOS, Math.max(MINIMUM_NANOS, estimateNanos * factor));
  }
}
