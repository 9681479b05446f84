package io.tablelog.core.runtime;

import java.time.Duration;

/** A running estimate of a quantile of one kind of request's latency. Thread-safe. */
public final class HedgeDelay {
  private static final double STEP = 0.05;
  private static final double MINIMUM_NANOS = 20e6;
  private static final double MAXIMUM_NANOS = 2e9;

  private final double quantile;
  private final HedgeBudget budget = new HedgeBudget();
  private double estimateNanos;

  public HedgeDelay(double quantile, Duration initialEstimate) {
    this.quantile = quantile;
    estimateNanos = (double) initialEstimate.toNanos();
  }

  /** Returns the budget for the copies of this kind of request. */
  HedgeBudget getBudget() {
    return budget;
  }

  public synchronized Duration getDelay() {
    return Duration.ofNanos((long) estimateNanos);
  }

  /**
   * Returns whether even the longest delay is too short. Requests then wait in a queue, which
   * copies would only lengthen.
   */
  public synchronized boolean isSaturated() {
    return estimateNanos > (1 - STEP) * MAXIMUM_NANOS;
  }

  /**
   * The steps up and down cancel when a share {@code quantile} of the samples is below the
   * estimate.
   */
  public synchronized void recordLatency(long latencyNanos) {
    double factor = latencyNanos > estimateNanos ? 1 + STEP * quantile : 1 - STEP * (1 - quantile);
    estimateNanos = Math.min(MAXIMUM_NANOS, Math.max(MINIMUM_NANOS, estimateNanos * factor));
  }
}
